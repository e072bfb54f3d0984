#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <functional>
#include <string>
#include <vector>

#include "base/cpu.h"
#include "base/varint.h"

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

// Lanes of rANS that share one stream: each lane's state in 4 bytes, and then words of 2. It knows no end:
// the caller sees to it that there is a word to read for each `take`.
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

  const char* at;
  std::array<uint32_t, kMostLanes> states{};
};

// Up to six facts, a byte each, that writer and reader both know before a symbol.
using Features = uint64_t;
constexpr size_t kFeatures = 6;

constexpr unsigned kSymbolBits = 19;

// A fixed distribution of symbols for each context. A decision tree of depth two on the features picks a
// leaf. A symbol that the leaf lacks escapes to the table of all common symbols, and from there to plain
// bits. So a symbol takes up to four steps of its lane.
class ContextTree {
 public:
  static constexpr uint32_t kEscape = (1U << kSymbolBits) - 1;
  static constexpr unsigned kLeastScaleBits = 5;
  static constexpr size_t kMostLeafEntries = 1500;
  static constexpr size_t kMostEntries = 30'000;
  static constexpr size_t kMostSlots = 1 << 18;

  struct Node {
    uint32_t row;    // its first child
    uint32_t shift;  // of the feature that picks the child; an only child is picked by a byte that is zero
  };
  struct Entry {
    uint32_t key;  // the symbol's mark << 24 | the symbol
    SlotSpan slots;
  };

  // A copy that can live in registers. A leaf is its first slot << 8 | how many bits its slots lack.
  struct View {
    // `first` is the feature of the root.
    uint32_t find_leaf(uint8_t first, Features features) const {
      const Node node = nodes[first];
      return leaves[node.row + static_cast<uint8_t>(features >> node.shift)];
    }
    const Entry& at(uint32_t leaf, uint32_t slot) const {
      return entries[slots[(leaf >> 8) + (slot >> (leaf & 31))]];
    }

    const Node* nodes;
    const uint32_t* leaves;
    const uint16_t* slots;
    const Entry* entries;
  };

  ContextTree() = default;
  // A symbol's mark is handed to its reader for free. Throws kCorrupt.
  ContextTree(ByteReader& stored, const std::function<uint8_t(uint32_t symbol)>& mark_of);

  View view() const { return {nodes_.data(), leaves_.data(), slots_.data(), entries_.data()}; }
  uint32_t find_leaf(Features features) const { return view().find_leaf(features >> root_shift_, features); }

  [[gnu::always_inline]] uint32_t take(LaneReader& in, size_t lane, uint32_t leaf) const {
    const uint32_t symbol = take_from(in, lane, leaf);
    return symbol != kEscape ? symbol : take_escaped(in, lane);
  }

  [[gnu::always_inline]] uint32_t take_escaped(LaneReader& in, size_t lane) const {
    const uint32_t symbol = take_from(in, lane, common_leaf_);
    if (symbol != kEscape) return symbol;
    const uint32_t high = in.slot(lane) / kHighWidth;
    in.take(lane, {static_cast<uint16_t>(high * kHighWidth), kHighWidth});
    const uint32_t low = in.slot(lane);
    in.take(lane, {static_cast<uint16_t>(low), 1});
    return high * kScale + low;
  }

 private:
  class Loader;
  static constexpr uint16_t kHighWidth = kScale >> (kSymbolBits - kScaleBits);

  [[gnu::always_inline]] uint32_t take_from(LaneReader& in, size_t lane, uint32_t leaf) const {
    const Entry entry = view().at(leaf, in.slot(lane));
    in.take(lane, entry.slots);
    return entry.key & kEscape;
  }

  unsigned root_shift_ = 0;
  uint32_t common_leaf_ = 0;
  std::array<Node, 256> nodes_{};
  std::vector<uint32_t> leaves_;
  std::vector<uint16_t> slots_;  // slot -> entry
  std::vector<Entry> entries_;
};

}  // namespace prefixsort::text
