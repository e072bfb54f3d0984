#include "backup/steps.h"

#include "backup/index.h"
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

uint64_t number_in(const std::string& reply) {
  return newest_backup(parse<pb::BackupReply>(reply).index()).number();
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
  return parse<pb::BackupReply>(work.run_one(request(), step.has_publish() ? nullptr : warns));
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
  step.set_list(true);
  work.admit_by({request(), [](NodeId, const std::string&) { return true; }}, {.all_answer = true});
  pb::BackupIndex index;
  pb::BackupReply damaged;
  std::optional<Error> error;
  for (const Reply& reply : work.test_replies()) {
    if (reply.error) {
      if (!error || error->fault() == Fault::kUnreachable) error = reply.error;
      continue;
    }
    const auto seen = parse<pb::BackupReply>(reply.body);
    if (seen.damaged_index() > damaged.damaged_index()) damaged = seen;
    if (newest_backup(seen.index()).number() > newest_backup(index).number()) index = seen.index();
  }
  const uint64_t number = newest_backup(index).number();
  if (damaged.damaged_index() > number) throw Error(Fault::kCorrupt, damaged.warning());
  if (error && !are_most_witnesses(number > 0)) throw Error(*error);
  if (step.restores())
    work.admit_by({request(), [=](NodeId, const std::string& body) { return number_in(body) >= number; }},
                  {});
  return index;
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
    if (!replies[node].error && (!has_backups || number_in(replies[node].body) > 0))
      witnesses.insert(cluster.nodes[node].machine);
  }
  for (const std::string& machine : witnesses) silent.erase(machine);
  return witnesses.size() > silent.size();
}

}  // namespace prefixsort
