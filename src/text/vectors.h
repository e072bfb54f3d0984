// Sixteen numbers at a time. The compiler maps arithmetic on them to any processor. What it cannot map is in
// `Vectors`, once for each level of x86-64 that has an instruction for it, and once in plain code.

#pragma once

#include <array>
#include <span>

#include "base/cpu.h"
#include "text/bits.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

// All that takes or gives a vector by value is inlined.
#pragma clang diagnostic ignored "-Wpsabi"

namespace prefixsort::text {

constexpr uint32_t kWidth = 16;
// So many numbers go through several short loops in turn, and stay in the first cache.
constexpr uint32_t kBatch = 8 * kWidth;
template <typename Element>
struct alignas(64) Batch : std::array<Element, kBatch> {};
template <typename Element, size_t kCount = kWidth>
using VectorOf __attribute__((ext_vector_type(kCount))) = Element;
using Vector = VectorOf<uint32_t>;
constexpr Vector kCounting = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

#ifdef __x86_64__
#pragma clang attribute push(__attribute__((target("arch=x86-64-v4"))), apply_to = function)
namespace avx512 {
// Each load is broadcast under a mask. The compiler would turn intrinsics for that into slower inserts.
template <typename Element>
void gather(const Element* base, Vector& at) {
  asm("" : "+m"(at));
  const auto place = [&](size_t i) {
    return reinterpret_cast<const std::array<char, 4>*>(base + reinterpret_cast<const uint32_t*>(&at)[i]);
  };
  std::array<Vector, 4> quarters;
#pragma unroll
  for (size_t i = 0; i < kWidth; ++i) {
    if (i % 4 == 0) {
      asm("vpbroadcastd %1, %0" : "=v"(quarters[i / 4]) : "m"(*place(i)));
    } else {
      asm("vpbroadcastd %1, %0 %{%2%}"
          : "+v"(quarters[i / 4])
          : "m"(*place(i)), "Yk"(static_cast<uint16_t>(0x1111 << i % 4)));
    }
  }
  at = _mm512_mask_blend_epi32(0xff00, _mm512_mask_blend_epi32(0xf0f0, quarters[0], quarters[1]),
                               _mm512_mask_blend_epi32(0xf0f0, quarters[2], quarters[3]));
}
template <typename Element>
void gather_at_once(const Element* base, Vector& at) {
  at = _mm512_i32gather_epi32(at, base, sizeof(Element));
}
inline void gather_pairs(const void* base, const uint32_t* places, void* found) {
  const __m256i at = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(places));
  _mm512_storeu_si512(found, _mm512_i32gather_epi64(at, base, 8));
}
inline void compress(uint16_t mask, Vector& all) { all = _mm512_mask_compress_epi32(all, mask, all); }
inline void expand(uint16_t mask, Vector& all) { all = _mm512_mask_expand_epi32(all, mask, all); }
inline void near_bits(const char* base, Vector& at) {
  const Vector low = _mm512_permutexvar_epi32(at / 32, _mm512_loadu_si512(base));
  const Vector high = _mm512_permutexvar_epi32(at / 32, Vector(_mm512_loadu_si512(base + 4)) << 1);
  at = low >> at % 32 | high << ~at % 32;
}
inline void copy_short(const char* from, size_t size, char* to) {
  _mm512_mask_storeu_epi8(to, _bzhi_u64(UINT64_MAX, size), _mm512_loadu_si512(from));
}
}  // namespace avx512
#pragma clang attribute pop

[[gnu::target("arch=x86-64-v4,avx512vbmi2")]] inline uint32_t* list_with_vbmi2(const uint64_t* bits,
                                                                               size_t words, uint32_t* out,
                                                                               uint32_t start) {
  const Vector counting = (kCounting * 0x04040404) + 0x03020100;
  Vector first = start;
  for (const uint64_t* const end = bits + words; bits < end; out += std::popcount(*bits++), first += 64) {
    Vector places = _mm512_mask_compress_epi8(counting, *bits, counting);
    _mm512_storeu_si512(out, Vector(_mm512_cvtepu8_epi32(places.lo.lo)) + first);
    for (int at = kWidth; at < std::popcount(*bits); at += kWidth) {
      places = _mm512_alignr_epi32(places, places, 4);
      _mm512_storeu_si512(out + at, Vector(_mm512_cvtepu8_epi32(places.lo.lo)) + first);
    }
  }
  return out;
}

