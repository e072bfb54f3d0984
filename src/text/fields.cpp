#include "text/fields.h"

#include "base/checksum.h"
#include "base/cpu.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace prefixsort::text {
namespace {

constexpr size_t kBatchFields = 128;

template <typename Element>
using ByField = std::array<Element, kBatchFields + 8>;  // vectors write that many too many

// What some fields seem to be.
struct Batch {
  alignas(64) ByField<uint64_t> lows;  // of their words
  ByField<uint64_t> highs;
  ByField<Separator> separators;
  ByField<uint32_t> slots;
};

// Fills the batch and the fields' identities.
[[gnu::always_inline]] inline void describe(const Boundaries::View cut, const Lexicon& lexicon, Batch& seen,
                                            Field* fields) {
  const PerfectHash::View index = lexicon.index.view();
  const Body* bodies = lexicon.bodies.data();
#pragma unroll 2
  for (size_t i = 0, start = cut.starts[0]; i < cut.count; ++i) {
    const size_t end = cut.starts[i + 1];
    // Wrong for a field of 57 bytes or more, but that is unknown either way.
    const size_t size = __builtin_ctzll(bits_at(cut.outside, start) | uint64_t{1} << (end - start) % 64);
    seen.separators[i] =
        separator_at(cut.text + start + size, std::min<size_t>(end - start - size, kMostSeparatorBytes + 1));
    const Word word = Word::at(cut.text + std::exchange(start, end), size);
    seen.lows[i] = word.low;
    seen.highs[i] = word.high;
  }
  for (size_t i = 0; i < cut.count; ++i) {
    const uint32_t hash = Word{seen.lows[i], seen.highs[i]}.hash();
    fields[i].identity = hash << kSeparatorBits | lexicon.separators.hint(seen.separators[i]);
    seen.slots[i] = index.slot(hash);
    __builtin_prefetch(bodies + seen.slots[i]);
  }
}

#ifdef __x86_64__
#pragma clang attribute push(__attribute__((target("arch=x86-64-v4,avx512vbmi"))), apply_to = function)

using Eight __attribute__((ext_vector_type(8))) = uint64_t;
constexpr uint64_t kCounting = 0x0706050403020100;

[[gnu::always_inline]] inline Eight in_each_byte(Eight numbers) {
  constexpr int64_t kSecond = 0x0808080808080808;
  return _mm512_shuffle_epi8(numbers, _mm512_set4_epi64(kSecond, 0, kSecond, 0));
}

// Pieces of the first 128 bytes of the text, each cut to 8 bytes or padded with zeros.
[[gnu::always_inline]] inline Eight pieces_of(const char* text, Eight starts, Eight sizes) {
  return _mm512_maskz_permutex2var_epi8(_mm512_cmplt_epi8_mask(Eight(kCounting), in_each_byte(sizes)),
                                        _mm512_loadu_epi8(text), in_each_byte(starts) + kCounting,
                                        _mm512_loadu_epi8(text + 64));
}

[[gnu::always_inline]] inline void store_narrow(Eight numbers, uint32_t& first) {
  _mm256_storeu_epi32(&first, _mm512_cvtepi64_epi32(numbers));
}

// The same as `describe`, for eight fields at a time, or as many as lie within 128 bytes.
[[clang::min_vector_width(512)]] void describe_with_vbmi(const Boundaries::View cut, const Lexicon& lexicon,
                                                         Batch& seen, Field* fields) {
  constexpr uint64_t kReachBytes = 128 - sizeof(Word);
  const PerfectHash::View index = lexicon.index.view();
  ByField<uint32_t> hashes;
  ByField<uint32_t> buckets;
  ByField<uint32_t> homes;
  for (size_t i = 0; i < cut.count;) {
    const uint64_t base = cut.starts[i];
    const Eight starts = Eight(_mm512_cvtepu32_epi64(_mm256_loadu_epi32(cut.starts + i))) - base;
    const Eight ends = Eight(_mm512_cvtepu32_epi64(_mm256_loadu_epi32(cut.starts + i + 1))) - base;
    const Eight bits = starts + (base % 8);
    const __m256i marks = _mm256_loadu_epi8(reinterpret_cast<const char*>(cut.outside) + (base / 8));
    const Eight bytes =
        _mm512_permutexvar_epi8(in_each_byte(bits / 8) + kCounting, _mm512_zextsi256_si512(marks));
    const Eight outside = bytes >> bits % 8 | Eight(1) << (ends - starts) % 64;
    const Eight size = 63 - Eight(_mm512_lzcnt_epi64(outside & -outside));
    const Eight rest = _mm512_min_epu64(ends - starts - size, Eight(kMostSeparatorBytes + 1));
    const Eight low = pieces_of(cut.text + base, starts, size);
    const Eight high = (pieces_of(cut.text + base, starts + 8, size - 8) & UINT64_MAX >> 8) | size << 56;
    const Eight separator = pieces_of(cut.text + base, starts + size, rest % 8) | rest << 56;
    _mm512_storeu_epi64(&seen.lows[i], low);
    _mm512_storeu_epi64(&seen.highs[i], high);
    _mm512_storeu_epi64(&seen.separators[i], separator);
    const Eight hash = (low * kLowMultiplier + high * kHighMultiplier) >> 32;
    store_narrow(hash << kSeparatorBits, hashes[i]);
    store_narrow(hash * index.multiplier >> index.shift, seen.slots[i]);
    store_narrow(hash * index.multiplier >> 32 & index.bucket_mask, buckets[i]);
    store_narrow(separator * kLowMultiplier >> Separators::kHomeShift, homes[i]);
    if (i + 8 <= cut.count && cut.starts[i + 8] - base <= kReachBytes) [[likely]] {
      i += 8;
    } else {
      i += std::countr_one<uint8_t>(_mm512_cmple_epu64_mask(ends, Eight(kReachBytes)) | 1);
    }
  }
  const Body* bodies = lexicon.bodies.data();
#pragma clang loop vectorize(disable) unroll_count(4)  // it would gather, which is slower
  for (size_t i = 0; i < cut.count; ++i) {
    fields[i].identity = hashes[i] | lexicon.separators.hint_at(homes[i]);
    seen.slots[i] ^= index.moves[buckets[i]];
    __builtin_prefetch(bodies + seen.slots[i]);
  }
}

#pragma clang attribute pop
#endif

// Lists the fields whose word or separator the lexicon lacks, and returns how many. Finding a word takes
// three cache misses in a row. Short loops without branches, each fetching ahead for the next, let many
// overlap.
[[gnu::always_inline]] inline size_t look_up(const Boundaries::View cut, const Lexicon& lexicon,
                                             Field* fields, uint16_t* const unknown) {
  const Body* bodies = lexicon.bodies.data();
  const Word* words = lexicon.words.data();
  Batch seen;
  uint16_t* unknown_end = unknown;
  for (size_t first = 0; first < cut.count; first += kBatchFields, fields += kBatchFields) {
    const Boundaries::View some{cut.text, cut.starts + first, cut.outside,
                                std::min(kBatchFields, cut.count - first)};
#ifdef __x86_64__
    if (cpu_level == CpuLevel::kAvx512 && __builtin_cpu_supports("avx512vbmi"))
      describe_with_vbmi(some, lexicon, seen, fields);
    else
#endif
      describe(some, lexicon, seen, fields);
#pragma clang loop vectorize(disable) unroll_count(4)
    for (size_t i = 0; i < some.count; ++i) {
      fields[i].body = bodies[seen.slots[i]];
      __builtin_prefetch(words + fields[i].body.number);
    }
#pragma clang loop vectorize(disable) unroll_count(4)
    for (size_t i = 0; i < some.count; ++i) {
      const Word& found = words[fields[i].body.number];
      const uint64_t differences = computed(found.low ^ seen.lows[i]) | (found.high ^ seen.highs[i]) |
                                   computed(lexicon.separators[fields[i].separator()] ^ seen.separators[i]);
      *unknown_end = first + i;
      unknown_end += differences != 0 ? 1 : 0;
    }
  }
  return unknown_end - unknown;
}

// For a very long body, or a separator without a number. The second is spelled, but for its last byte.
[[gnu::noinline]] size_t settle_odd_field(const Boundaries::View& cut, size_t number,
                                          const Separators& separators, Field& field) {
  const char* text = cut.text + cut.starts[number];
  size_t size = cut.long_body_size(number);
  const size_t rest = cut.size(number) - size;
  uint8_t separator =
      separators.find(separator_at(text + size, std::min<size_t>(rest, kMostSeparatorBytes + 1)));
  if (separator == 0 && rest > 0) {
    separator = separators.find(separator_at(text + cut.size(number) - 1, 1));
    size = cut.size(number) - (separator != 0 ? 1 : 0);
  }
  field.identity = checksum({text, size}) << kSeparatorBits | separator;
  return size;
}

// Makes each a run or a spelled body.
[[gnu::always_inline]] inline void settle(const Boundaries& boundaries, const Separators& separators,
                                          std::span<const uint16_t> unknown, Field* fields) {
  const Boundaries::View cut = boundaries.view();
  const Identifier* next = boundaries.identifiers().data();
  for (const size_t i : unknown) {
    const uint32_t start = cut.starts[i];
    size_t size = cut.body_size(i);
    const Separator separator =
        separator_at(cut.text + start + size, std::min<size_t>(cut.size(i) - size, kMostSeparatorBytes + 1));
    bool may_be_run = true;
    if (size == Boundaries::kLongBodyBytes || separators[fields[i].separator()] != separator) [[unlikely]] {
      size = settle_odd_field(cut, i, separators, fields[i]);
      may_be_run = size <= kMostRunBytes && size == cut.long_body_size(i);
    }
    while (next->start < start) [[unlikely]]
      ++next;
    // No branches: nothing foretells the kind.
    const uint32_t is_identifier = next->start == start ? 1 : 0;
    const uint32_t is_number = static_cast<uint8_t>(cut.text[start] - '0') < 10 ? 1 : 0;
    const uint32_t is_run = (is_identifier | is_number) & static_cast<uint32_t>(may_be_run);
    fields[i].body =
        Body(run_class(next->alphabet & -is_identifier, size) & -is_run, std::min<size_t>(size, UINT16_MAX));
    next += is_identifier;
  }
}

}  // namespace

size_t TextSegment::cut(std::string_view text, const Lexicon& lexicon) {
  const size_t taken = boundaries_.find(text);
  const size_t count = boundaries_.view().count;
  unknown_count_ =
      run_fastest<look_up>(boundaries_.view(), lexicon, fields_.make(count), unknown_.make(count));
  run_fastest<settle>(boundaries_, lexicon.separators, wordless(), fields_.get());
  return taken;
}

}  // namespace prefixsort::text
