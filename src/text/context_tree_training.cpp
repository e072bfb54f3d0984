// Grows a context tree greedily, largest node first. A table's cost is estimated by leaving each
// observation out in turn, so a split that only fits noise shows no gain.

#include "text/context_tree_training.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>

#include "text/symbol_list.h"

namespace prefixsort::text {
namespace {

// A symbol's place in the list << 48 | its features. They are kept in order of symbol throughout.
using Sightings = std::span<uint64_t>;

size_t place_of(uint64_t sighting) { return sighting >> (8 * kFeatures); }
uint8_t value_of(uint64_t sighting, size_t feature) { return sighting >> (8 * feature); }

float log2_of(uint32_t count) {
  static const auto small = [] {
    std::array<float, 1024> table{};
    for (size_t i = 1; i < table.size(); ++i) table[i] = std::log2(static_cast<float>(i));
    return table;
  }();
  return count < small.size() ? small[count] : std::log2(static_cast<float>(count));
}

// Calls `visit` with each stretch of one symbol.
void for_each_symbol(Sightings all, auto visit) {
  for (size_t first = 0, end = 0; first < all.size(); first = end) {
    while (end < all.size() && place_of(all[end]) == place_of(all[first])) ++end;
    visit(all.subspan(first, end - first));
  }
}

// The running cost of coding some sightings with a table of their own.
struct Estimate {
  float bits() const {
    return partial_bits + static_cast<float>(total) * log2_of(total) -
           static_cast<float>(escapes) * log2_of(escapes);
  }

  uint32_t total = 0;
  uint32_t escapes = 0;
  float partial_bits = 0;
  float parent_bits = 0;  // what they cost in the parent's table
};

struct Table {
  std::string stored;
  int64_t slots = 0;
  int64_t entries = 0;
};

// The values of one feature that deserve a table of their own.
struct Split {
  size_t feature = 0;
  float saved_bits = 0;
  std::array<bool, 256> own{};
};

// What a split makes: the sightings of all other values, then those of each value that has its own.
struct Part {
  uint8_t value = 0;
  Sightings sightings;
  std::string stored;
};

class Trainer {
 public:
  Trainer(const Observations& observations, float price_bits)
      : entry_bits_(1 + 2 * price_bits),
        leaf_bits_(25 + 4 * price_bits),
        least_count_(2 + static_cast<uint32_t>(price_bits / 4)),
        list_(observations.symbols, least_count_, ContextTree::kMostLeafEntries),
        all_(observations.symbols.size()),
        spare_(all_.size()) {
    std::vector<uint32_t> next(list_.counts().size());
    std::exclusive_scan(list_.counts().begin(), list_.counts().end(), next.begin(), 0U);
    for (size_t i = 0; i < all_.size(); ++i) {
      const uint64_t place = list_.place_of(observations.symbols[i]);
      all_[next[place]++] = place << (8 * kFeatures) | observations.features[i];
    }
    for (const uint32_t count : list_.counts())
      escaped_bits_.push_back(log2_of(all_.size()) - log2_of(count));
  }

  void write(std::string& out) {
    list_.store(out);
    const Table common = make_table(all_);
    out += common.stored;
    count(common, 1);
    const Split split = best_split(all_);
    std::vector<Part> parts = divide(all_, split);
    std::vector<Table> tables;
    for (const Part& part : parts) count(tables.emplace_back(make_table(part.sightings)), 1);
    if (!fits()) {
      out += '\0' + common.stored;
      return;
    }
    std::vector<size_t> order(parts.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, std::greater(), [&](size_t i) { return parts[i].sightings.size(); });
    for (const size_t i : order) parts[i].stored = inner_node(parts[i].sightings, tables[i]);
    out += join(split.feature, parts);
  }

 private:
  void count(const Table& table, int64_t times) {
    slots_ += times * table.slots;
    entries_ += times * table.entries;
  }
  bool fits() const {
    return slots_ <= int64_t{ContextTree::kMostSlots} && entries_ < int64_t{ContextTree::kMostEntries};
  }

  bool escapes(size_t place, size_t count) const {
    return count < least_count_ || place == list_.rare_place();
  }

  Table make_table(Sightings all) const {
    std::vector<std::pair<uint32_t, uint32_t>> kept;  // place and count
    for_each_symbol(all, [&](Sightings same) {
      if (!escapes(place_of(same[0]), same.size())) kept.emplace_back(place_of(same[0]), same.size());
    });
    Table table{.entries = std::ssize(kept) + 1};
    append_varint(table.stored, kept.size());
    for (uint32_t last = 0; const auto& entry : kept)
      append_varint(table.stored, entry.first - std::exchange(last, entry.first));
    uint64_t total = 0;
    const auto add_count = [&](uint32_t count) {
      const unsigned level = level_of_count(count);
      append_varint(table.stored, level);
      total += count_of_level(level);
    };
    size_t escaped = all.size();
    for (const auto& entry : kept) {
      add_count(entry.second);
      escaped -= entry.second;
    }
    add_count(std::max<size_t>(escaped, 1));
    table.slots = int64_t{1} << scale_bits_for(kept.size(), total);
    return table;
  }

