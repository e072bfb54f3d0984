#include "backup/steps.h"

#include "backup/index.h"
#include "client/exporting/output_roots.h"
#include "client/exporting/shared_export.h"
#include "client/status.h"

namespace prefixsort {
namespace {

unsigned slots_of(ClusterClient& client) {
  ClusterFile cluster = client.cluster();
  cluster.threads = fetch_status(client).threads();
  return export_slots(cluster);
}

bool warns(const std::string& reply) { return !parse<pb::BackupReply>(reply).warning().empty(); }

pb::Backup newest_in(const std::string& reply) {
  return newest_backup(parse<pb::BackupReply>(reply).index());
}

// Numbers begin again at each place. Release 0.8.0 stored no series.
bool may_follow(const pb::Backup& later, const pb::Backup& earlier) {
  return later.number() > earlier.number() && (earlier.series() == 0 || later.series() == earlier.series());
}

bool is_same(const pb::Backup& newest, const pb::LastBackup& own) {
  return own.series() == newest.series() && own.number() == newest.number() &&
         own.unix_ms() == newest.unix_ms();
}

// Each copy of a place counts on by itself, so a higher number alone does not make a backup the later one.
bool is_before(const pb::Backup& newest, const pb::LastBackup& own) {
  if (own.number() == 0 || is_same(newest, own)) return false;
  return own.unix_ms() > newest.unix_ms() ||
         (own.series() == newest.series() && own.number() >= newest.number());
}

constexpr std::string_view kSeriesPlace = "series ";

// What copies of a place have in common: the series, or the ids of recent backups that have none.
std::set<uint64_t> series_of(const pb::BackupIndex& index) {
  constexpr int kRecentBackups = 16;
  std::set<uint64_t> series = {newest_backup(index).series()};
  for (const pb::Backup& backup : index.backups() | std::views::reverse | std::views::take(kRecentBackups))
    if (backup.series() == 0) series.insert(backup.id());
  series.erase(0);
  return series;
}

pb::Request series_request(uint64_t series) {
  pb::Request request;
  request.mutable_last_backup()->set_place(fmt::format("{}{:x}", kSeriesPlace, series));
  return request;
}

}  // namespace

BackupSteps::BackupSteps(ClusterClient& client, const std::string& place) : work(client, slots_of(client)) {
  step.set_place(place);
}

pb::Request BackupSteps::request() const {
  pb::Request request;
  request.set_backup_step(step.SerializeAsString());
  return request;
}

pb::BackupReply BackupSteps::run() {
  auto reply = parse<pb::BackupReply>(work.run_one(request(), step.has_publish() ? nullptr : warns));
  if (step.list()) {
    resolved_place_ = reply.place();
    own_ = find_own_last(reply.index());
  }
  return reply;
}

void BackupSteps::run_all(const std::map<uint64_t, NodeId>& tasks,
                          const std::function<void(uint64_t)>& prepare,
                          const std::function<void(const pb::BackupReply&)>& take) {
  const auto make = [&](uint64_t task) {
    step.set_task(task);
    prepare(task);
    return request();
  };
  work.run(tasks, make, [&](const std::string& body) { take(parse<pb::BackupReply>(body)); }, warns);
}

pb::BackupIndex BackupSteps::find_newest() {
  Sightings seen = look();
  own_ = find_own_last(seen.index);
  if (is_before(newest_backup(seen.index), own_)) seen = look();  // that one may have been made just now
  if (step.restores() && !seen.last.empty()) admit_readers(newest_backup(seen.index), seen.last);
  return seen.index;
}

BackupSteps::Sightings BackupSteps::look() {
  step.set_list(true);
  work.admit_by({request(), [](NodeId, const std::string&) { return true; }}, {.all_answer = true});
  pb::BackupIndex index;
  std::map<NodeId, pb::Backup> last_seen;
  std::map<uint64_t, std::string> damage;  // by the number of the index
  std::optional<Error> error;
  const auto rank = [](const pb::BackupIndex& one) {
    return std::pair(newest_backup(one).unix_ms(), newest_backup(one).number());
  };
  const std::vector<Reply> replies = work.test_replies();
  for (NodeId node = 0; node < replies.size(); ++node) {
    if (replies[node].error) {
      if (!error || error->fault() == Fault::kUnreachable) error = replies[node].error;
      continue;
    }
    const auto seen = parse<pb::BackupReply>(replies[node].body);
    if (seen.damaged_index() != 0) damage[seen.damaged_index()] = seen.warning();
    const bool is_newest = last_seen.empty() || rank(seen.index()) > rank(index);
    if (is_newest) resolved_place_ = seen.place();
    if (seen.index().backups().empty()) continue;
    if (is_newest) index = seen.index();
    last_seen[node] = newest_backup(seen.index());
  }
  // An index that no node can read has no date, so it may be the newest.
  for (const pb::Backup& last : last_seen | std::views::values) damage.erase(last.number());
  if (!damage.empty()) throw Error(Fault::kCorrupt, damage.rbegin()->second);
  if (error && !are_most_witnesses(!last_seen.empty())) throw Error(*error);
  return {index, last_seen};
}

// A place has several names, and a link may be turned to an old copy. So a record goes under both the name
// that was given and where that leads.
std::vector<pb::Request> BackupSteps::last_backup_requests() const {
  std::set<std::string> names;
  for (const std::string& place : {step.place(), resolved_place_}) {
    if (!place.empty()) names.insert((Path(place) / BackupPlace::kFiles).lexically_normal());
  }
  std::vector<pb::Request> requests;
  for (const std::string& name : names) requests.emplace_back().mutable_last_backup()->set_place(name);
  return requests;
}

pb::LastBackup BackupSteps::find_own_last(const pb::BackupIndex& index) const {
  std::vector<pb::Request> requests = last_backup_requests();
  // The name may be a second mount, or a copy that this cluster has never backed up to, or has left.
  for (const uint64_t series : series_of(index)) requests.push_back(series_request(series));
  pb::LastBackup own;
  for (const pb::Request& request : requests) {
    const auto last = work.client().ask<pb::LastBackup>(request);
    if (last.unix_ms() > own.unix_ms()) own = last;
  }
  return own;
}

void BackupSteps::record_as_last(const pb::Backup& backup, const pb::BackupIndex& before) {
  std::vector<pb::Request> requests = last_backup_requests();
  std::set<uint64_t> all_series = series_of(before);
  all_series.insert(backup.series());
  for (const uint64_t series : all_series) requests.push_back(series_request(series));
  for (pb::Request& request : requests) {
    pb::LastBackup& last = *request.mutable_last_backup();
    last.set_root_identity(step.root().identity());
    last.set_series(backup.series());
    last.set_number(backup.number());
    last.set_unix_ms(backup.unix_ms());
    work.client().ask<pb::LastBackup>(request);
  }
}

std::string BackupSteps::describe_gap(const pb::Backup& newest) const {
  if (!is_before(newest, own_)) return "";
  const char* where = own_.place().starts_with(kSeriesPlace) ? "there or in a copy of that place" : "there";
  return fmt::format(
      "the nodes see {} in {}, but this cluster has since made backup {} {}: check their mounts or endpoints",
      newest.number() == 0 ? "no backup" : fmt::format("backup {} as the newest", newest.number()),
      step.place(), own_.number(), own_.number() > newest.number() ? where : "in another copy of that place");
}

void BackupSteps::rule_out_old_copy(const pb::Backup& newest) const {
  if (const std::string gap = describe_gap(newest); !gap.empty())
    fail(Fault::kFailed,
         "{}. To take this one anyway, without the takedowns of later backups, add --backup {}", gap,
         newest.number());
}

// A date is that of some client's clock, so nothing else that is known may speak against it.
void BackupSteps::admit_readers(const pb::Backup& newest, const std::map<NodeId, pb::Backup>& last_seen) {
  std::set<NodeId> readers;
  for (const auto& [node, last] : last_seen)
    if (last.id() == newest.id()) readers.insert(node);
  for (const auto& [node, last] : last_seen) {
    if (may_follow(last, newest))
      fail(Fault::kFailed,
           "in {}, {} sees backup {}, but {} sees backup {} with a later date; check their mounts or "
           "endpoints",
           step.place(), work.client().node_name(node), last.number(),
           work.client().node_name(*readers.begin()), newest.number());
  }
  // A copy of the place lacks the root's identity, but is not old if it has this cluster's last backup.
  if (!is_same(newest, own_)) rule_out_old_root(work, readers, Path(step.place()) / BackupPlace::kFiles);
  const auto sees_it = [newest](NodeId, const std::string& body) {
    const pb::Backup last = newest_in(body);
    return last.id() == newest.id() || may_follow(last, newest);
  };
  work.admit_by({request(), sees_it}, {});
}

// While the right server is away, only machines with an old mount answer. So those that find backups, if
// any do, must outnumber those that give no answer.
bool BackupSteps::are_most_witnesses(bool has_backups) const {
  const ClusterFile cluster = work.client().cluster();
  const std::vector<Reply> replies = work.test_replies();
  std::set<std::string> silent;
  std::set<std::string> witnesses;
  for (NodeId node = 0; node < replies.size(); ++node) {
    if (replies[node].error && !cluster.nodes[node].drained) silent.insert(cluster.nodes[node].machine);
    if (!replies[node].error && (!has_backups || newest_in(replies[node].body).number() > 0))
      witnesses.insert(cluster.nodes[node].machine);
  }
  for (const std::string& machine : witnesses) silent.erase(machine);
  return witnesses.size() > silent.size();
}

}  // namespace prefixsort
