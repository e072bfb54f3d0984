// Grows a context tree greedily, largest node first. A table's cost is estimated by leaving each
// observation out in turn, so a split that only fits noise shows no gain.

#include <array>
#include <cmath>
#include <deque>
#include <numeric>
#include <queue>
#include <utility>

#include "text/context_tree.h"

namespace prefixsort::text {
namespace {

using Observations = std::span<Observation>;
constexpr size_t kFeatures = sizeof(Features);

// What an entry and a leaf must save, in bits of the sample, to be worth their memory.
constexpr float kEntryBits = 1;
constexpr float kLeafBits = 25;
constexpr size_t kMostLeafEntries = 2000;
// Finer tables save nothing, and crowd the cache.
constexpr unsigned kUsualScaleBits = 11;

float log2_of(uint32_t count) {
  static const auto small = [] {
    std::array<float, 1024> table{};
    for (size_t i = 1; i < table.size(); ++i) table[i] = std::log2(static_cast<float>(i));
    return table;
  }();
  return count < small.size() ? small[count] : std::log2(static_cast<float>(count));
}

uint8_t value_of(const Observation& observation, size_t feature) {
  return observation.features >> (8 * feature);
}

// Calls `visit` with each stretch of one symbol. Observations are kept in order of symbol throughout.
template <typename Visit>
void for_each_symbol(Observations all, Visit visit) {
  for (size_t first = 0, end = 0; first < all.size(); first = end) {
    while (end < all.size() && all[end].symbol == all[first].symbol) ++end;
    visit(all.subspan(first, end - first));
  }
}

// A stable counting sort. Returns where each key's observations end.
template <size_t kKeys, typename Key>
std::array<uint32_t, kKeys> sort_by(Observations all, std::vector<Observation>& spare, Key key) {
  std::array<uint32_t, kKeys> places{};
  for (const Observation& observation : all) ++places[key(observation)];
  std::exclusive_scan(places.begin(), places.end(), places.begin(), 0U);
  for (const Observation& observation : all) spare[places[key(observation)]++] = observation;
  std::copy_n(spare.begin(), all.size(), all.begin());
  return places;
}

// The running cost of coding some observations with a table of their own.
struct Estimate {
  uint32_t total = 0;
  uint32_t singles = 0;
  float partial_bits = 0;

  void add(uint32_t count, float escaped_bits) {
    total += count;
    singles += count == 1 ? 1 : 0;
    partial_bits += count == 1 ? escaped_bits : kEntryBits - static_cast<float>(count) * log2_of(count - 1);
  }
  float bits() const {
    return partial_bits + static_cast<float>(total) * log2_of(total) -
           static_cast<float>(singles) * log2_of(singles);
  }
};

struct Table {
  unsigned scale_bits = ContextTree::kLeastScaleBits;
  std::vector<uint32_t> symbols;
  std::vector<uint32_t> widths;
};

Table make_table(Observations all) {
  Table table;
  size_t kept = 0;
  for (size_t least = 2; least == 2 || table.symbols.size() > kMostLeafEntries; least += 1 + least / 2) {
    table = {};
    kept = 0;
    for_each_symbol(all, [&](Observations same) {
      if (same.size() < least) return;
      table.symbols.push_back(same[0].symbol);
      table.widths.push_back(same.size());
      kept += same.size();
    });
  }
  if (kept == 0) return table;
  const auto entry_bits = static_cast<unsigned>(std::bit_width(table.symbols.size()));
  const auto count_bits = static_cast<unsigned>(std::bit_width(all.size()));
  table.scale_bits =
      std::clamp(std::max(entry_bits + 1, std::min({count_bits - 1, entry_bits + 7, kUsualScaleBits})),
                 ContextTree::kLeastScaleBits, ContextTree::kMostScaleBits);
  scale_to_widths(table.widths, all.size(), table.scale_bits);
  return table;
}

struct Node {
  Observations observations;
  unsigned depth = 0;
  Table table;
  size_t feature = 0;
  Node* others = nullptr;  // set once the node is split
  std::vector<std::pair<uint8_t, Node*>> children;
};

// The values of one feature that deserve a table of their own.
struct Split {
  size_t feature = 0;
  float saved_bits = 0;
  std::array<bool, 256> own{};
};

void write_table(const Table& table, std::string& out) {
  append_varint(out, table.scale_bits);
  append_varint(out, table.symbols.size());
  uint32_t last = 0;
  for (const uint32_t symbol : table.symbols) append_varint(out, symbol - std::exchange(last, symbol));
  for (const uint32_t width : table.widths) append_varint(out, width);
}

void write_node(const Node& node, std::string& out) {
  append_varint(out, node.others == nullptr ? 0 : 1 + node.feature);
  if (node.others == nullptr) return write_table(node.table, out);
  append_varint(out, node.children.size());
  write_node(*node.others, out);
  for (const auto& [value, child] : node.children) {
    append_varint(out, value);
    write_node(*child, out);
  }
}

class Trainer {
 public:
  explicit Trainer(Observations all) : spare_(all.size()), escaped_bits_(1U << kSymbolBits) {
    sort_by<512>(all, spare_, [](const Observation& one) { return one.symbol % 512; });
    sort_by<512>(all, spare_, [](const Observation& one) { return one.symbol / 512; });
    for_each_symbol(all, [&](Observations same) {
      const bool common = same.size() > 2;
      escaped_bits_[same[0].symbol] = common ? log2_of(all.size()) - log2_of(same.size()) : kSymbolBits + 4;
    });
    count(add_node(all, 0)->table, 2);  // the root's table also serves as that of the common symbols
    consider(0);
    for (size_t splits = 0; !waiting_.empty() && splits < ContextTree::kMostSplits;) {
      Node& node = nodes_[waiting_.top().second];
      waiting_.pop();
      splits += try_split(node) ? 1 : 0;
    }
  }

