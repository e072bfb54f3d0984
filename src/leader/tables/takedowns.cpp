#include "leader/tables/takedowns.h"

#include <algorithm>

#include "base/haste.h"
#include "base/log.h"
#include "leader/tables/views.h"

namespace prefixsort {
namespace {

// What a lifted takedown keeps of its prefixes, to be listed with.
constexpr uint64_t kMostKeptBytes = 2 << 10;
constexpr int64_t kPiecePatienceMs = 600'000;

constexpr unsigned kIdBits = 32;

std::vector<std::string> name_and_tables(const Records& records, const std::string& name) {
  std::vector<std::string> names = {name};
  if (const auto view = find_view(records, name))
    names.insert(names.end(), view->tables().begin(), view->tables().end());
  return names;
}

// Takedowns outlast their table, but a name that has never had one, nor is about to, is more likely a slip.
void check_is_known(const Records& records, const std::string& name) {
  const auto loads_it = [&](const auto& job) {
    return job.second.state() == pb::JOB_LOADING && job.second.loading_for() == name;
  };
  if (records.takedowns(name).empty() && !find_view(records, name) &&
      std::ranges::none_of(records.jobs(), loads_it))
    records.table(name);
}

// The most that a reader holds, of the table or of a view that has it.
uint64_t most_listed_bytes(const Records& records, const std::string& table) {
  uint64_t bytes = listed_bytes_in_force(records, table);
  for (const pb::ViewList all = list_views(records); const pb::View& view : all.views())
    if (std::ranges::count(view.tables(), table) > 0)
      bytes = std::max(bytes, listed_bytes_in_force(records, view.name()));
  return bytes;
}

Records::Change drop_pieces(const Records& records, uint64_t request) {
  const std::string kind = Records::piece_kind(request);
  Records::Change change;
  for (const uint64_t number : records.jobs_with(kind)) change.drop(kind, number);
  return change;
}

void write(Records& records, const pb::Takedown& takedown) {
  Records::Change change =
      takedown.pieces() == 0 ? drop_pieces(records, takedown.request()) : Records::Change();
  records.write(change.put("takedown", takedown.request(), takedown), {});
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

// Of `listed_bytes`, the leader holds `held_bytes` already.
void check_fits(LeaderContext& context, const std::string& table, uint64_t listed_bytes,
                uint64_t held_bytes) {
  context.memory.check((3 * listed_bytes) - held_bytes);
  check_hidden_bytes(listed_bytes + most_listed_bytes(context.records, table),
                     context.host.cluster->memory_bytes);
}

// The room that pieces have taken on the disks comes back only when the logs are compacted.
void add_piece(LeaderContext& context, const std::string& table, const pb::TakedownPiece& piece) {
  const std::string kind = Records::piece_kind(piece.request());
  if (context.records.has(kind, piece.number())) return;
  if (piece.number() == 0) check_fits(context, table, piece.listed_bytes(), 0);
  context.memory.check(piece.bytes().size());
  context.records.write(Records::Change().put(kind, piece.number(), piece).expect(piece.whole_bytes()), {});
}

void add(LeaderContext& context, const std::string& table, pb::Takedown takedown) {
  Records& records = context.records;
  const pb::HiddenKeys hidden = records.hidden_of(takedown);
  const uint64_t bytes = HiddenKeys(hidden).listed_bytes();
  check_fits(context, table, bytes,
             takedown.pieces() == 0 ? 0 : std::min<uint64_t>(bytes, hidden.ByteSizeLong()));
  takedown.set_id(records.takedowns(table).size() + 1);
  takedown.set_table(table);
  if (takedown.added_unix_ms() == 0) takedown.set_added_unix_ms(context.host.unix_ms());  // or it is restored
  takedown.clear_lifted_unix_ms();
  write(records, takedown);
}

// A job must leave out the same keys on all nodes, so its takedowns keep theirs. An upload may yet need one
// of its base's that is lifted meanwhile: see `takedowns_to_apply`.
bool is_applied(const Records& records, const pb::Takedown& takedown) {
  return std::ranges::any_of(records.jobs(), [&](const auto& entry) {
    const pb::JobRecord& job = entry.second;
    if (job.state() == pb::JOB_LOADING && job.loading_for() == takedown.table()) {
      const auto files = records.get<pb::InputFiles>("files", job.offered_base());
      return files && std::ranges::binary_search(to_ids(files->takedowns()), takedown.id());
    }
    return job.state() <= pb::JOB_RUNNING && job.spec().table() == takedown.table() &&
           std::ranges::binary_search(to_ids(job.takedowns()), takedown.id());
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
  takedown.clear_pieces();
  return takedown;
}

void lift(LeaderContext& context, const std::string& table, uint64_t id) {
  Records& records = context.records;
  const auto found = records.takedowns(table).find(id);
  if (found == records.takedowns(table).end())
    fail(Fault::kMissing, "table {0} has no takedown {1}; `prefixsort takedown list {0}` shows them", table,
         id);
  if (found->second.record.lifted_unix_ms() != 0) return;
  const Records::Takedown& held = found->second;
  pb::Takedown takedown =
      is_applied(records, held.record)
          ? records.get<pb::Takedown>("takedown", held.record.request()).value_or(pb::Takedown())
          : without_lists(held);
  takedown.set_lifted_unix_ms(context.host.unix_ms());
  write(records, takedown);
}

}  // namespace

pb::TakedownList serve_takedown(LeaderContext& context, const pb::TakedownRequest& request) {
  const std::string& table = request.table();
  if (request.has_piece()) {
    step_towards(context.records, table, request.piece().request(),
                 [&] { add_piece(context, table, request.piece()); });
    return {};
  }
  if (request.has_add())
    step_towards(context.records, table, request.add().request(),
                 [&] { add(context, table, request.add()); });
  if (request.has_lift()) lift(context, table, request.lift());
  check_is_known(context.records, table);
  pb::TakedownList list;
  for (const auto& [id, takedown] : context.records.takedowns(table)) {
    pb::Takedown& listed = *list.add_takedowns() = takedown.record;
    listed.mutable_hidden()->set_prefixes(takedown.hidden.prefixes.stored());
  }
  return list;
}

void forget_lifted_lists(Records& records) {
  for (const auto& [table, takedowns] : records.takedowns_by_table()) {
    for (const auto& [id, held] : takedowns) {
      if (held.record.lifted_unix_ms() == 0) continue;
      const bool has_lists = held.hidden.keys.size() > 0 || held.listed_bytes > kMostKeptBytes;
      if (!has_lists || is_applied(records, held.record)) continue;
      try {
        write(records, without_lists(held));
      } catch (const Error& error) {
        if (!records.sound()) throw;
        log("lifted_takedown_kept", "{}", error.what());
      }
    }
  }
}

void PieceSweeper::sweep(Records& records, int64_t now_ms) {
  std::map<uint64_t, Progress> open;
  for (const uint64_t request : records.jobs_with("piece"))
    if (!records.has("takedown", request)) ++open[request].pieces;
  for (auto& [request, progress] : open) {
    const Progress before = progress_[request];
    progress.at_ms = progress.pieces == before.pieces ? before.at_ms : now_ms;
    if (now_ms - progress.at_ms > hastened(kPiecePatienceMs))
      records.write(drop_pieces(records, request), {});
  }
  progress_ = std::move(open);
}

uint64_t least_memory_for_takedowns(const Records& records) {
  uint64_t most_bytes = 0;
  for (const auto& [table, takedowns] : records.takedowns_by_table())
    most_bytes = std::max(most_bytes, most_listed_bytes(records, table));
  return kMemoryPerHiddenByte * most_bytes;
}

Ids takedowns_in_force(const Records& records, const std::string& table) {
  Ids ids;
  for (uint64_t position = 0; const std::string& name : name_and_tables(records, table)) {
    for (const auto& [id, takedown] : records.takedowns(name))
      if (takedown.record.lifted_unix_ms() == 0) ids.push_back((position << kIdBits) + id);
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
    found.push_back(&one->second);
  }
  return found;
}

uint64_t listed_bytes_in_force(const Records& records, const std::string& table) {
  uint64_t bytes = 0;
  for (const auto* one : find_takedowns(records, table, takedowns_in_force(records, table)))
    bytes += one->listed_bytes;
  return bytes;
}

Ids takedowns_since(const Records& records, const pb::JobRecord& job) {
  Ids ids;
  std::ranges::set_difference(takedowns_in_force(records, job.spec().table()), to_ids(job.takedowns()),
                              std::back_inserter(ids));
  return ids;
}

uint64_t hash_of_takedowns_since(const Records& records, const pb::JobRecord& job) {
  return hash_of_takedowns(records, job.spec().table(), takedowns_since(records, job));
}

}  // namespace prefixsort
