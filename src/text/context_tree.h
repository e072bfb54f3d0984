#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/varint.h"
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
  static constexpr unsigned kLeastScaleBits = 4;
  static constexpr unsigned kMostScaleBits = 13;
  static constexpr unsigned kMostDepth = 5;
  static constexpr size_t kMostSplits = 600;
  static constexpr size_t kMostEntries = 50'000;
  static constexpr size_t kMostSlots = 700'000;

  ContextTree() = default;
  // Reads what `train_context_tree` wrote. Throws kCorrupt.
  explicit ContextTree(ByteReader& stored);

  // Writes up to three steps, and returns their end.
  Step* put(Step* out, Features features, uint32_t symbol, uint32_t extra = 0, uint8_t extra_bits = 0) const {
    const uint32_t leaf = find_leaf(features);
    if (!find_step(leaf, symbol, *out)) [[unlikely]]
      out = put_escaped(out, leaf, symbol);
    out->extra = extra;
    out->extra_bits = extra_bits;
    return out + 1;
  }

  // The caller follows this with `take_extra`, of 13 bits at most.
  [[gnu::always_inline]] uint32_t take(StepReader& in, Features features) const {
    uint32_t symbol = take_from(in, find_leaf(features));
    if (symbol != kEscape) [[likely]]
      return symbol;
    in.take_extra(0);
    symbol = take_from(in, common_leaf_);
    if (symbol != kEscape) return symbol;
    in.take_extra(0);
    symbol = in.peek(kSymbolBits);
    in.take_symbol(kSymbolBits, symbol, 1);
    return symbol;
  }

  size_t memory_bytes() const;

 private:
  // A node is one word. Split: kSplit | row of `children_` << 8 | the feature's shift.
  // Leaf: first of `slots_` << 8 | scale bits.
  static constexpr uint32_t kSplit = 0x80;

  struct Entry {
    uint32_t symbol;
    uint16_t start;
    uint16_t width;
  };

  uint32_t find_leaf(Features features) const {
    uint32_t node = root_;
    while ((node & kSplit) != 0) node = children_[(node & ~0xffU) | (features >> (node & 63) & 0xff)];
    return node;
  }

  uint32_t take_from(StepReader& in, uint32_t leaf) const {
    const unsigned scale_bits = leaf & 63;
    const Entry entry = entries_[slots_[(leaf >> 8) + in.peek(scale_bits)]];
    in.take_symbol(scale_bits, entry.start, entry.width);
    return entry.symbol;
  }

  static uint64_t key_of(uint32_t leaf, uint32_t symbol) { return uint64_t{leaf >> 8} << kSymbolBits | symbol; }
  size_t home_of(uint64_t key) const { return (key * 0x9e3779b97f4a7c15 >> 40) & (index_.size() - 1); }

  bool find_step(uint32_t leaf, uint32_t symbol, Step& step) const {
    const uint64_t key = key_of(leaf, symbol);
    for (size_t at = home_of(key); index_[at] != 0; at = (at + 1) & (index_.size() - 1)) {
      const uint64_t found = index_[at];
      if (found >> 26 != key) continue;
      step = {0, static_cast<uint16_t>(found >> 13 & 0x1fff), static_cast<uint16_t>(found & 0x1fff),
              static_cast<uint8_t>(leaf), 0};
      return true;
    }
    return false;
  }

  Step* put_escaped(Step* out, uint32_t leaf, uint32_t symbol) const;
  uint32_t load_node(ByteReader& stored, unsigned depth, std::vector<uint64_t>& keyed);
  uint32_t load_leaf(ByteReader& stored, std::vector<uint64_t>& keyed);

  uint32_t root_ = 0;
  uint32_t common_leaf_ = 0;
  std::vector<uint32_t> children_;  // 256 a split
  std::vector<uint16_t> slots_;     // for reading: slot -> entry
  std::vector<Entry> entries_;
  std::vector<uint64_t> index_;  // for writing: a hash table of key << 26 | start << 13 | width
};

struct Observation {
  Features features;
  uint32_t symbol;
};

// Appends the stored form of the tree that should code text like these observations shortest.
void train_context_tree(std::vector<Observation> observations, std::string& out);

}  // namespace prefixsort::text