  void write(std::string& out) const {
    write_table(nodes_[0].table, out);
    write_node(nodes_[0], out);
  }

 private:
  Node* add_node(Observations observations, unsigned depth) {
    return &nodes_.emplace_back(observations, depth, make_table(observations));
  }

  void count(const Table& table, int64_t times) {
    slots_ += times * (int64_t{1} << table.scale_bits);
    entries_ += times * (std::ssize(table.symbols) + 1);
  }

  Split best_split(Observations all) const {
    std::array<std::array<Estimate, 256>, kFeatures> alone{};
    std::array<std::array<float, 256>, kFeatures> together_bits{};
    std::array<std::array<uint32_t, 256>, kFeatures> counts{};
    uint32_t singles = 0;
    for_each_symbol(all, [&](Observations same) { singles += same.size() == 1 ? 1 : 0; });
    for_each_symbol(all, [&](Observations same) {
      const float escaped_bits = escaped_bits_[same[0].symbol];
      const float bits = log2_of(all.size()) -
                         (same.size() == 1 ? log2_of(singles) - escaped_bits : log2_of(same.size() - 1));
      for (const Observation& one : same)
        for (size_t feature = 0; feature < kFeatures; ++feature) ++counts[feature][value_of(one, feature)];
      for (size_t feature = 0; feature < kFeatures; ++feature) {
        const auto settle = [&](uint8_t value) {
          const uint32_t count = std::exchange(counts[feature][value], 0);
          if (count == 0) return;
          alone[feature][value].add(count, escaped_bits);
          together_bits[feature][value] += static_cast<float>(count) * bits;
        };
        if (same.size() < 256) {
          for (const Observation& one : same) settle(value_of(one, feature));
        } else {
          for (unsigned value = 0; value < 256; ++value) settle(value);
        }
      }
    });
    Split best{.saved_bits = kLeafBits};
    for (size_t feature = 0; feature < kFeatures; ++feature) {
      Split split{feature};
      for (size_t value = 0; value < 256; ++value) {
        const float saved_bits = together_bits[feature][value] - alone[feature][value].bits() - kLeafBits;
        split.own[value] = saved_bits > 0;
        split.saved_bits += std::max(0.0F, saved_bits);
      }
      if (split.saved_bits > best.saved_bits) best = split;
    }
    return best;
  }

  bool try_split(Node& node) {
    const Split split = best_split(node.observations);
    if (std::ranges::count(split.own, true) == 0) return false;
    const auto ends = sort_by<257>(node.observations, spare_, [&](const Observation& one) {
      const uint8_t value = value_of(one, split.feature);
      return split.own[value] ? value + 1 : 0;
    });
    const size_t first_child = nodes_.size();
    node.feature = split.feature;
    node.others = add_node(node.observations.first(ends[0]), node.depth + 1);
    for (size_t value = 0; value < 256; ++value) {
      const Observations part = node.observations.subspan(ends[value], ends[value + 1] - ends[value]);
      if (split.own[value]) node.children.emplace_back(value, add_node(part, node.depth + 1));
    }
    const auto before = std::pair(slots_, entries_);
    count(node.table, -1);
    for (size_t i = first_child; i < nodes_.size(); ++i) count(nodes_[i].table, 1);
    if (slots_ > int64_t{ContextTree::kMostSlots} || entries_ >= int64_t{ContextTree::kMostEntries}) {
      std::tie(slots_, entries_) = before;
      node.others = nullptr;
      return false;
    }
    for (size_t i = first_child; i < nodes_.size(); ++i) consider(i);
    return true;
  }

  void consider(size_t number) {
    const Node& node = nodes_[number];
    if (node.depth < ContextTree::kDepth && node.observations.size() >= 64 && node.table.symbols.size() > 1)
      waiting_.emplace(node.observations.size(), number);
  }

  std::vector<Observation> spare_;
  std::vector<float> escaped_bits_;
  std::deque<Node> nodes_;
  std::priority_queue<std::pair<size_t, size_t>> waiting_;  // size and number of nodes not yet looked at
  int64_t slots_ = 0;
  int64_t entries_ = 0;
};

}  // namespace

void train_context_tree(std::vector<Observation> observations, std::string& out) {
  Trainer(observations).write(out);
}

}  // namespace prefixsort::text
