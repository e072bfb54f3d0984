// A stored tree, all in varints:
//
//   tree   count, count x step from the last symbol   leaf (the common symbols)   node (the root)
//   node   0, leaf  |  1 + feature, count, node (for all other values), count x (step to its value, node)
//   leaf   count, count x step in the tree's list of symbols, (count + 1) x level of its count
//
// A leaf's last level is that of its escape.

#include "format/legacy/context_tree.h"

#include <numeric>

#include "text/automaton.h"
#include "text/rans.h"

namespace prefixsort::text {
namespace {

void require(bool holds) {
  if (!holds) fail(Fault::kCorrupt, "a text model's context tree is damaged");
}

unsigned scale_bits_for(size_t entries, uint64_t total) {
  constexpr unsigned kUsualScaleBits = 9;
  const unsigned entry_bits = std::bit_width(entries);
  const unsigned wanted =
      std::min({static_cast<unsigned>(std::bit_width(total / 2)), entry_bits + 7, kUsualScaleBits});
  return std::clamp(std::max(entry_bits + 1, wanted), ContextTree::kLeastScaleBits, kScaleBits);
}

}  // namespace

class ContextTree::Loader {
 public:
  Loader(ByteReader& stored, ContextTree& tree) : stored_(stored), tree_(tree) {}

  void load(const std::function<uint8_t(uint32_t)>& mark_of) {
    const uint64_t count = stored_.varint();
    require(count < kMostEntries);
    for (uint64_t symbol = 0; symbols_.size() < count;) {
      symbol += stored_.varint();
      require(symbol < kEscape);
      symbols_.push_back(uint32_t{mark_of(symbol)} << 24 | symbol);
    }
    tree_.common_leaf_ = load_leaf();
    const uint64_t kind = stored_.varint();
    if (kind == 0) {
      tree_.nodes_.fill(only_child(load_leaf()));
    } else {
      tree_.root_shift_ = load_children(kind, tree_.nodes_, [&] { return load_inner_node(); });
    }
  }

 private:
  Node only_child(uint32_t leaf) {
    tree_.leaves_.push_back(leaf);
    return {static_cast<uint32_t>(tree_.leaves_.size() - 1), 56};
  }

  // Returns the shift of their feature.
  unsigned load_children(uint64_t kind, auto& children, auto load_child) {
    require(kind <= kFeatures);
    const uint64_t count = stored_.varint();
    require(count <= children.size());
    children.fill(load_child());
    for (uint64_t i = 0, value = 0; i < count; ++i) {
      value += stored_.varint();
      require(value < children.size());
      children[value] = load_child();
    }
    return (kind - 1) * 8;
  }

  Node load_inner_node() {
    const uint64_t kind = stored_.varint();
    if (kind == 0) return only_child(load_leaf());
    std::array<uint32_t, 256> row{};
    const unsigned shift = load_children(kind, row, [&] { return load_leaf(); });
    tree_.leaves_.insert(tree_.leaves_.end(), row.begin(), row.end());
    return {static_cast<uint32_t>(tree_.leaves_.size() - row.size()), shift};
  }

  uint32_t load_leaf() {
    const uint64_t count = stored_.varint();
    const size_t first = tree_.entries_.size();
    require(count <= kMostLeafEntries && first + count < kMostEntries);
    for (uint64_t i = 0, place = 0; i < count; ++i) {
      place += stored_.varint();
      require(place < symbols_.size());
      tree_.entries_.push_back({symbols_[place]});
    }
    tree_.entries_.push_back({kEscape});
    widths_.clear();
    while (widths_.size() <= count) {
      const uint64_t level = stored_.varint();
      require(level <= kMostLevel);
      widths_.push_back(count_of_level(level));
    }
    const uint64_t total = std::accumulate(widths_.begin(), widths_.end(), uint64_t{0});
    const unsigned scale_bits = scale_bits_for(count, total);
    require(tree_.slots_.size() + (1U << scale_bits) <= kMostSlots);
    scale_to_widths(std::span(widths_).first(count), total, scale_bits);
    widths_.back() = (1U << scale_bits) - std::accumulate(widths_.begin(), widths_.end() - 1, 0U);
    return add_slots(first, kScaleBits - scale_bits);
  }

  uint32_t add_slots(size_t entry, unsigned shift) {
    const uint32_t leaf = tree_.slots_.size() << 8 | shift;
    for (uint32_t start = 0; const uint32_t width : widths_) {
      Entry& one = tree_.entries_[entry];
      one.slots = {static_cast<uint16_t>(start << shift), static_cast<uint16_t>(width << shift)};
      tree_.slots_.insert(tree_.slots_.end(), width, entry++);
      start += width;
    }
    return leaf;
  }

  ByteReader& stored_;
  ContextTree& tree_;
  std::vector<uint32_t> symbols_;  // with their marks
  std::vector<uint32_t> widths_;
};

ContextTree::ContextTree(ByteReader& stored, const std::function<uint8_t(uint32_t)>& mark_of) {
  Loader(stored, *this).load(mark_of);
}

}  // namespace prefixsort::text
