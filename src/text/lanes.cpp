// Packed letters are plain bits. Each lane has its first value and the first 9 of the bits that its steps add
// to it. Then for each step, each lane has as many more bits as that step used, so that the next look-up need
// not wait for them. There the lanes come in the order 0, 16, 1, 17 ... A lane starts in its automaton's
// first state, and ends with a value and 9 bits that it has no use for: its seed.

#include "text/lanes.h"

#include <algorithm>
#include <numeric>

#include "text/vectors.h"

namespace prefixsort::text {
namespace {

constexpr uint32_t kSlots = Automata::kSlots;
constexpr uint32_t kEscape = Automata::kEscape;

constexpr uint32_t kLetterBits = 32 - Automata::kLetterShift;
constexpr uint32_t kSeedBits = 2 * Automata::kSlotBits;

using ByLane = std::array<Vector, kLanes / kWidth>;

void require(bool holds) {
  if (!holds) [[unlikely]]
    fail(Fault::kCorrupt, "what a text model packed is damaged");
}

// Each stream has as few lanes as hold it, and all but its last are full.
struct Layout {
  explicit Layout(const std::array<uint32_t, kStreams>& counts) {
    constexpr uint32_t kLeastLetters = 24;
    letters = std::max<uint32_t>(kLeastLetters, std::reduce(counts.begin(), counts.end()) / (kLanes - 1));
    for (;; letters += 1 + (letters / kLanes)) {
      for (size_t stream = 0; stream < kStreams; ++stream)
        first_lanes[stream + 1] = first_lanes[stream] + ((counts[stream] + letters - 1) / letters);
      if (lanes() <= kLanes) return;
    }
  }
  size_t lanes() const { return first_lanes.back(); }
  size_t seed_bytes() const { return lanes() * kSeedBits / 8; }
  size_t most_steps() const { return letters * Automata::kMostStepsOfLetter; }

  // For each lane of that half, `value_of` its stream.
  [[gnu::always_inline]] Vector spread(uint32_t half, auto value_of) const {
    Vector values = value_of(0);
#pragma unroll
    for (size_t stream = 1; stream < kStreams; ++stream)
      values = kCounting + (half * kWidth) >= first_lanes[stream] ? Vector(value_of(stream)) : values;
    return values;
  }
  [[gnu::always_inline]] Vector starts(uint32_t half) const {
    return (kCounting + (half * kWidth)) * letters;
  }
  [[gnu::always_inline]] Vector sizes(uint32_t half, const Letters& all) const {
    const Vector ends = spread(half, [&](size_t at) { return (first_lanes[at] * letters) + all.counts[at]; });
    return __builtin_elementwise_min(__builtin_elementwise_sub_sat(ends, starts(half)), Vector(letters));
  }
  [[gnu::always_inline]] Vector seed_bits(uint32_t half) const {
    return kCounting + (half * kWidth) < first_lanes.back() ? Vector(kSeedBits) : Vector(0);
  }