#pragma clang attribute push(__attribute__((target("arch=x86-64-v3"))), apply_to = function)
namespace avx2 {
// By mask, a byte each: the places of its bits, and how many bits lie below each place.
inline constexpr auto kShuffles = [] {
  std::array<std::array<int64_t, 256>, 2> tables{};
  for (unsigned mask = 0; mask < 256; ++mask) {
    for (unsigned bit = 8; bit-- > 0;) {
      if ((mask >> bit & 1) != 0) tables[0][mask] = tables[0][mask] << 8 | bit;
      tables[1][mask] = tables[1][mask] << 8 | std::popcount(mask % (1U << bit));
    }
  }
  return tables;
}();
inline __m256i shuffled(const Vector& all, size_t first, int64_t places) {
  return _mm256_permutevar8x32_epi32(
      _mm256_loadu_si256(reinterpret_cast<const __m256i*>(reinterpret_cast<const uint32_t*>(&all) + first)),
      _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(places)));
}
template <typename Element>
void compress(uint8_t mask, const Vector& all, size_t first, Element* out) {
  const auto some = __builtin_convertvector(VectorOf<uint32_t, 8>(shuffled(all, first, kShuffles[0][mask])),
                                            VectorOf<Element, 8>);
  std::memcpy(out, &some, sizeof some);
}
inline void expand(uint16_t mask, Vector& all) {
  all.hi = shuffled(all, std::popcount<uint8_t>(mask), kShuffles[1][mask >> 8]);
  all.lo = shuffled(all, 0, kShuffles[1][mask & 255]);
}
}  // namespace avx2
#pragma clang attribute pop
#endif

#pragma clang attribute push(__attribute__((always_inline)), apply_to = function)

template <typename Whole>
inline Whole load_as(const void* from) {
  Whole whole;
  std::memcpy(&whole, from, sizeof whole);
  return whole;
}
// These two widen or narrow each number.
template <typename Element>
inline Vector load(const Element* from) {
  return __builtin_convertvector(load_as<VectorOf<Element>>(from), Vector);
}
template <typename Element>
inline void store(Vector numbers, Element* to) {
  const auto elements = __builtin_convertvector(numbers, VectorOf<Element>);
  std::memcpy(to, &elements, sizeof elements);
}

