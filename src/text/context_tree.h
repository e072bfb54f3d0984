#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/varint.h"
#include "text/hint_table.h"
#include "text/rans.h"

namespace prefixsort::text {

// Eight facts, a byte each, that writer and reader both know before a symbol.
using Features = uint64_t;

constexpr unsigned kSymbolBits = 18;

// A fixed distribution of symbols for each context. A decision tree on the features picks a leaf. A
// symbol that the leaf lacks escapes to the table of all common symbols, and from there to plain bits.
class ContextTree {
 public:
  static constexpr uint32_t kEscape = (1U << kSymbolBits) - 1;
  static constexpr unsigned kLeastScaleBits = 5;
  static constexpr unsigned kMostScaleBits = 13;
  static constexpr unsigned kDepth = 2;
  static constexpr size_t kMostSplits = 250;
  static constexpr size_t kMostEntries = 30'000;
  static constexpr size_t kMostSlots = 400'000;

  ContextTree() = default;
  // Reads what `train_context_tree` wrote. Throws kCorrupt.
  explicit ContextTree(ByteReader& stored);

  // Writing a symbol takes three steps, each a cache miss. Loops that do one step for many symbols
  // overlap them.
  struct Place {
    uint32_t leaf;
    uint32_t entry;
  };
  Place locate(Features features) const { return {find_leaf(features)}; }
  void narrow(Place& place, uint32_t symbol) const {
    place.entry = index_.hint(hash_of(key_of(place.leaf, symbol)));
  }

  // `out` is a RansWriter, or anything else that takes shares in its order.
  [[gnu::always_inline]] void put(auto& out, Place place, uint32_t symbol) const {
    if (put_in(out, place, symbol)) [[likely]]
      return;
    Place common{common_leaf_};
    narrow(common, symbol);
    if (!put_in(out, common, symbol)) {
      out.put({symbol, 1, kSymbolBits});
      put_escape(out, common_leaf_);
    }
    put_escape(out, place.leaf);
  }

  // All three steps.
  void put(auto& out, Features features, uint32_t symbol) const {
    Place place = locate(features);
    narrow(place, symbol);
    put(out, place, symbol);
  }

  [[gnu::always_inline]] uint32_t take(RansReader& in, Features features) const {
    uint32_t symbol = take_from(in, find_leaf(features));
    if (symbol != kEscape) [[likely]]
      return symbol;
    symbol = take_from(in, common_leaf_);
    if (symbol != kEscape) return symbol;
    symbol = in.slot(kSymbolBits);
    in.take({symbol, 1, kSymbolBits});
    return symbol;
  }

  size_t memory_bytes() const;

 private:
  // A node is one word, and every path has the full depth, so that a walk needs no branch.
  //   inner   first of `children_` << 14 | mask for the feature (255, or 0 for an only child) << 6 | its
  //   shift leaf    first of `slots_` << 8 | scale bits
  uint32_t find_leaf(Features features) const {
    uint32_t node = root_;
    for (unsigned level = 0; level < kDepth; ++level)
      node = children_[(node >> 14) + (features >> (node & 63) & node >> 6 & 0xff)];
    return node;
  }

  struct Entry {
    uint32_t key;  // the leaf's number in the high bits, the symbol in the low
    uint16_t start;
    uint16_t width;
  };

  // No two leaves start within the same 32 slots.
  static uint32_t key_of(uint32_t leaf, uint32_t symbol) { return leaf >> 13 << kSymbolBits | symbol; }
  static uint32_t hash_of(uint32_t key) { return key * 0x9e3779b97f4a7c15 >> 32; }

  uint32_t take_from(RansReader& in, uint32_t leaf) const {
    const Entry entry = entries_[slots_[(leaf >> 8) + in.slot(leaf & 63)]];
    in.take({entry.start, entry.width, leaf & 63});
    return entry.key & kEscape;
  }

  bool put_in(auto& out, Place place, uint32_t symbol) const {
    const Entry entry = entries_[place.entry];
    if (entry.key != key_of(place.leaf, symbol)) return false;
    out.put({entry.start, entry.width, place.leaf & 63});
    return true;
  }

  void put_escape(auto& out, uint32_t leaf) const {
    const Entry entry = entries_[slots_[(leaf >> 8) + (1U << (leaf & 63)) - 1]];
    out.put({entry.start, entry.width, leaf & 63});
  }

  uint32_t load_node(ByteReader& stored, unsigned depth);
  uint32_t load_leaf(ByteReader& stored);

  uint32_t root_ = 0;
  uint32_t common_leaf_ = 0;
  std::vector<uint32_t> children_;
  std::vector<Entry> entries_;
  std::vector<uint16_t> slots_;  // for reading: slot -> entry
  HintTable index_;              // for writing: key -> entry
};

struct Observation {
  Features features;
  uint32_t symbol;
};

// Appends the stored form of the tree that should code text like these observations shortest.
void train_context_tree(std::vector<Observation> observations, std::string& out);

}  // namespace prefixsort::text
