#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/varint.h"
#include "text/lanes.h"
#include "text/perfect_hash.h"

namespace prefixsort::text {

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
  static constexpr size_t kMostSymbolBytes = 8;
  static constexpr unsigned kLeastScaleBits = 5;
  static constexpr size_t kMostLeafEntries = 1500;
  static constexpr size_t kMostEntries = 30'000;
  static constexpr size_t kMostSlots = 1 << 18;

  struct Node {
    uint32_t row;    // its first child
    uint32_t shift;  // of the feature that picks the child; an only child is picked by a byte that is zero
  };
  struct Entry {
    uint32_t key;  // for reading: the symbol's mark << 24 | the symbol
    SlotSpan slots;
  };

  // A copy that can live in registers. A leaf is its first slot << 8 | how many bits its slots lack.
  struct View {
    // `first` is the feature of the root.
    uint32_t find_leaf(uint8_t first, Features features) const {
      const Node node = nodes[first];
      return leaves[node.row + static_cast<uint8_t>(features >> node.shift)];
    }
    // No two leaves start within the same 32 slots.
    static uint32_t key_of(uint32_t leaf, uint32_t symbol) { return (leaf << (kSymbolBits - 13)) + symbol; }
    Entry find(uint32_t key) const { return by_key[index.slot(key)]; }
    const Entry& at(uint32_t leaf, uint32_t slot) const {
      return entries[slots[(leaf >> 8) + (slot >> (leaf & 31))]];
    }

    const Node* nodes;
    const uint32_t* leaves;
    const uint16_t* slots;
    const Entry* entries;
    const Entry* by_key;
    PerfectHash::View index;
  };

  ContextTree() = default;
  // Reads what `train_context_tree` wrote. A symbol's mark is handed to its reader for free. Throws kCorrupt.
  ContextTree(ByteReader& stored, const std::function<uint8_t(uint32_t symbol)>& mark_of);

  View view() const {
    return {nodes_.data(), leaves_.data(), slots_.data(), entries_.data(), by_key_.data(), index_.view()};
  }
  uint32_t find_leaf(Features features) const { return view().find_leaf(features >> root_shift_, features); }

  [[gnu::always_inline]] void put(LaneWriter& out, uint32_t leaf, uint32_t symbol) const {
    const uint32_t key = View::key_of(leaf, symbol);
    const Entry entry = view().find(key);
    if (entry.key == key) return out.put(entry.slots);
    put_escaped(out, leaf, symbol);
  }

  [[gnu::always_inline]] void put_escaped(LaneWriter& out, uint32_t leaf, uint32_t symbol) const {
    const uint32_t key = View::key_of(common_leaf_, symbol);
    const Entry entry = view().find(key);
    if (entry.key == key) {
      out.put(entry.slots);
    } else {
      out.put({static_cast<uint16_t>(symbol % kScale), 1});
      out.put({static_cast<uint16_t>(symbol / kScale * kHighWidth), kHighWidth});
      out.put(view().at(common_leaf_, kScale - 1).slots);
    }
    out.put(view().at(leaf, kScale - 1).slots);
  }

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

  void prefetch_for_reading(size_t symbols) const;
  size_t memory_bytes() const;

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
  std::vector<uint16_t> slots_;  // for reading: slot -> entry
  std::vector<Entry> entries_;
  PerfectHash index_;  // for writing
  std::vector<Entry> by_key_;
};

// Counts are stored as logarithms, in thirds of a bit.
constexpr unsigned kLevelsPerBit = 3;
constexpr unsigned kMostLevel = 24 * kLevelsPerBit;
unsigned level_of_count(uint32_t count);
uint32_t count_of_level(unsigned level);

// How many slots a leaf gets in memory.
unsigned scale_bits_for(size_t entries, uint64_t total);

}  // namespace prefixsort::text
