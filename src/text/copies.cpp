#include "text/copies.h"

#include <algorithm>
#include <utility>

#include "text/window.h"

namespace prefixsort::text {
namespace {

constexpr unsigned kCopyBits = 7;  // about what a copy costs, without its distance
constexpr unsigned kCostlyBits = 14;
constexpr unsigned kLeastFirstBits = 3;  // a field that its context foretells starts no copy
constexpr unsigned kUnknownByteBits = 4;

}  // namespace

// Lists the fields that seem to have been seen before, as field << 16 | source. A costly body is looked up
// alone, and a cheap one together with the next. These loops have no branch, and leave few fields for the
// slow look that follows.
[[gnu::always_inline]] inline size_t CopyFinder::list_repeats(Vectors /*cpu*/, CopyFinder& self,
                                                              const Fields& fields) {
  const uint32_t count = fields.count;
  const uint32_t slots = std::clamp(2 * std::bit_ceil(count), kWidth, 1U << 13);
  uint32_t* const latest = self.latest_.make(slots);
  uint32_t* const bits_before = self.bits_before_.make(count + kSpareElements);
  uint16_t* const stand_ins = self.stand_ins_.make(count + kSpareElements);
  uint32_t* const keys = fields.hashes;
  std::fill_n(latest, slots, 0);
  bits_before[0] = 0;
  store(0, keys + count);
  Vector sums = 0;
  for (uint32_t at = 0; at < count; at += kWidth) {
    const Vector body = load(fields.bodies + at);
    const Vector bytes = load(fields.ends + at) - load(fields.starts + at);
    const Vector bits = (body >> kClassShift) % kMostClasses >= kFirstWordClass
                            ? body >> kCostShift
                            : (bytes + 1) * kUnknownByteBits;
    sums = running_sums(bits) + sums[kWidth - 1];
    store(sums, bits_before + at + 1);
    store(kCounting + at, stand_ins + at);
    const Vector key = load(keys + at) + (bits >= kCostlyBits ? Vector(0) : load(keys + at + 1) >> 7);
    const Vector hash = (key ^ key >> 15) * 0x9e3779b1;
    // The check:16 | whether it may start no copy:1 | its slot
    store((hash << 13 | 1U << 16) >> 16 << 16 | (bits < kLeastFirstBits ? Vector(1U << 15) : Vector(0)) |
              (hash >> 19 & (slots - 1)),
          keys + at);
  }
  uint32_t* const repeats = self.repeats_.make(count + kSpareElements);
  size_t repeat_count = 0;
  for (uint32_t at = 0; at < count; ++at) {
    const uint32_t key = keys[at];
    const uint32_t check = key >> 16 << 16;
    const uint32_t found = std::exchange(latest[key % (1U << 15)], check | at) ^ check;
    repeats[repeat_count] = at << 16 | found;
    repeat_count += (found | (key << 1 & 1U << 16)) <= UINT16_MAX ? 1 : 0;
  }
  return repeat_count;
}

[[gnu::always_inline]] inline size_t CopyFinder::choose(CopyFinder& self, const Fields& shared_fields,
                                                        size_t repeats) {
  const Fields fields = shared_fields;
  uint8_t* const is_kept = self.is_kept_.make(fields.count + kSpareElements) + 1;
  std::memset(is_kept - 1, 1, fields.count + kSpareElements);
  const uint32_t* const bits_before = self.bits_before_.get();
  uint16_t* const stand_ins = self.stand_ins_.get();
  Copy* const copies = self.copies_.make(repeats);
  size_t copy_count = 0;
  size_t saved_bits = 0;
  for (uint32_t copied_until = 0; const uint32_t repeat : std::span(self.repeats_.get(), repeats)) {
    const uint32_t first = repeat >> 16;
    const uint32_t source = stand_ins[repeat & UINT16_MAX];
    if (first < copied_until) {
      stand_ins[first] = source;
      continue;
    }
    const uint32_t start = fields.starts[first];
    const uint32_t distance = start - fields.starts[source];
    using Bytes = Window<uint64_t>;
    const uint32_t same_bytes =
        std::countr_one(Bytes(fields.text + start).equal(Bytes(fields.text + start - distance)));
    const Vector ends = load(fields.ends + first);
    const uint32_t kept = Window<uint16_t>(is_kept + source).equal(1);
    const uint32_t both_end =
        mask_of((ends == load(fields.ends + source) + distance) & (ends <= start + same_bytes));
    const uint32_t count = std::bit_width(
        low_bits(kept & both_end, std::min({first - source, fields.count - first, kMostCopiedFields})));
    const uint32_t bits = (bits_before[first + count] - bits_before[first]) * (is_kept - 1)[source];
    const uint32_t copy_bits = kCopyBits + (std::bit_width(first - source) * 5 / 4);
    if (bits <= copy_bits) continue;
    copied_until = first + count;
    copies[copy_count++] = Copy(first, source, std::popcount(low_bits(kept, count)));
    saved_bits += bits - copy_bits;
    store(kCounting + 1 >= count ? Vector(1) : Vector(0), is_kept + first);
    fields.bodies[copied_until - 1] = kCopyClass << kClassShift;
  }
  self.saved_bits_ = saved_bits;
  return copy_count;
}

[[gnu::always_inline]] inline void CopyFinder::drop_copied(Vectors cpu, CopyFinder& self,
                                                           Fields& shared_fields, std::span<Copy> copies) {
  const Fields fields = shared_fields;
  const uint8_t* const is_kept = self.is_kept_.get() + 1;
  uint32_t* const ranks = self.repeats_.get();  // for 16 fields: how many are kept before them << 16 | which
  uint32_t kept = 0;
  for (uint32_t at = 0; at <= fields.count; at += kWidth) {
    const uint16_t mask = Window<uint16_t>(is_kept + at).equal(1);
    ranks[at / kWidth] = kept << 16 | mask;
#pragma unroll
    for (uint32_t* list : {fields.starts + 1, fields.ends, fields.bodies})
      cpu.compress(mask, load(list + at), list + kept);
    kept += std::popcount(mask);
  }
  const auto rank_of = [&](uint32_t field) {
    return (ranks[field / kWidth] >> 16) + std::popcount(low_bits(ranks[field / kWidth], field % kWidth));
  };
  for (Copy& copy : copies) copy = Copy(rank_of(copy.field), rank_of(copy.source), copy.count);
  shared_fields.count = rank_of(fields.count);
  std::fill_n(fields.starts + shared_fields.count, 2 * kWidth, +fields.starts[shared_fields.count]);
  std::fill_n(fields.ends + shared_fields.count, 2 * kWidth, +fields.starts[shared_fields.count]);
}

std::span<const Copy> CopyFinder::join(Fields& fields) {
  const size_t count = run_fastest<choose>(*this, fields, run_on_vectors<list_repeats>(*this, fields));
  const std::span copies(copies_.get(), count);
  run_on_vectors<drop_copied>(*this, fields, copies);
  return copies;
}

}  // namespace prefixsort::text