  uint32_t letters;  // of a full lane
  std::array<uint32_t, kStreams + 1> first_lanes{};
};

#pragma clang attribute push(__attribute__((always_inline)), apply_to = function)

// States follow from the letters first to last. Lists each step's moves, after the first states.
// `triples` has each letter and the two after it, so that one gather serves three steps.
inline uint32_t* follow(Vectors cpu, const Automata& automata, const Layout& layout, const Letters& all,
                        const uint32_t* triples, uint32_t* path) {
  const uint32_t* const moves = automata.moves.data();
  ByLane at, ends, states, first_row, first_escape, state, row, ahead;
  const auto row_of = [&](size_t half, Vector letters, Vector place) {
    return place < ends[half] ? (letters % (1U << kLetterBits) * states[half]) + first_row[half]
                              : first_row[half];
  };
#pragma unroll
  for (size_t half = 0; half < 2; ++half) {
    const Automata::Member* const members = automata.members.data();
    at[half] = layout.starts(half);
    ends[half] = at[half] + layout.sizes(half, all);
    state[half] = layout.spread(half, [&](size_t stream) { return members[stream].first_state; });
    states[half] = layout.spread(half, [&](size_t stream) { return members[stream].states; });
    first_row[half] =
        layout.spread(half, [&](size_t stream) { return members[stream].first_move; }) - state[half];
    first_escape[half] =
        layout.spread(half, [&](size_t stream) { return members[stream].first_escape_state; });
    row[half] = row_of(half, cpu.gather(triples, at[half]), at[half]);
    store(state[half], path + (half * kWidth));
  }
  path += kLanes;
  for (size_t known = 0; mask_of((at[0] < ends[0]) | (at[1] < ends[1])) != 0; path += kLanes, --known) {
    if (known == 0) {
      ahead = {cpu.gather(triples + 1, at[0]), cpu.gather(triples + 1, at[1])};
      known = 3;
    }
#pragma unroll
    for (size_t half = 0; half < 2; ++half) {
      const Vector next_row = row_of(half, ahead[half], at[half] + 1);
      const Vector move = cpu.gather(moves, row[half] + state[half]);
      store(at[half] < ends[half] ? move : Vector(0), path + (half * kWidth));
      state[half] = move % kSlots;
      const auto goes_on = state[half] < first_escape[half];
      row[half] = goes_on ? next_row : row[half];
      ahead[half] = goes_on ? ahead[half] >> kLetterBits : ahead[half];
      at[half] = __builtin_elementwise_min(goes_on ? at[half] + 1 : at[half], ends[half]);
    }
  }
  return path;
}

// What lies past the letters may be anything, and spoils none of those before it.
inline void list_triples(const auto* letters, size_t count, uint32_t* triples) {
  for (size_t at = 0; at < count; at += kWidth) {
    const Vector later = load(letters + at + 1) | load(letters + at + 2) << kLetterBits;
    store(load(letters + at) | later << kLetterBits, triples + at);
  }
}

inline const char* put_lanes(Vectors cpu, const Automata& automata, const Layout& layout, const Letters& all,
                             std::string_view seeds, uint32_t* triples, uint32_t* path, char* packed) {
  list_triples(all.fields, all.counts[kFieldStream], triples);
  for (size_t stream = kFieldStream + 1; stream < kStreams; ++stream)
    list_triples(all.bytes[stream], all.counts[stream],
                 triples + (layout.first_lanes[stream] * layout.letters));
  uint32_t* const end = follow(cpu, automata, layout, all, triples, path);

  // Values follow only last to first. The bits and their numbers take the moves' place.
  const uint16_t* const values = automata.values.data();
  std::array<char, kMostSeedBytes + 64> used_seeds{};
  BitReader seed_bits(static_cast<char*>(
      std::memcpy(used_seeds.data(), seeds.data(), std::min(seeds.size(), layout.seed_bytes()))));
  ByLane value, ahead, bits, low;
#pragma unroll
  for (size_t half = 0; half < 2; ++half) {
    const Vector seed = cpu.take_bits(kSeedBits, seed_bits);
    value[half] = kSlots + (seed % kSlots);
    ahead[half] = seed / kSlots % kSlots;
  }
  for (uint32_t* step = end - kLanes; step > path; step -= kLanes) {
    ByLane slots;
#pragma unroll
    for (size_t half = 0; half < 2; ++half) {
      const Vector move = load(step + (half * kWidth));
      const Vector state = load(step - kLanes + (half * kWidth)) % kSlots;
      const Vector width = move >> 18 & 1023;
      bits[half] = value[half] < width << (move >> 28) ? (move >> 28) - 1 : move >> 28;
      ahead[half] = ahead[half] << bits[half] | low_bits(value[half], bits[half]);
      low[half] = ahead[half] / kSlots;
      ahead[half] %= kSlots;
      slots[half] = (state * kSlots) + ((move >> 9) % kSlots) - width + (value[half] >> bits[half]);
    }
#pragma unroll
    for (size_t half = 0; half < 2; ++half)
      value[half] =
          load(step + (half * kWidth)) != 0 ? cpu.gather(values, slots[half]) & UINT16_MAX : value[half];
    store(low[0] | low[1] << bits[0], step);
    store(bits[0] + bits[1], step + kWidth);
  }
  BitWriter out(packed);
#pragma unroll
  for (uint32_t half = 0; half < 2; ++half)
    put_bits((ahead[half] * kSlots) + value[half] - kSlots, layout.seed_bits(half), out);
  for (path += kLanes; path < end; path += kLanes) put_bits(load(path), load(path + kWidth), out);
  return out.end();
}

// Turns eight steps of eight lanes into the lanes' letters.
inline void transpose(const uint16_t* by_step, uint16_t* by_lane, size_t stride) {
  using Eight = VectorOf<uint16_t, 8>;
  std::array<Eight, 8> rows;
#pragma unroll
  for (size_t i = 0; i < 8; ++i) rows[i] = load_as<Eight>(by_step + (i * kLanes));
#pragma unroll
  for (size_t round = 0; round < 3; ++round) {
    const std::array old = rows;
#pragma unroll
    for (size_t i = 0; i < 4; ++i) {
      rows[2 * i] = __builtin_shufflevector(old[i], old[i + 4], 0, 8, 1, 9, 2, 10, 3, 11);
      rows[(2 * i) + 1] = __builtin_shufflevector(old[i], old[i + 4], 4, 12, 5, 13, 6, 14, 7, 15);
    }
  }
#pragma unroll
  for (size_t i = 0; i < 8; ++i) std::memcpy(by_lane + (i * stride), &rows[i], sizeof(Eight));
}

// Returns the bytes taken. A lane that has ended gives escapes.
inline size_t take_lanes(Vectors cpu, const Automata& automata, const Layout& layout, const Letters& all,
                         char* seeds, std::string_view packed, uint16_t* by_step, uint16_t* by_lane) {
  BitReader in(packed.data());
  ByLane left, place, ahead, bits;
#pragma unroll
  for (size_t half = 0; half < 2; ++half) {
    const Vector first = cpu.take_bits(layout.seed_bits(half), in);
    left[half] = layout.sizes(half, all);
    place[half] = layout.spread(half, [&](size_t stream) {
      return automata.members[stream].first_state * kSlots;
    }) + (first % kSlots);
    ahead[half] = first / kSlots % kSlots;
  }
  const uint32_t* const table = automata.steps.data();
  size_t steps = 0;
  for (const size_t most_steps = layout.most_steps(); mask_of((left[0] | left[1]) != 0) != 0; ++steps) {
    require(steps < most_steps && in.next_byte() <= packed.end());
#pragma unroll
    for (size_t half = 0; half < 2; ++half) {
      const Vector idle = kEscape << Automata::kLetterShift | place[half] << 4;
      const Vector step = left[half] != 0 ? cpu.gather(table, place[half]) : idle;
      store(step >> Automata::kLetterShift, by_step + (steps * kLanes) + (half * kWidth));
      left[half] = step < kEscape << Automata::kLetterShift ? left[half] - 1 : left[half];
      bits[half] = step % 16;
      place[half] = (step >> 4) % (kSlots * kSlots) | low_bits(ahead[half], bits[half]);
    }
    const Vector more = cpu.take_bits(bits[0] + bits[1], in);
    ahead[0] = ((more * kSlots | ahead[0]) >> bits[0]) % kSlots;
    ahead[1] = (((more >> bits[0]) * kSlots | ahead[1]) >> bits[1]) % kSlots;
  }
  BitWriter seed_bits(seeds);
#pragma unroll
  for (size_t half = 0; half < 2; ++half)
    put_bits((ahead[half] * kSlots) + (place[half] % kSlots), kSeedBits, seed_bits);

  std::fill_n(by_step + (steps * kLanes), 7 * kLanes, kEscape);
  const size_t stride = (steps + 7) / 8 * 8;
  for (size_t step = 0; step < steps; step += 8) {
    for (size_t lane = 0; lane < kLanes; lane += 8)
      transpose(by_step + (step * kLanes) + lane, by_lane + (lane * stride) + step, stride);
  }
  const auto drop_escapes = [&](size_t stream, auto* out) {
    const uint16_t* const end = by_lane + (layout.first_lanes[stream + 1] * stride);
    for (const uint16_t* at = by_lane + (layout.first_lanes[stream] * stride); at < end; at += kWidth)
      out = cpu.compress(mask_of(load(at) != kEscape), load(at), out);
  };
  drop_escapes(kFieldStream, all.fields);
  for (size_t stream = kFieldStream + 1; stream < kStreams; ++stream) drop_escapes(stream, all.bytes[stream]);
  return in.taken_bytes();
}

#pragma clang attribute pop

}  // namespace

LaneCoder::Packed LaneCoder::put(const Automata& automata, const Letters& letters, std::string_view seeds) {
  const Layout layout(letters.counts);
  const size_t most = (layout.most_steps() + 8) * kLanes;
  char* const start = packed_.make(most * Automata::kSlotBits / 8);
  return {{start, run_on_vectors<put_lanes>(automata, layout, letters, seeds, by_lane_.make(most / 2),
                                            by_step_.make(most), start)},
          layout.seed_bytes()};
}

LaneCoder::Packed LaneCoder::take(const Automata& automata, std::string_view packed, const Letters& letters,
                                  char* seeds) {
  const Layout layout(letters.counts);
  const size_t most = (layout.most_steps() + 8) * kLanes;
  const size_t bytes = run_on_vectors<take_lanes>(automata, layout, letters, seeds, packed,
                                                  reinterpret_cast<uint16_t*>(by_step_.make(most / 2)),
                                                  reinterpret_cast<uint16_t*>(by_lane_.make(most / 2)));
  require(bytes <= packed.size());
  return {packed.substr(0, bytes), layout.seed_bytes()};
}

}  // namespace prefixsort::text
