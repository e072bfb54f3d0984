#include "leader/tables/takedowns.h"

#include <algorithm>
#include <unordered_set>

#include "base/haste.h"
#include "base/log.h"
#include "leader/tables/table_changes.h"
#include "leader/tables/table_rights.h"
#include "leader/tables/takedown_limit.h"
#include "leader/tables/views.h"

namespace prefixsort {
namespace {

// What a lifted takedown keeps of its prefixes, to be listed with.
constexpr uint64_t kMostKeptBytes = 2 << 10;
constexpr int64_t kPiecePatienceMs = 600'000;

constexpr size_t kRecordsPerWrite = 64;

constexpr unsigned kIdBits = 32;

// Takedowns outlast their table, but a name that has never had one, nor is about to, is more likely a slip.
void check_is_known(const Records& records, const std::string& name) {
  if (records.takedowns(name).empty() && !records.views().contains(name) && !has_open_job(records, name))
    records.table(name);
}

uint64_t last_id(const Records& records, const std::string& name) {
  const Records::Takedowns& takedowns = records.takedowns(name);
  return takedowns.empty() ? 0 : takedowns.rbegin()->first;
}

pb::Takedown as_stored(const Records& records, const Records::Takedown& held) {
  auto takedown = records.get<pb::Takedown>("takedown", held.record.request()).value_or(pb::Takedown());
  takedown.set_id(held.record.id());
  takedown.clear_staged_for();
  return takedown;
}

pb::Takedown as_listed(uint64_t id, const Records::Takedown& held) {
  pb::Takedown listed = held.record;
  listed.set_id(id);
  listed.mutable_hidden()->set_prefixes(held.hidden.prefixes.stored());
  return listed;
}

void add_reach(pb::Takedown& takedown, const std::string& table, uint64_t id) {
  pb::Takedown::Reach& reach = *takedown.add_reaches();
  reach.set_table(table);
  reach.set_id(id);
}

Records::Change drop_pieces(const Records& records, uint64_t request) {
  const std::string kind = Records::piece_kind(request);
  Records::Change change;
  for (const uint64_t number : records.jobs_with(kind)) change.drop(kind, number);
  return change;
}

// A restore's takedowns are input that it stores. Others belong to no job.
Charge charge_for(uint64_t restore) { return restore == 0 ? Charge() : Charge{restore, Counter::kLoad}; }

void write(Records& records, const pb::Takedown& takedown, Charge charge = {}) {
  Records::Change change =
      takedown.pieces() == 0 ? drop_pieces(records, takedown.request()) : Records::Change();
  records.write(change.put("takedown", takedown.request(), takedown), charge);
}

// Runs a step of adding a takedown, unless it has been added. A refusal leaves nothing behind.
void step_towards(Records& records, const std::string& table, uint64_t request,
                  const std::function<void()>& step) {
  if (records.has("takedown", request)) return;
  try {
    check_is_known(records, table);
    step();
  } catch (const Error&) {
    if (const Records::Change change = drop_pieces(records, request); records.sound() && !change.empty())
      records.write(change, {});
    throw;
  }
}

// The room that pieces have taken on the disks comes back only when the logs are compacted.
void add_piece(LeaderContext& context, const std::string& table, const pb::TakedownPiece& piece) {
  const std::string kind = Records::piece_kind(piece.request());
  if (context.records.has(kind, piece.number())) return;
  if (piece.number() == 0) {
    context.memory.check(3 * piece.listed_bytes());
    check_hidden_bytes(piece.listed_bytes() + total_bytes(lists_in_force(context.records, {table})),
                       context.host.cluster->memory_bytes);
  }
  context.memory.check(piece.bytes().size());
  context.records.write(Records::Change().put(kind, piece.number(), piece).expect(piece.whole_bytes()),
                        charge_for(piece.job()));
}

void add(LeaderContext& context, const std::string& table, pb::Takedown takedown,
         const std::string& token_name) {
  Records& records = context.records;
  const pb::HiddenKeys hidden = records.hidden_of(takedown);
  const uint64_t bytes = HiddenKeys(hidden).listed_bytes();
  // The leader holds the pieces already.
  context.memory.check((3 * bytes) -
                       (takedown.pieces() == 0 ? 0 : std::min<uint64_t>(bytes, hidden.ByteSizeLong())));
  check_takedown_fits(records, table, Records::digest_of(hidden), bytes, context.host.cluster->memory_bytes);
  takedown.set_id(last_id(records, table) + 1);
  takedown.set_table(table);
  takedown.clear_reaches();
  for (const std::string& reached : name_and_tables(records, table))
    if (reached != table) add_reach(takedown, reached, last_id(records, reached) + 1);
  takedown.set_added_unix_ms(context.host.unix_ms());
  takedown.set_added_by(token_name);
  takedown.clear_lifted_unix_ms();
  write(records, takedown);
}

// Its restore's commit checks that it fits.
void stage(LeaderContext& context, const std::string& table, pb::Takedown takedown) {
  context.memory.check(takedown.ByteSizeLong() +
                       (2 * HiddenKeys(context.records.hidden_of(takedown)).listed_bytes()));
  takedown.clear_id();
  takedown.set_table(table);
  if (!takedown.reaches().empty()) takedown.set_was_of_view(true);
  takedown.clear_reaches();
  write(context.records, takedown, charge_for(takedown.staged_for()));
}

bool is_open(const Records& records, uint64_t job) {
  return records.jobs().contains(job) && records.job(job).state() <= pb::JOB_RUNNING;
}

void sweep_restores(Records& records) {
  Records::Change change;
  size_t count = 0;
  for (const auto& [request, staged] : records.staged_takedowns())
    if (!is_open(records, staged.record.staged_for()) && ++count <= kRecordsPerWrite)
      change.drop("takedown", request);
  if (const Ids jobs = records.jobs_with("restored"); !jobs.empty()) {
    std::unordered_set<uint64_t> needed;
    for (const auto& [request, held] : records.takedowns_by_request()) needed.insert(held.restored_by);
    for (const uint64_t job : jobs)
      if (!needed.contains(job) && ++count <= kRecordsPerWrite) change.drop("restored", job);
  }
  if (!change.empty()) records.write(change, {});
}

// A job must leave out the same keys on all nodes, so its takedowns keep theirs. An upload may yet need one
// of its base's that is lifted meanwhile: see `takedowns_to_apply`. A restore adds those of its backup again.
bool is_applied(const Records& records, const pb::Takedown& takedown) {
  const std::map<std::string, uint64_t> ids = Records::ids_of(takedown);
  return std::ranges::any_of(records.jobs(), [&](const auto& entry) {
    const pb::JobRecord& job = entry.second;
    if (job.state() > pb::JOB_RUNNING || !ids.contains(table_of(job))) return false;
    const uint64_t id = ids.at(table_of(job));
    if (job.spec().input_kind() == pb::INPUT_BACKUP) {
      const pb::Plan plan = records.get<pb::Plan>("plan", job.id()).value_or(pb::Plan());
      return std::ranges::binary_search(to_ids(plan.takedowns().held()), id);
    }
    if (job.state() != pb::JOB_LOADING) return std::ranges::binary_search(to_ids(job.takedowns()), id);
    const auto files = records.get<pb::InputFiles>("files", job.offered_base());
    return files && std::ranges::binary_search(to_ids(files->takedowns()), id);
  });
}

pb::Takedown without_lists(const Records::Takedown& held) {
  std::set<std::string> kept;
  uint64_t bytes = 0;
  for (KeyList::Cursor cursor(held.hidden.prefixes); cursor.next();) {
    bytes += cursor.entry().key.size() + HiddenKeys::kBytesPerKey;
    if (bytes > kMostKeptBytes) break;
    kept.emplace(cursor.entry().key);
  }
  pb::Takedown takedown = held.record;
  takedown.set_forgotten_prefixes(held.hidden.prefixes.size() - kept.size());
  *takedown.mutable_hidden() = HiddenKeys::to_message({}, kept);
  // A reader that names it learns that it is not whole only from its prefixes.
  if (takedown.forgotten_prefixes() == 0 && held.hidden.urls.size() > 0)
    takedown.mutable_hidden()->set_urls(held.hidden.urls.stored());
  takedown.clear_pieces();
  return takedown;
}

void lift(LeaderContext& context, const std::string& table, uint64_t id, const TableRights& rights,
          const std::string& token_name) {
  Records& records = context.records;
  const auto found = records.takedowns(table).find(id);
  if (found == records.takedowns(table).end())
    fail(Fault::kMissing, "table {0} has no takedown {1}; `prefixsort takedown list {0}` shows them", table,
         id);
  const Records::Takedown& held = *found->second;
  if (held.record.table() != table) {
    fail(Fault::kTaken,
         "takedown {} of {} was added to a view; to end it on all of its tables, run `prefixsort takedown "
         "lift {} {}`",
         id, table, held.record.table(), held.record.id());
  }
  rights.check(held.record);
  if (held.record.lifted_unix_ms() != 0) return;
  pb::Takedown takedown = is_applied(records, held.record) ? as_stored(records, held) : without_lists(held);
  takedown.set_lifted_unix_ms(context.host.unix_ms());
  takedown.set_lifted_by(token_name);
  write(records, takedown);
}

// A restore's client stages only the takedowns that the table lacks. This adds copies of those that have been
// lifted since, in places after the others. Returns the places that stay empty.
Ids stage_lifted(LeaderContext& context, const std::string& table, uint64_t job,
                 pb::RestoredTakedowns& restored) {
  Records& records = context.records;
  Ids empty;
  for (const uint64_t id : to_ids(restored.held())) {
    const uint64_t place = restored.count();
    const uint64_t request = restored.first_request() + place;
    restored.set_count(place + 1);
    const auto found = records.takedowns(table).find(id);
    const Records::Takedown* held = found == records.takedowns(table).end() ? nullptr : found->second;
    if (held != nullptr && held->record.lifted_unix_ms() == 0) {
      empty.push_back(place);
      continue;
    }
    if (records.has("takedown", request)) continue;
    if (held == nullptr || !has_its_lists(*held))
      fail(Fault::kConflict, "takedown {} was lifted just as the restore began; restore again", id);
    pb::Takedown copy = as_stored(records, *held);
    for (uint64_t number = 0; number < copy.pieces(); ++number) {
      auto piece = records.get<pb::TakedownPiece>(Records::piece_kind(copy.request()), number)
                       .value_or(pb::TakedownPiece());
      piece.set_request(request);
      piece.set_job(job);
      records.write(Records::Change().put(Records::piece_kind(request), number, piece), charge_for(job));
    }
    copy.set_request(request);
    copy.set_staged_for(job);
    copy.clear_lifted_unix_ms();
    copy.clear_lifted_by();
    stage(context, table, std::move(copy));
  }
  restored.clear_held();
  return empty;
}

// The last of a name stays, so that no id is given out twice.
bool holds_a_count(const Records& records, const pb::Takedown& takedown) {
  return std::ranges::any_of(Records::ids_of(takedown),
                             [&](const auto& one) { return last_id(records, one.first) == one.second; });
}

void forget_longest_lifted(Records& records, std::vector<const Records::Takedown*> lifted,
                           uint64_t most_bytes) {
  const auto bytes_of = [&](const Records::Takedown* one) {
    constexpr uint64_t kEntryBytes = 800;
    return kEntryBytes + (3 * records.stored_bytes("takedown", one->record.request()));
  };
  uint64_t bytes = 0;
  for (const Records::Takedown* one : lifted) bytes += bytes_of(one);
  if (bytes <= most_bytes) return;
  std::ranges::sort(lifted, {}, [](const Records::Takedown* one) { return one->record.lifted_unix_ms(); });
  Records::Change change;
  for (size_t count = 0; const Records::Takedown* one : lifted) {
    if (holds_a_count(records, one->record) || is_applied(records, one->record)) continue;
    change.drop("takedown", one->record.request());
    if (++count == kRecordsPerWrite) break;
  }
  if (!change.empty()) records.write(change, {});
}

}  // namespace

pb::TakedownList serve_takedown(LeaderContext& context, const pb::TakedownRequest& request,
                                const std::string& token_name) {
  if (request.has_since_job()) return list_takedown_changes(context.records, request);
  const std::string& table = request.table();
  const TableRights rights(context.records, request.permitted());
  rights.check(table);
  if (request.has_piece()) {
    step_towards(context.records, table, request.piece().request(),
                 [&] { add_piece(context, table, request.piece()); });
    return {};
  }
  if (request.add().staged_for() != 0) {
    step_towards(context.records, table, request.add().request(),
                 [&] { stage(context, table, request.add()); });
    return {};
  }
  if (request.has_add())
    step_towards(context.records, table, request.add().request(),
                 [&] { add(context, table, request.add(), token_name); });
  if (request.has_lift()) lift(context, table, request.lift(), rights, token_name);
  check_is_known(context.records, table);
  pb::TakedownList list;
  for (const auto& [id, takedown] : context.records.takedowns(table)) {
    if (takedown->record.table() == table && !rights.cover(takedown->record)) continue;
    *list.add_takedowns() = as_listed(id, *takedown);
  }
  return list;
}

pb::TakedownList list_takedown_changes(const Records& records, const pb::TakedownRequest& request) {
  const TableRights rights(records, request.permitted());
  const Records::Takedowns& takedowns = records.takedowns(request.table());
  const pb::JobRecord& job = records.job(request.since_job());
  const Ids in_force = to_ids(job.inheritance().takedowns_in_force());
  pb::TakedownList changes;
  for (uint64_t id = 1; id <= last_id(records, request.table()); ++id) {
    const auto found = takedowns.find(id);
    // One that was lifted and then forgotten is known only by its id.
    pb::Takedown now = found == takedowns.end() ? pb::Takedown() : found->second->record;
    bool is_added = id > job.inheritance().last_takedown();
    bool is_lifted = found == takedowns.end() || now.lifted_unix_ms() != 0;
    is_lifted &= is_added || std::ranges::binary_search(in_force, id);
    if (!job.has_inheritance()) {  // release 0.9.0 or earlier made the version
      is_added = now.added_unix_ms() >= job.submitted_unix_ms();
      is_lifted = now.lifted_unix_ms() >= job.submitted_unix_ms();
    }
    if (!is_added && !is_lifted) continue;
    if (found != takedowns.end()) now = as_listed(id, *found->second);
    now.set_id(id);
    if (now.table() == request.table() && !rights.cover(now)) now.Clear();
    if (is_added) {
      pb::Takedown& then = *changes.add_takedowns() = now;
      then.clear_lifted_unix_ms();
      then.clear_lifted_by();
    }
    if (is_lifted)
      (*changes.add_takedowns() = now).set_lifted_unix_ms(std::max<int64_t>(now.lifted_unix_ms(), 1));
  }
  return changes;
}

bool has_its_lists(const Records::Takedown& takedown) {
  const pb::Takedown& record = takedown.record;
  return (record.key_count() == 0 || takedown.hidden.keys.size() > 0) && record.forgotten_prefixes() == 0;
}

void add_restored_takedowns(LeaderContext& context, const pb::JobRecord& restore, const pb::Plan& plan,
                            Records::Change& change) {
  const std::string& table = restore.spec().table();
  pb::RestoredTakedowns restored = plan.takedowns();
  const Ids empty = stage_lifted(context, table, restore.id(), restored);
  if (restored.count() == empty.size()) return;
  const Records& records = context.records;
  // A restore that was ahead in the queue may have added the same.
  std::set<std::pair<uint64_t, int64_t>> in_force;
  for (const auto& [id, held] : records.takedowns(table))
    if (held->record.lifted_unix_ms() == 0) in_force.emplace(held->digest, held->record.added_unix_ms());
  ListSizes lists;
  Ids left_out;
  uint64_t job = 0;
  for (uint64_t at = 0; at < restored.count(); ++at) {
    // The whole cluster may have been restored to before this commit, whose takedowns have outlasted that.
    if (records.takedowns_by_request().contains(restored.first_request() + at) ||
        std::ranges::binary_search(empty, at)) {
      left_out.push_back(at);
      continue;
    }
    const auto found = records.staged_takedowns().find(restored.first_request() + at);
    if (found == records.staged_takedowns().end())
      fail(Fault::kMissing, "the cluster has lost some of the backup's takedowns; restore it again");
    const Records::Takedown& staged = found->second;
    job = staged.record.staged_for();
    if (in_force.contains({staged.digest, staged.record.added_unix_ms()})) {
      left_out.push_back(at);
    } else {
      lists[staged.digest] = staged.listed_bytes;
    }
  }
  if (job == 0) return;
  restored.set_first_id(last_id(records, table) + 1);
  *restored.mutable_left_out() = to_id_set(left_out);
  change.put("restored", job, restored);
  try {
    check_lists_fit(records, {table}, lists, context.host.cluster->memory_bytes);
  } catch (const Error& error) {
    fail(error.fault(), "the backup's takedowns need a larger --memory on the nodes: {}", error.what());
  }
}

void extend_takedowns_to_tables(Records& records) {
  constexpr uint64_t kBytesPerWrite = 128 << 10;
  std::map<uint64_t, std::map<std::string, uint64_t>> lacking;  // by request
  std::map<std::string, uint64_t> given;                        // ids, by table
  for (const auto& [name, view] : records.views()) {
    for (const auto& [id, held] : records.takedowns(name)) {
      if (held->record.lifted_unix_ms() != 0) continue;
      const std::map<std::string, uint64_t> ids = Records::ids_of(held->record);
      for (const std::string& table : view.tables()) {
        if (ids.contains(table)) continue;
        uint64_t& new_id = lacking[held->record.request()][table];
        if (new_id == 0) new_id = last_id(records, table) + ++given[table];
      }
    }
  }
  Records::Change change;
  for (uint64_t bytes = 0; const auto& [request, ids] : lacking) {
    pb::Takedown takedown = as_stored(records, records.takedowns_by_request().at(request));
    for (const auto& [table, id] : ids) add_reach(takedown, table, id);
    change.put("takedown", request, takedown).use_reserve();
    bytes += takedown.ByteSizeLong();
    if (bytes < kBytesPerWrite && request != lacking.rbegin()->first) continue;
    records.write(std::exchange(change, {}), {});
    bytes = 0;
  }
}

void forget_lifted_takedowns(Records& records, uint64_t most_bytes) try {
  std::vector<pb::Takedown> abridged;
  std::vector<const Records::Takedown*> lifted;
  for (const auto& [request, held] : records.takedowns_by_request()) {
    if (held.record.lifted_unix_ms() == 0) continue;
    if (held.hidden.keys.size() == 0 && (held.listed_bytes <= kMostKeptBytes ||
                                         HiddenKeys::listed_bytes(held.hidden.prefixes) <= kMostKeptBytes)) {
      lifted.push_back(&held);
    } else if (!is_applied(records, held.record)) {
      abridged.push_back(without_lists(held));
    }
  }
  forget_longest_lifted(records, std::move(lifted), most_bytes);
  for (const pb::Takedown& takedown : abridged) write(records, takedown);
} catch (const Error& error) {
  if (!records.sound()) throw;
  log("lifted_takedown_kept", "{}", error.what());
}

void PieceSweeper::sweep(Records& records, int64_t now_ms) {
  sweep_restores(records);
  std::map<uint64_t, Progress> open;
  for (const uint64_t request : records.jobs_with("piece"))
    if (!records.has("takedown", request)) ++open[request].pieces;
  constexpr size_t kMostWrites = 8;  // the leader does nothing else meanwhile
  for (size_t writes = 0; auto& [request, progress] : open) {
    const Progress before = progress_[request];
    progress.at_ms = progress.pieces == before.pieces ? before.at_ms : now_ms;
    const auto first =
        before.pieces == 0 ? records.get<pb::TakedownPiece>(Records::piece_kind(request), 0) : std::nullopt;
    progress.job = first ? first->job() : before.job;
    const bool is_awaited = progress.job == 0 ? now_ms - progress.at_ms <= hastened(kPiecePatienceMs)
                                              : is_open(records, progress.job);
    if (!is_awaited && ++writes <= kMostWrites) records.write(drop_pieces(records, request), {});
  }
  progress_ = std::move(open);
}

Ids takedowns_in_force(const Records& records, const std::string& table) {
  Ids ids;
  std::unordered_set<const Records::Takedown*> seen;
  for (uint64_t position = 0; const std::string& name : name_and_tables(records, table)) {
    for (const auto& [id, takedown] : records.takedowns(name)) {
      if (takedown->record.lifted_unix_ms() != 0) continue;
      if (takedown->record.reaches().empty() || seen.insert(takedown).second)
        ids.push_back((position << kIdBits) + id);
    }
    ++position;
  }
  return ids;
}

std::vector<const Records::Takedown*> find_takedowns(const Records& records, const std::string& table,
                                                     const Ids& ids) {
  const std::vector<std::string> names = name_and_tables(records, table);
  std::vector<const Records::Takedown*> found;
  for (const uint64_t id : ids) {
    const Records::Takedowns& own =
        records.takedowns(id >> kIdBits < names.size() ? names[id >> kIdBits] : "");
    const auto one = own.find(static_cast<uint32_t>(id));
    if (one == own.end()) fail(Fault::kConflict, "the takedowns of {} have changed, as by a restore", table);
    found.push_back(one->second);
  }
  return found;
}

Ids takedowns_since(const Records& records, const pb::JobRecord& job) {
  Ids ids = takedowns_in_force(records, job.spec().table());
  const Ids applied = to_ids(job.takedowns());
  std::erase_if(ids, [&](uint64_t id) {
    return std::ranges::binary_search(applied, id) &&
           (job.applies_all_urls() || records.takedowns(job.spec().table()).at(id)->hidden.urls.size() == 0);
  });
  return ids;
}

uint64_t hash_of_takedowns_since(const Records& records, const pb::JobRecord& job) {
  return hash_of_takedowns(records, job.spec().table(), takedowns_since(records, job));
}

}  // namespace prefixsort
