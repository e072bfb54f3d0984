#include "leader/tables/takedown_limit.h"

#include <algorithm>

#include "leader/tables/views.h"

namespace prefixsort {
namespace {

// Weighs the readers of many views, which mostly have the same tables.
class Scales {
 public:
  Scales(const Records& records, ListSizes added) : records_(records), added_(std::move(added)) {}

  uint64_t exactly(const std::vector<std::string>& names) {
    const auto [known, is_new] = bytes_.try_emplace(names);
    if (!is_new) return known->second;
    ListSizes lists = lists_in_force(records_, names);
    lists.insert(added_.begin(), added_.end());
    return known->second = total_bytes(lists);
  }

  // It may be too high while it fits even the smallest node.
  uint64_t of(const pb::View& view) {
    constexpr uint64_t kAlwaysFitsBytes = 512 << 10;
    uint64_t bytes = 0;
    for (const std::string& table : view.tables()) bytes += exactly({table});
    return bytes <= kAlwaysFitsBytes ? bytes : exactly({view.tables().begin(), view.tables().end()});
  }

 private:
  const Records& records_;
  ListSizes added_;
  std::map<std::vector<std::string>, uint64_t> bytes_;
};

bool is_over_limit(const Records& records, const std::vector<std::string>& names,
                   uint64_t node_memory_bytes) {
  const uint64_t most_bytes = most_hidden_bytes(node_memory_bytes);
  Scales scales(records, {});
  return scales.exactly(names) > most_bytes || std::ranges::any_of(records.views(), [&](const auto& entry) {
           const pb::View& view = entry.second;
           return std::ranges::find_first_of(view.tables(), names) != view.tables().end() &&
                  scales.of(view) > most_bytes;
         });
}

}  // namespace

ListSizes lists_in_force(const Records& records, const std::vector<std::string>& names) {
  ListSizes lists;
  for (const std::string& name : names) {
    for (const auto& [id, held] : records.takedowns(name))
      if (held->record.lifted_unix_ms() == 0) lists[held->digest] = held->listed_bytes;
  }
  return lists;
}

uint64_t total_bytes(const ListSizes& lists) {
  uint64_t bytes = 0;
  for (const auto& [digest, listed_bytes] : lists) bytes += listed_bytes;
  return bytes;
}

void check_lists_fit(const Records& records, const std::vector<std::string>& names, const ListSizes& added,
                     uint64_t node_memory_bytes) {
  Scales scales(records, added);
  check_hidden_bytes(scales.exactly(names), node_memory_bytes);
  if (added.empty()) return;
  for (const auto& [name, view] : records.views()) {
    if (std::ranges::find_first_of(view.tables(), names) == view.tables().end()) continue;
    try {
      check_hidden_bytes(scales.of(view), node_memory_bytes);
    } catch (const Error& error) {
      fail(error.fault(), "the tables of view {} count as one, and {}", name, error.what());
    }
  }
}

void check_takedown_fits(const Records& records, const std::string& name, uint64_t digest,
                         uint64_t listed_bytes, uint64_t node_memory_bytes) {
  constexpr uint64_t kShortBytes = 4 << 10;
  const std::vector<std::string> names = name_and_tables(records, name);
  if (listed_bytes <= kShortBytes && is_over_limit(records, names, node_memory_bytes)) {
    for (const auto& [id, held] : records.takedowns(name))
      if (held->record.lifted_unix_ms() == 0 && held->record.table() == name)
        listed_bytes += held->listed_bytes;
    return check_hidden_bytes(listed_bytes, node_memory_bytes);
  }
  check_hidden_bytes(listed_bytes + total_bytes(lists_in_force(records, {name})), node_memory_bytes);
  check_lists_fit(records, names, {{digest, listed_bytes}}, node_memory_bytes);
}

uint64_t least_memory_for_takedowns(const Records& records) {
  Scales scales(records, {});
  uint64_t most_bytes = 0;
  for (const auto& [name, view] : records.views()) most_bytes = std::max(most_bytes, scales.of(view));
  for (const auto& [name, takedowns] : records.takedowns_by_table())
    if (!records.views().contains(name)) most_bytes = std::max(most_bytes, scales.exactly({name}));
  return kMemoryPerHiddenByte * most_bytes;
}

}  // namespace prefixsort
