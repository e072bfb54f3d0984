// A long sequence of symbols is cut into lanes, each with a rANS state and a history of its own. They
// take turns, so that one lane's cache misses and divisions pass while the others work. States have 32
// bits, as division by 64 is slow on many processors, and all lanes share one stream of 16-bit words:
//
//   each lane's state, 4 bytes   words, in reading order

#pragma once

#include <array>
#include <cstdint>
#include <cstring>

#include "base/cpu.h"

namespace prefixsort::text {

constexpr size_t kMostLanes = 4;
constexpr unsigned kScaleBits = 12;
constexpr uint32_t kScale = 1U << kScaleBits;
constexpr uint32_t kLeastState = 1U << 16;

// A symbol's chance: it owns `width` of kScale slots, from `start`.
struct SlotSpan {
  uint16_t start;
  uint16_t width;
};

// Writes one lane. Takes symbols last first, and writes downwards from `at`, 2 bytes for each at most.
struct LaneWriter {
  [[gnu::always_inline]] void put(SlotSpan slots) {
    const bool full = state >> (32 - kScaleBits) >= slots.width;
    std::memcpy(at - 2, &state, 2);
    char* next = computed(at - 2);
    at = __builtin_unpredictable(full) ? next : at;
    state = __builtin_unpredictable(full) ? state >> 16 : state;
    state = (state / slots.width << kScaleBits) + state % slots.width + slots.start;
  }

  // Returns the start of the stream.
  const char* finish() { return static_cast<char*>(std::memcpy(at - sizeof state, &state, sizeof state)); }

  char* at;
  uint32_t state = kLeastState;
};

// Knows no end: the caller sees to it that there are 2 bytes to read for each `take`.
struct LaneReader {
  LaneReader(const char* stream, size_t lanes) : at(stream + 4 * lanes) {
    std::memcpy(states.data(), stream, 4 * lanes);
  }

  uint32_t slot(size_t lane) const { return states[lane] % kScale; }

  [[gnu::always_inline]] void take(size_t lane, SlotSpan slots) {
    const uint32_t state = (states[lane] >> kScaleBits) * slots.width + slot(lane) - slots.start;
    uint16_t word = 0;
    std::memcpy(&word, at, 2);
    const uint32_t refilled = computed(state << 16 | word);
    const char* next = computed(at + 2);
    const bool low = state < kLeastState;
    states[lane] = __builtin_unpredictable(low) ? refilled : state;
    at = __builtin_unpredictable(low) ? next : at;
  }

  // True once exactly what was written has been read.
  [[gnu::always_inline]] bool done(const char* end) const {
    uint32_t differences = 0;
#pragma unroll
    for (size_t lane = 0; lane < kMostLanes; ++lane) differences |= states[lane] ^ kLeastState;
    return at == end && differences == 0;
  }

  const char* at;
  std::array<uint32_t, kMostLanes> states = {kLeastState, kLeastState, kLeastState, kLeastState};
};

}  // namespace prefixsort::text
