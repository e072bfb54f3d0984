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
  std::vector<uint64_t> keyed;
  common_leaf_ = load_leaf(stored, keyed);
  root_ = load_node(stored, 0, keyed);
  index_.resize(std::bit_ceil(keyed.size() * 2));
  // Wide entries are looked up most, so they get the first pick of places.
  for (const bool wide : {true, false}) {
    for (const uint64_t entry : keyed) {
      if (((entry & 0x1fff) >= 16) != wide) continue;
      size_t at = home_of(entry >> 26);
      while (index_[at] != 0) at = (at + 1) & (index_.size() - 1);
      index_[at] = entry;
    }
  }
  children_.shrink_to_fit();
  slots_.shrink_to_fit();
  entries_.shrink_to_fit();
}

uint32_t ContextTree::load_node(ByteReader& stored, unsigned depth, std::vector<uint64_t>& keyed) {
  const uint64_t kind = stored.varint();
  if (kind == 0) return load_leaf(stored, keyed);
  const size_t row = children_.size();
  require(kind <= sizeof(Features) && depth < kMostDepth && row < kMostSplits * 256);
  children_.resize(row + 256);
  const uint64_t count = stored.varint();
  const uint32_t others = load_node(stored, depth + 1, keyed);
  std::fill_n(&children_[row], 256, others);
  for (uint64_t i = 0; i < count; ++i) {
    const uint64_t value = stored.varint();
    require(value < 256);
    const uint32_t child = load_node(stored, depth + 1, keyed);
    children_[row + value] = child;
  }
  return row | kSplit | (kind - 1) * 8;
}

uint32_t ContextTree::load_leaf(ByteReader& stored, std::vector<uint64_t>& keyed) {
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
    entries_.push_back({static_cast<uint32_t>(symbol), 0, 0});
  }
  entries_.push_back({kEscape, 0, 0});
  uint64_t start = 0;
  for (size_t i = first; i < entries_.size(); ++i) {
    Entry& entry = entries_[i];
    const bool is_escape = entry.symbol == kEscape;
    const uint64_t width = is_escape ? scale - start : stored.varint();
    require(width > 0 && width < (1U << kMostScaleBits) && (is_escape || start + width < scale));
    entry.start = start;
    entry.width = width;
    slots_.insert(slots_.end(), width, i);
    keyed.push_back(key_of(leaf, entry.symbol) << 26 | start << 13 | width);
    start += width;
  }
  return leaf;
}

Step* ContextTree::put_escaped(Step* out, uint32_t leaf, uint32_t symbol) const {
  find_step(leaf, kEscape, *out++);
  if (find_step(common_leaf_, symbol, *out)) return out;
  find_step(common_leaf_, kEscape, *out++);
  *out = {0, symbol, 1, kSymbolBits, 0};
  return out;
}

size_t ContextTree::memory_bytes() const {
  return std::span(children_).size_bytes() + std::span(slots_).size_bytes() +
         std::span(entries_).size_bytes() + std::span(index_).size_bytes();
}

}  // namespace prefixsort::text
