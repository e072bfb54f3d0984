#include "leader/tables/lost_takedowns.h"

#include "base/log.h"
#include "leader/records.h"

namespace prefixsort {
namespace {

// Lets Records read and write a plain map.
class HeldRecords final : public Catalog::Term {
 public:
  explicit HeldRecords(Catalog::Records& records) : records_(records) {}

  uint64_t epoch() const override { return 0; }
  Catalog::Records take_records() override { return std::exchange(records_, {}); }
  bool holds() const override { return true; }
  bool falters() const override { return false; }
  uint64_t write(const Catalog::Records& changes, Charge /*charge*/) override {
    records_.insert(changes.begin(), changes.end());
    return 0;
  }

 private:
  Catalog::Records& records_;
};

}  // namespace

bool is_takedown_record(std::string_view key) {
  return key.starts_with("takedown/") || key.starts_with("piece/") || key.starts_with("restored/");
}

Catalog::Records revive_takedowns(Catalog::Records now, Catalog::Records later) {
  std::mutex mutex;
  const std::scoped_lock lock(mutex);
  std::set<uint64_t> known;
  std::map<std::string, uint64_t> last_ids;
  {
    const Records records(std::make_unique<HeldRecords>(now), mutex);
    for (const auto& [request, held] : records.takedowns_by_request()) known.insert(request);
    for (const auto& [table, takedowns] : records.takedowns_by_table())
      if (!takedowns.empty()) last_ids[table] = takedowns.rbegin()->first;
  }
  Records lost(std::make_unique<HeldRecords>(later), mutex);
  std::map<uint64_t, std::map<std::string, uint64_t>> ids;  // by request
  for (const auto& [table, takedowns] : lost.takedowns_by_table()) {
    // Each keeps its id, unless the backup is of another history, which has given that out.
    for (const auto& [id, held] : takedowns)
      if (held->record.lifted_unix_ms() == 0 && !known.contains(held->record.request()))
        ids[held->record.request()][table] = last_ids[table] = std::max(id, last_ids[table] + 1);
  }
  for (auto& [request, own] : ids) {
    auto takedown = lost.get<pb::Takedown>("takedown", request).value_or(pb::Takedown());
    takedown.clear_staged_for();
    takedown.set_id(own[takedown.table()]);
    for (pb::Takedown::Reach& reach : *takedown.mutable_reaches()) reach.set_id(own[reach.table()]);
    Records::Change change;
    const std::string kind = Records::piece_kind(request);
    for (uint64_t number = 0; number < takedown.pieces(); ++number)
      change.put(kind, number, lost.get<pb::TakedownPiece>(kind, number).value_or(pb::TakedownPiece()));
    lost.write(change.put("takedown", request, takedown), {});
  }
  if (!ids.empty())
    log("takedowns_revived", "{} that are later than the nodes' folders are in force again", ids.size());
  return later;
}

}  // namespace prefixsort