// Sixteen bytes from `place_of` each quarter.
inline Vector load_quarters(auto place_of) {
  const auto at = [&](size_t quarter) { return load_as<VectorOf<uint32_t, 4>>(place_of(quarter)); };
  return __builtin_shufflevector(__builtin_shufflevector(at(0), at(1), 0, 1, 2, 3, 4, 5, 6, 7),
                                 __builtin_shufflevector(at(2), at(3), 0, 1, 2, 3, 4, 5, 6, 7), 0, 1, 2, 3, 4,
                                 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
}

// Visits each place of the vectors that hold `count` numbers. From one list in memory to another, plain loads
// are quicker than a gather that is made of them.
inline void one_by_one(size_t count, auto visit) {
  for (size_t first = 0; first < count; first += kWidth) {
#pragma unroll
    for (size_t i = 0; i < kWidth; ++i) visit(first + i);
  }
}

// Starts to bring sixteen elements into the cache.
inline void ask_for(const auto* base, const uint32_t* places) {
  places = computed(places);  // loads are cheaper than taking a vector apart
  one_by_one(kWidth, [&](size_t at) { __builtin_prefetch(base + places[at]); });
}

// A bit for each answer of a comparison.
inline uint16_t mask_of(auto answers) {
  return __builtin_bit_cast(uint16_t, __builtin_convertvector(answers, VectorOf<bool>));
}

inline Vector low_bits(Vector values, Vector bits) { return values & ~(Vector(UINT32_MAX) << bits); }

// Each number plus all before it.
inline Vector running_sums(Vector sums) {
  const Vector zeros = 0;
  sums += __builtin_bit_cast(Vector, __builtin_bit_cast(VectorOf<uint64_t, 8>, sums) << 32);
  sums += __builtin_shufflevector(sums, zeros, 16, 16, 1, 1, 16, 16, 5, 5, 16, 16, 9, 9, 16, 16, 13, 13);
  sums += __builtin_shufflevector(sums, zeros, 16, 16, 16, 16, 3, 3, 3, 3, 16, 16, 16, 16, 11, 11, 11, 11);
  return sums + __builtin_shufflevector(sums, zeros, 16, 16, 16, 16, 16, 16, 16, 16, 7, 7, 7, 7, 7, 7, 7, 7);
}

// Each value has 24 bits at most. Four at a time nearly always fit one write.
inline void put_bits(Vector values, Vector bits, BitWriter& out) {
  const auto wide_values = __builtin_bit_cast(VectorOf<uint64_t, 8>, values);
  const auto wide_bits = __builtin_bit_cast(VectorOf<uint64_t, 8>, bits);
  const auto pairs = (wide_values & UINT32_MAX) | wide_values >> 32 << (wide_bits & UINT32_MAX);
  const auto pair_bits = (wide_bits & UINT32_MAX) + (wide_bits >> 32);
  std::array fours = {pairs.even | pairs.odd << pair_bits.even, pair_bits.even + pair_bits.odd};
  if (__builtin_reduce_or(fours[1] > 56) != 0) [[unlikely]] {
    for (size_t i = 0; i < 8; ++i) out.put(pairs[i], pair_bits[i]);
    return;
  }
  asm("" : "+m"(fours));  // loads are cheaper than taking the vectors apart
#pragma unroll
  for (size_t i = 0; i < 4; ++i)
    out.put(reinterpret_cast<const uint64_t*>(&fours)[i], reinterpret_cast<const uint64_t*>(&fours)[4 + i]);
}

struct Vectors {
  // Four bytes from each of those elements on.
  template <typename Element>
  Vector gather(const Element* base, Vector at) const {
#ifdef __x86_64__
    if (level == CpuLevel::kQuickGathers) return avx512::gather_at_once(base, at), at;
    if (level == CpuLevel::kAvx512) return avx512::gather(base, at), at;
#endif
    Vector found;
    asm("" : "+m"(at));  // loads are cheaper than taking the vector apart
#pragma unroll
    for (size_t i = 0; i < kWidth; ++i)
      found[i] = load_as<uint32_t>(base + reinterpret_cast<const uint32_t*>(&at)[i]);
    return found;
  }

  // Copies what starts at each of those elements. Their count is rounded up to whole vectors.
  template <typename Element, typename Found>
  void fetch_each(const Element* base, const uint32_t* places, size_t count, Found* found) const {
#ifdef __x86_64__
    if (level == CpuLevel::kQuickGathers) {
      for (size_t at = 0; at < count; at += kWidth) {
        if constexpr (sizeof(Found) == sizeof(uint32_t)) {
          store(gather(base, load(places + at)), found + at);
        } else {
          static_assert(sizeof(Found) == 8 && sizeof(Element) == 8);
          for (const size_t half : {at, at + (kWidth / 2)})
            avx512::gather_pairs(base, places + half, found + half);
        }
      }
      return;
    }
#endif
    one_by_one(count, [&](size_t at) { found[at] = load_as<Found>(base + computed<size_t>(places[at])); });
  }

  // Appends those numbers that the mask names, and returns the list's end. It writes all sixteen places.
  template <typename Element>
  Element* compress(uint16_t mask, Vector numbers, Element* out) const {
#ifdef __x86_64__
    if (level >= CpuLevel::kAvx512) {
      avx512::compress(mask, numbers);
      store(numbers, out);
      return out + std::popcount(mask);
    }
    if (level == CpuLevel::kAvx2) {
      avx2::compress(mask, numbers, 0, out);
      avx2::compress(mask >> 8, numbers, 8, out + std::popcount<uint8_t>(mask));
      return out + std::popcount(mask);
    }
#endif
#pragma unroll
    for (size_t i = 0; i < kWidth; out += mask >> i++ & 1) *out = numbers[i];
    return out;
  }

  // The same for the places of the set bits.
  template <bool kAreFew = false>
  uint32_t* list_places(const uint64_t* bits, size_t words, uint32_t* out, uint32_t start = 0) const {
#ifdef __x86_64__
    if (level >= CpuLevel::kAvx512 && __builtin_cpu_supports("avx512vbmi2"))
      return list_with_vbmi2(bits, words, out, start);
    if (level != CpuLevel::kBase && !kAreFew) {
      VectorOf<uint32_t, 8> first = start;
#pragma unroll 8
      for (const uint8_t mask : std::span(reinterpret_cast<const uint8_t*>(bits), 8 * words)) {
        const auto places = load_as<VectorOf<uint8_t, 8>>(&avx2::kShuffles[0][mask]);
        const auto some = __builtin_convertvector(places, VectorOf<uint32_t, 8>) + first;
        std::memcpy(out, &some, sizeof some);
        out += std::popcount(mask);
        first += 8;
      }
      return out;
    }
#endif
    for (uint32_t word = 0; word < words; ++word) out = list_bits(bits[word], start + (64 * word), out);
    return out;
  }

  // The reverse of `compress`. Where the mask has no bit, the number is any.
  Vector expand(uint16_t mask, Vector numbers) const {
#ifdef __x86_64__
    if (level >= CpuLevel::kAvx512) return avx512::expand(mask, numbers), numbers;
    if (level == CpuLevel::kAvx2) return avx2::expand(mask, numbers), numbers;
#endif
    Vector spread;
#pragma unroll
    for (size_t i = 0, taken = 0; i < kWidth; taken += mask >> i++ & 1) spread[i] = numbers[taken];
    return spread;
  }

  // Takes so many bits for each number, 24 at most, and leaves others above them. It reads 68 bytes.
  Vector take_bits(Vector bits, BitReader& in) const {
    const Vector ends = running_sums(bits);
    const char* const base = in.next_byte();
    Vector at = ends + (in.bits_taken_of_next_byte() - bits);
    in.skip(ends[kWidth - 1]);
#ifdef __x86_64__
    if (level >= CpuLevel::kAvx512) return avx512::near_bits(base, at), at;
#endif
    return gather(base, at / 8) >> at % 8;
  }

  // Copies 64 bytes at most, and changes no others. Both places must have 64.
  void copy_short(const char* from, size_t size, char* to) const {
#ifdef __x86_64__
    if (level >= CpuLevel::kAvx512) return avx512::copy_short(from, size, to);
#endif
    using Bytes = VectorOf<int8_t, 32>;
    for (; size > 32; size -= 32, from += 32, to += 32) std::memmove(to, from, 32);
    const auto counting = __builtin_bit_cast(Bytes, (kCounting.lo * 0x04040404) + 0x03020100);
    const Bytes bytes = counting < Bytes(size) ? load_as<Bytes>(from) : load_as<Bytes>(to);
    std::memcpy(to, &bytes, sizeof bytes);
  }

  CpuLevel level;
};

template <auto kLoop, CpuLevel kLevel, typename... Arguments>
inline auto at_level(Arguments&&... arguments) {
  return kLoop(Vectors{kLevel}, std::forward<Arguments>(arguments)...);
}

#pragma clang attribute pop

// As `run_fastest`, for a loop whose first parameter is `Vectors`.
template <auto kLoop, typename... Arguments>
auto run_on_vectors(Arguments&&... arguments) {
#ifdef __x86_64__
  if (cpu_level == CpuLevel::kQuickGathers)
    return run_with_avx512<at_level<kLoop, CpuLevel::kQuickGathers, Arguments&...>>(arguments...);
  if (cpu_level == CpuLevel::kAvx512)
    return run_with_avx512<at_level<kLoop, CpuLevel::kAvx512, Arguments&...>>(arguments...);
  if (cpu_level == CpuLevel::kAvx2)
    return run_with_avx2<at_level<kLoop, CpuLevel::kAvx2, Arguments&...>>(arguments...);
#endif
  return at_level<kLoop, CpuLevel::kBase>(arguments...);
}

}  // namespace prefixsort::text
