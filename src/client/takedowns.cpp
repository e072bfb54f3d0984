#include "client/takedowns.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/clock.h"
#include "cdx/surt.h"
#include "client/reading/table_set.h"
#include "client/removal_lists.h"
#include "input/decoding/foreign_formats.h"
#include "protocol/ids.h"
#include "protocol/names.h"

namespace prefixsort {
namespace {

// The leader does nothing else while it stores one, on all keepers and in etcd.
constexpr size_t kPieceBytes = size_t{128} << 10;

pb::TakedownList ask(ClusterClient& client, const std::string& table, const Permitted& permitted,
                     pb::TakedownRequest takedown) {
  check_name("table", table);
  takedown.set_table(table);
  takedown.mutable_permitted()->Assign(permitted.begin(), permitted.end());
  pb::Request request;
  *request.mutable_takedown() = std::move(takedown);
  return client.ask<pb::TakedownList>(request);
}

void send_pieces(ClusterClient& client, const std::string& table, const Permitted& permitted,
                 pb::Takedown& takedown, uint64_t job = 0) {
  const std::string bytes = takedown.hidden().SerializeAsString();
  const uint64_t listed_bytes = HiddenKeys(takedown.hidden()).listed_bytes();
  takedown.clear_hidden();
  for (size_t at = 0; at < bytes.size(); at += kPieceBytes) {
    pb::TakedownRequest request;
    request.mutable_piece()->set_request(takedown.request());
    request.mutable_piece()->set_number(takedown.pieces());
    request.mutable_piece()->set_bytes(bytes.substr(at, kPieceBytes));
    request.mutable_piece()->set_job(job);
    if (at == 0) {
      request.mutable_piece()->set_whole_bytes(bytes.size());
      request.mutable_piece()->set_listed_bytes(listed_bytes);
    }
    ask(client, table, permitted, std::move(request));
    takedown.set_pieces(takedown.pieces() + 1);
  }
}

pb::Takedown find(const pb::TakedownList& list, uint64_t value, uint64_t (pb::Takedown::*field)() const) {
  const auto found = std::ranges::find(list.takedowns(), value, field);
  invariant(found != list.takedowns().end(), "the leader lists what it has changed");
  return *found;
}

pb::Takedown add(ClusterClient& client, const std::string& table, pb::Takedown added,
                 const Permitted& permitted = {}) {
  pb::TakedownRequest request;
  pb::Takedown& takedown = *request.mutable_add() = std::move(added);
  takedown.set_request(random_id());
  if (takedown.hidden().ByteSizeLong() > kPieceBytes) send_pieces(client, table, permitted, takedown);
  return find(ask(client, table, permitted, request), takedown.request(), &pb::Takedown::request);
}

// Leaves out the keys and prefixes that `others` or earlier ones list, and the takedowns that have no further
// ones. Short takedowns stay whole, so that they outlast a lift of the others.
pb::TakedownList without_listed(const pb::TakedownList& list, const pb::TakedownList& others) {
  constexpr uint64_t kShortBytes = 4 << 10;
  using Part = KeyList HiddenKeys::*;
  const auto gather = [](const pb::Takedown& takedown, Part part, const std::set<std::string>& left_out) {
    std::set<std::string> keys;
    const HiddenKeys hidden(takedown.hidden());
    for (KeyList::Cursor cursor(hidden.*part); cursor.next();)
      if (std::string key(cursor.entry().key); !left_out.contains(key)) keys.insert(std::move(key));
    return keys;
  };
  std::set<std::string> their_keys;
  std::set<std::string> their_prefixes;
  std::set<std::string> their_urls;
  for (const pb::Takedown& other : others.takedowns()) {
    their_keys.merge(gather(other, &HiddenKeys::keys, {}));
    their_prefixes.merge(gather(other, &HiddenKeys::prefixes, {}));
    their_urls.merge(gather(other, &HiddenKeys::urls, {}));
  }
  pb::TakedownList rest;
  for (const pb::Takedown& takedown : list.takedowns()) {
    if (HiddenKeys(takedown.hidden()).listed_bytes() <= kShortBytes) {
      *rest.add_takedowns() = takedown;
      continue;
    }
    const auto keys = gather(takedown, &HiddenKeys::keys, their_keys);
    const auto prefixes = gather(takedown, &HiddenKeys::prefixes, their_prefixes);
    const auto urls = gather(takedown, &HiddenKeys::urls, their_urls);
    if (keys.empty() && prefixes.empty() && urls.empty()) continue;
    pb::Takedown& shorter = *rest.add_takedowns() = takedown;
    shorter.set_key_count(keys.size());
    *shorter.mutable_hidden() = HiddenKeys::to_message(keys, prefixes, urls);
    their_urls.insert(urls.begin(), urls.end());
    their_keys.insert(keys.begin(), keys.end());
    their_prefixes.insert(prefixes.begin(), prefixes.end());
  }
  return rest;
}

}  // namespace

NewTakedown::NewTakedown(ClusterClient& client, std::string table, Permitted permitted)
    : client_(client), table_(std::move(table)), permitted_(std::move(permitted)) {
  check_name("table", table_);
}

void NewTakedown::insert(std::string_view key, std::set<std::string>& into) {
  if (into.emplace(key).second)
    check_hidden_bytes(bytes_ += key.size() + HiddenKeys::kBytesPerKey, node_memory_bytes_);
}

void NewTakedown::add_prefix(const std::string& prefix) {
  check_prefix(prefix);
  insert(prefix, prefixes_);
}

void NewTakedown::add_urls(std::string_view pattern) {
  for (const std::string& prefix : prefixes_of_urls(pattern)) {
    add_prefix(prefix);
    urls_.insert(prefix);
  }
}

void NewTakedown::add_key(std::string_view key) {
  if (key.find('\n') != std::string_view::npos) fail(Fault::kUsage, "a key cannot hold an LF");
  insert(key, keys_);
}

void NewTakedown::add_list(InputPiece list) {
  constexpr size_t kMostLookUps = 100;
  const std::string name = list.file.path().string();
  std::vector<std::string> keys_with_cr;
  std::vector<std::string> keys_with_mark;
  read_list(std::move(list), {}, [&](std::string_view lines) {
    for (size_t end = 0; !lines.empty(); lines.remove_prefix(end + 1)) {
      const std::string_view key = lines.substr(0, end = lines.find('\n'));
      add_key(key);
      if (key.find('\r') != std::string_view::npos && keys_with_cr.size() < kMostLookUps)
        keys_with_cr.emplace_back(key);
      if (key.starts_with(kByteOrderMark) && keys_with_mark.size() < kMostLookUps)
        keys_with_mark.emplace_back(key);
    }
  });
  if (!keys_with_cr.empty()) check_line_ends(name, keys_with_cr);
  if (!keys_with_mark.empty() &&
      std::ranges::none_of(keys_with_mark, std::bind_front(&NewTakedown::is_stored, this)))
    fail(Fault::kBadInput,
         "a line of {} starts with a byte order mark, as when lists are joined, but table {} has no such "
         "key, so nothing was added. Save each list without the mark",
         name, table_);
}

bool NewTakedown::is_stored(const std::string& key) {
  const KeyBounds bounds{key, key + '\0'};
  const TableSet tables(client_, table_, {bounds});
  return std::ranges::any_of(tables.members(), [&](TableSet::Member* one) {
    return TableCursor(one->table, {.slices = one->table.everything(), .bounds = bounds, .as_stored = true})
        .next();
  });
}

uint64_t NewTakedown::count_under_prefixes(const std::function<void(const std::string&)>& permit) {
  constexpr int64_t kPatienceMs = 3'000;
  const auto check = [end_ms = steady_ms() + kPatienceMs](ReadStep step) {
    if (step != ReadStep::kGoOn) fail(Fault::kUnreachable, "some of them are being repaired");
    if (steady_ms() > end_ms) fail(Fault::kUnreachable, "that takes too long");
  };
  uint64_t keys = 0;
  for (const std::string* outer = nullptr; const std::string& prefix : prefixes_) {
    if (outer != nullptr && prefix.starts_with(*outer)) continue;
    outer = &prefix;
    KeyBounds bounds;
    bounds.keep_prefix(prefix);
    const TableSet tables(client_, table_, {.bounds = bounds, .watcher = check, .permit = permit});
    for (TableSet::Member* one : tables.members())
      keys += one->seeker.trim(one->table.everything(), bounds).keys;
  }
  const HiddenKeys hidden(HiddenKeys::to_message({}, prefixes_, urls_));
  std::set<std::string> starts;
  for (KeyList::Cursor url(hidden.urls); url.next();)
    for (std::string& start : likely_starts(url.entry().key)) starts.insert(std::move(start));
  for (const std::string* outer = nullptr; const std::string& start : starts) {
    if (outer != nullptr && start.starts_with(*outer)) continue;
    outer = &start;
    KeyBounds bounds;
    bounds.keep_prefix(start);
    const TableSet tables(client_, table_, {.bounds = bounds, .watcher = check, .permit = permit});
    for (TableSet::Member* one : tables.members()) {
      KeyMatcher counted(KeyList::Cursor(hidden.keys), KeyList::Cursor(hidden.prefixes));
      UrlMatcher urls(hidden.urls, start);
      for (TableCursor line(one->table,
                            {.slices = one->table.everything(), .bounds = bounds, .as_stored = true});
           line.next();) {
        check(ReadStep::kGoOn);
        if (!counted.matches(line.entry().key) && urls.matches(line.entry().key)) keys += line.entry().count;
      }
    }
  }
  return keys;
}

NewTakedown::Sample NewTakedown::sample() {
  constexpr size_t kMostKeys = 20;
  const size_t step = (keys_.size() + kMostKeys - 1) / kMostKeys;
  Sample sample;
  for (size_t at = 0; const std::string& key : keys_) {
    if (at++ % step != 0) continue;
    ++sample.keys;
    sample.absent += is_stored(key) ? 0 : 1;
  }
  return sample;
}

// CRs are taken to be meant if the table has one of these keys.
void NewTakedown::check_line_ends(const std::string& list, const std::vector<std::string>& keys_with_cr) {
  if (std::ranges::any_of(keys_with_cr, std::bind_front(&NewTakedown::is_stored, this))) return;
  fail(Fault::kBadInput,
       "{} has CRLF or CR line ends, but table {} has none of its keys with their CR, so nothing was added. "
       "Convert it to LF line ends, as dos2unix does",
       list, table_);
}

pb::Takedown NewTakedown::commit(const std::string& reason) {
  constexpr size_t kMostReasonCharacters = 1000;
  if (keys_.empty() && prefixes_.empty()) fail(Fault::kUsage, "a takedown needs a prefix or a key, or a URL");
  const auto continues_character = [](char byte) { return (static_cast<uint8_t>(byte) & 0xc0) == 0x80; };
  if (reason.size() > 4 * kMostReasonCharacters ||
      reason.size() - std::ranges::count_if(reason, continues_character) > kMostReasonCharacters)
    fail(Fault::kUsage, "the reason is longer than {} characters; shorten it", kMostReasonCharacters);
  pb::Takedown takedown;
  takedown.set_reason(reason);
  takedown.set_key_count(keys_.size());
  takedown.set_lists_all_urls(true);
  *takedown.mutable_hidden() = HiddenKeys::to_message(keys_, prefixes_, urls_);
  return add(client_, table_, std::move(takedown), permitted_);
}

pb::TakedownList list_takedowns(ClusterClient& client, const std::string& table, const Permitted& permitted) {
  return ask(client, table, permitted, {});
}

pb::Takedown lift_takedown(ClusterClient& client, const std::string& table, uint64_t id,
                           const Permitted& permitted) {
  pb::TakedownRequest request;
  request.set_lift(id);
  return find(ask(client, table, permitted, request), id, &pb::Takedown::id);
}

pb::TakedownList fetch_takedowns_in_force(ClusterClient& client, const std::string& table) try {
  pb::TakedownList in_force;
  for (const pb::TakedownList all = list_takedowns(client, table);
       const pb::Takedown& listed : all.takedowns()) {
    if (listed.lifted_unix_ms() != 0) continue;
    pb::Takedown& takedown = *in_force.add_takedowns() = listed;
    takedown.clear_pieces();
    pb::Hiding hiding;
    hiding.mutable_list()->set_table(table);
    *hiding.mutable_list()->mutable_takedowns() = to_id_set({listed.id()});
    hiding.mutable_list()->set_takedowns_hash(hash_with(listed, 0));
    *takedown.mutable_hidden() =
        fetch_hidden(hiding, [&](const pb::Request& request) { return client.ask<pb::HiddenPage>(request); });
  }
  return in_force;
} catch (const Error& error) {
  if (error.fault() != Fault::kConflict) throw;
  return fetch_takedowns_in_force(client, table);  // one has just been lifted
}

pb::RestoredTakedowns stage_missing_takedowns(ClusterClient& client, const std::string& table,
                                              const pb::TakedownList& list, uint64_t job) {
  pb::TakedownList staged;
  if (list.takedowns().empty()) return {};
  const pb::TakedownList own = fetch_takedowns_in_force(client, table);
  // Two that are alike must both be lifted.
  std::multimap<std::string, uint64_t> held;
  Ids relied_on;
  uint64_t listed_bytes = 0;
  std::set<uint64_t> counted;  // the leader counts alike lists once
  const auto count = [&](const pb::HiddenKeys& hidden) {
    if (counted.insert(checksum(hidden.SerializeAsString())).second)
      listed_bytes += HiddenKeys(hidden).listed_bytes();
  };
  for (const pb::Takedown& takedown : own.takedowns()) {
    held.emplace(takedown.hidden().SerializeAsString(), takedown.id());
    count(takedown.hidden());
  }
  for (const pb::Takedown& takedown : list.takedowns()) {
    if (const auto same = held.extract(takedown.hidden().SerializeAsString())) {
      relied_on.push_back(same.mapped());
      continue;
    }
    *staged.add_takedowns() = takedown;
    count(takedown.hidden());
  }
  if (kMemoryPerHiddenByte * listed_bytes > client.cluster().memory_bytes) {
    staged = without_listed(staged, own);
    for (const auto& [hidden, id] : held) relied_on.push_back(id);
  }
  std::ranges::sort(relied_on);
  pb::RestoredTakedowns restored;
  if (!relied_on.empty()) *restored.mutable_held() = to_id_set(relied_on);
  restored.set_first_request(random_id());
  for (pb::Takedown& takedown : *staged.mutable_takedowns()) {
    takedown.set_request(restored.first_request() + restored.count());
    takedown.set_staged_for(job);
    if (takedown.hidden().ByteSizeLong() > kPieceBytes) send_pieces(client, table, {}, takedown, job);
    pb::TakedownRequest request;
    *request.mutable_add() = std::move(takedown);
    ask(client, table, {}, std::move(request));
    restored.set_count(restored.count() + 1);
  }
  return restored;
}

Json takedown_json(const pb::Takedown& takedown) {
  const HiddenKeys hidden(takedown.hidden());
  Json prefixes = Json::array();
  for (KeyList::Cursor cursor(hidden.prefixes); cursor.next();) prefixes.push_back(cursor.entry().key);
  const bool lifted = takedown.lifted_unix_ms() != 0;
  return {{"id", std::to_string(takedown.id())},
          {"state", lifted ? "lifted" : "active"},
          {"added_unix_ms", takedown.added_unix_ms()},
          {"lifted_unix_ms", lifted ? Json(takedown.lifted_unix_ms()) : Json()},
          {"added_by", takedown.added_by().empty() ? Json() : Json(takedown.added_by())},
          {"lifted_by", takedown.lifted_by().empty() ? Json() : Json(takedown.lifted_by())},
          {"prefixes", std::move(prefixes)},
          {"forgotten_prefixes", takedown.forgotten_prefixes()},
          {"keys", takedown.key_count()},
          {"reason", takedown.reason()},
          {"view", takedown.reaches().empty() ? Json() : Json(takedown.table())}};
}

Json takedowns_json(const pb::TakedownList& list) {
  Json takedowns = Json::array();
  for (const pb::Takedown& takedown : list.takedowns()) takedowns.push_back(takedown_json(takedown));
  return {{"takedowns", std::move(takedowns)}};
}

}  // namespace prefixsort
