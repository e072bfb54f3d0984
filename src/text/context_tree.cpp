// A stored tree, all in varints:
//
//   tree   leaf (the common symbols)   node (the root)
//   node   0, leaf  |  1 + feature, count, node (for all other values), count x (value, node)
//   leaf   scale bits, count, count x step from the last symbol, count x width
//
// The slots that a leaf's widths leave over, one at least, are its escape.

#include "text/context_tree.h"

namespace prefixsort::text {
namespace {

void require(bool holds) {
  if (!holds) fail(Fault::kCorrupt, "a text model's context tree is damaged");
}

}  // namespace

ContextTree::ContextTree(ByteReader& stored) {
  common_leaf_ = load_leaf(stored);
  root_ = load_node(stored, 0);
  index_ = HintTable(entries_.size());
  for (const bool wide : {true, false})
    for (size_t i = 0; i < entries_.size(); ++i)
      if ((entries_[i].width >= 8) == wide) index_.add(hash_of(entries_[i].key), i);
  children_.shrink_to_fit();
  slots_.shrink_to_fit();
  entries_.shrink_to_fit();
}

// NOLINTNEXTLINE(misc-no-recursion): no deeper than kDepth
uint32_t ContextTree::load_node(ByteReader& stored, unsigned depth) {
  const uint64_t kind = stored.varint();
  if (kind == 0) {
    uint32_t node = load_leaf(stored);
    for (; depth < kDepth; ++depth) {
      children_.push_back(node);
      node = (children_.size() - 1) << 14;
    }
    return node;
  }
  const size_t row = children_.size();
  require(kind <= sizeof(Features) && depth < kDepth && row < kMostSplits * 256 + kMostEntries * kDepth);
  children_.resize(row + 256);
  const uint64_t count = stored.varint();
  const uint32_t others = load_node(stored, depth + 1);
  std::fill_n(&children_[row], 256, others);
  for (uint64_t i = 0; i < count; ++i) {
    const uint64_t value = stored.varint();
    require(value < 256);
    const uint32_t child = load_node(stored, depth + 1);
    children_[row + value] = child;
  }
  return row << 14 | 0xff << 6 | (kind - 1) * 8;
}

uint32_t ContextTree::load_leaf(ByteReader& stored) {
  static_assert(kMostSlots >> kLeastScaleBits < 1U << (32 - kSymbolBits), "leaves can be told apart in keys");
  const uint64_t scale_bits = stored.varint();
  const uint64_t count = stored.varint();
  require(scale_bits >= kLeastScaleBits && scale_bits <= kMostScaleBits);
  const uint32_t scale = 1U << scale_bits;
  require(count < scale && entries_.size() + count < kMostEntries && slots_.size() + scale <= kMostSlots);
  const uint32_t leaf = slots_.size() << 8 | scale_bits;
  const size_t first = entries_.size();
  for (uint64_t i = 0, symbol = 0; i < count; ++i) {
    symbol += stored.varint();
    require(symbol < kEscape);
    entries_.push_back({key_of(leaf, symbol), 0, 0});
  }
  entries_.push_back({key_of(leaf, kEscape), 0, 0});
  uint64_t start = 0;
  for (size_t i = first; i < entries_.size(); ++i) {
    const bool is_escape = i + 1 == entries_.size();
    const uint64_t width = is_escape ? scale - start : stored.varint();
    require(is_escape || (width > 0 && width < scale - start));
    entries_[i].start = start;
    entries_[i].width = width;
    slots_.insert(slots_.end(), width, i);
    start += width;
  }
  return leaf;
}

size_t ContextTree::memory_bytes() const {
  return std::span(children_).size_bytes() + std::span(slots_).size_bytes() +
         std::span(entries_).size_bytes() + index_.memory_bytes();
}

}  // namespace prefixsort::text