  Split best_split(Sightings all) const {
    std::array<std::array<Estimate, 256>, kFeatures> alone{};
    std::array<uint32_t, 256> counts{};
    uint32_t all_escapes = 0;
    for_each_symbol(all, [&](Sightings same) {
      all_escapes += escapes(place_of(same[0]), same.size()) ? same.size() : 0;
    });
    for_each_symbol(all, [&](Sightings same) {
      const size_t place = place_of(same[0]);
      const float escaped_bits = escaped_bits_[place];
      const float bits =
          log2_of(all.size()) -
          (escapes(place, same.size()) ? log2_of(all_escapes) - escaped_bits : log2_of(same.size() - 1));
      for (size_t feature = 0; feature < kFeatures; ++feature) {
        std::array<uint8_t, 257> seen;
        size_t distinct = 0;
        for (const uint64_t one : same) {
          seen[distinct] = value_of(one, feature);
          distinct += counts[value_of(one, feature)]++ == 0 ? 1 : 0;
        }
        for (const uint8_t value : std::span(seen).first(distinct)) {
          const uint32_t count = std::exchange(counts[value], 0);
          const auto weight = static_cast<float>(count);
          const bool escaped = escapes(place, count);
          Estimate& estimate = alone[feature][value];
          estimate.total += count;
          estimate.escapes += escaped ? count : 0;
          estimate.partial_bits +=
              escaped ? weight * escaped_bits : entry_bits_ - weight * log2_of(count - 1);
          estimate.parent_bits += weight * bits;
        }
      }
    });
    Split best{.saved_bits = leaf_bits_};
    for (size_t feature = 0; feature < kFeatures; ++feature) {
      Split split{feature};
      for (size_t value = 0; value < 256; ++value) {
        const float saved_bits =
            alone[feature][value].parent_bits - alone[feature][value].bits() - leaf_bits_;
        split.own[value] = saved_bits > 0;
        split.saved_bits += std::max(0.0F, saved_bits);
      }
      if (split.saved_bits > best.saved_bits) best = split;
    }
    return best;
  }

  // A stable counting sort.
  std::vector<Part> divide(Sightings all, const Split& split) {
    std::vector<Part> parts(1);
    std::array<uint16_t, 256> part_of{};
    for (size_t value = 0; value < 256; ++value) {
      if (!split.own[value]) continue;
      part_of[value] = parts.size();
      parts.push_back({static_cast<uint8_t>(value)});
    }
    std::array<uint32_t, 257> next{};
    for (const uint64_t one : all) ++next[part_of[value_of(one, split.feature)]];
    for (uint32_t i = 0, first = 0; i < parts.size(); ++i) {
      parts[i].sightings = all.subspan(first, next[i]);
      first += std::exchange(next[i], first);
    }
    for (const uint64_t one : all) spare_[next[part_of[value_of(one, split.feature)]]++] = one;
    std::copy_n(spare_.begin(), all.size(), all.begin());
    return parts;
  }

  static std::string join(size_t feature, std::span<const Part> parts) {
    std::string out;
    append_varint(out, 1 + feature);
    append_varint(out, parts.size() - 1);
    out += parts[0].stored;
    for (uint8_t last = 0; const Part& part : parts.subspan(1)) {
      append_varint(out, part.value - std::exchange(last, part.value));
      out += part.stored;
    }
    return out;
  }

  std::string inner_node(Sightings all, const Table& whole) {
    if (all.size() < 64 || whole.entries <= 2) return '\0' + whole.stored;
    const Split split = best_split(all);
    if (std::ranges::count(split.own, true) == 0) return '\0' + whole.stored;
    std::vector<Part> parts = divide(all, split);
    const auto before = std::pair(slots_, entries_);
    count(whole, -1);
    for (Part& part : parts) {
      const Table table = make_table(part.sightings);
      count(table, 1);
      part.stored = table.stored;
    }
    if (fits()) return join(split.feature, parts);
    std::tie(slots_, entries_) = before;
    return '\0' + whole.stored;
  }

  // What an entry and a leaf must save, in bits of the sample, to be worth their place.
  float entry_bits_;
  float leaf_bits_;
  uint32_t least_count_;
  SymbolList list_;
  std::vector<uint64_t> all_;
  std::vector<uint64_t> spare_;
  std::vector<float> escaped_bits_;  // by place
  int64_t slots_ = 0;
  int64_t entries_ = 0;
};

}  // namespace

void train_context_tree(const Observations& observations, float price_bits, std::string& out) {
  Trainer(observations, price_bits).write(out);
}

}  // namespace prefixsort::text
