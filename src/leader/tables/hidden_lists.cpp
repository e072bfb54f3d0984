#include "leader/tables/hidden_lists.h"

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "delta/hidden_urls.h"
#include "leader/tables/takedowns.h"

namespace prefixsort {
namespace {

constexpr size_t kFewKeys = 256;
// A thousand nodes may each have one under way.
constexpr size_t kPageBytes = 64 << 10;
constexpr int64_t kIdleMs = 2'000;
constexpr int64_t kTurnMs = 10'000;

std::pair<size_t, size_t> span_within(const KeyList& list, const Bounds& bounds) {
  const size_t begin = list.count_while([&](std::string_view key) { return key < bounds.from; });
  return {begin, std::max(begin, list.count_while(
                                     [&](std::string_view key) { return !bounds.to || key < *bounds.to; }))};
}

}  // namespace

uint64_t hash_of_takedowns(const Records& records, const std::string& table, const Ids& takedowns) {
  uint64_t hash = 0;
  for (const auto* takedown : find_takedowns(records, table, takedowns))
    hash = hash_with(takedown->record, hash);
  return hash;
}

pb::HiddenKeys HiddenLists::collect(const std::string& table, const Ids& takedowns,
                                    const Bounds& bounds) const {
  std::set<std::string> keys;
  std::set<std::string> prefixes;
  std::set<std::string> urls;
  for (const auto* takedown : find_takedowns(records_, table, takedowns)) {
    const HiddenKeys& hidden = takedown->hidden;
    for (auto [at, end] = span_within(hidden.keys, bounds); at < end; ++at) keys.insert(hidden.keys.key(at));
    for (auto [at, end] = urls_within(hidden.urls, bounds.from, bounds.to); at < end; ++at)
      urls.insert(hidden.urls.key(at));
    for (KeyList::Cursor cursor(hidden.prefixes); cursor.next();) {
      const std::string_view prefix = cursor.entry().key;
      if (bounds.to && prefix >= *bounds.to) break;
      if (prefix >= bounds.from || bounds.from.starts_with(prefix)) prefixes.emplace(prefix);
    }
  }
  return HiddenKeys::to_message(keys, prefixes, urls);
}

pb::Hiding HiddenLists::offer(const std::string& table, const Ids& takedowns, const Bounds& bounds,
                              const Bounds& shared_bounds) const {
  size_t count = 0;
  size_t most_bytes = 0;
  for (const auto* takedown : find_takedowns(records_, table, takedowns)) {
    const HiddenKeys& hidden = takedown->hidden;
    for (const KeyList* list : {&hidden.keys, &hidden.prefixes, &hidden.urls}) {
      const auto [begin, end] =
          list == &hidden.urls ? urls_within(*list, bounds.from, bounds.to) : span_within(*list, bounds);
      count += end - begin;
      most_bytes += (end - begin) * list->longest_key_bytes();
    }
  }
  pb::Hiding hiding;
  if (count <= kFewKeys && most_bytes <= 4 * kPageBytes) {
    *hiding.mutable_keys() = collect(table, takedowns, bounds);
    return hiding;
  }
  pb::HiddenList& list = *hiding.mutable_list();
  list.set_table(table);
  *list.mutable_takedowns() = to_id_set(takedowns);
  list.set_takedowns_hash(hash_of_takedowns(records_, table, takedowns));
  *list.mutable_bounds() = shared_bounds.to_message();
  return hiding;
}

// Readers take turns, so if a list in use gave way, each page would need its list packed anew.
bool HiddenLists::make_room(int64_t now_ms) {
  uint64_t bytes = 0;
  for (const Packed& one : packed_) bytes += one.name.size() + one.bytes.size();
  packed_.remove_if([&](const Packed& one) {
    const bool goes =
        bytes > most_bytes_ && (now_ms - one.read_ms > kIdleMs || now_ms - one.packed_ms > kTurnMs);
    if (goes) bytes -= one.name.size() + one.bytes.size();
    return goes;
  });
  return bytes <= most_bytes_;
}

void HiddenLists::check_keys_are_kept(const pb::HiddenList& list) const {
  for (const auto* takedown : find_takedowns(records_, list.table(), to_ids(list.takedowns()))) {
    const pb::Takedown& record = takedown->record;
    if (!has_its_lists(*takedown))
      fail(Fault::kConflict, "takedown {} of table {} has been lifted", record.id(), record.table());
  }
  if (hash_of_takedowns(records_, list.table(), to_ids(list.takedowns())) != list.takedowns_hash())
    fail(Fault::kConflict, "the takedowns of table {} have changed, as by a restore", list.table());
}

pb::HiddenPage HiddenLists::read(const pb::ReadHidden& request, int64_t now_ms) {
  const pb::HiddenList& list = request.list();
  const std::string name = list.SerializeAsString();
  auto found = std::ranges::find(packed_, name, &Packed::name);
  if (found == packed_.end()) {
    check_keys_are_kept(list);
    if (!make_room(now_ms)) return {};
    std::string whole = collect(list.table(), to_ids(list.takedowns()), Bounds::of_message(list.bounds()))
                            .SerializeAsString();
    const uint64_t sum = checksum(whole) | 1;
    found = packed_.insert(packed_.end(), {name, std::move(whole), sum, now_ms});
  }
  found->read_ms = now_ms;
  pb::HiddenPage page;
  page.set_bytes(found->bytes.substr(std::min<uint64_t>(request.offset(), found->bytes.size()), kPageBytes));
  page.set_whole_bytes(found->bytes.size());
  page.set_checksum(found->checksum);
  return page;
}

}  // namespace prefixsort
