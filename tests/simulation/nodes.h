#pragma once

#include <list>
#include <memory>
#include <set>

#include "base/file.h"
#include "exchange/planning/plan.h"
#include "protocol/rpc.h"
#include "simulation/disk.h"
#include "simulation/keys.h"
#include "simulation/timeline.h"

namespace prefixsort {

// Nodes that answer the leader's requests as real ones do, but work on metadata instead of keys.
// nodes.cpp has the requests that take no time, and tasks.cpp and copies.cpp the rest.
class SimulatedNodes {
 public:
  // Each task takes from 3/4 to 5/4 of its time here.
  struct Costs {
    uint64_t range_bytes = 0;  // if set, every range costs and earns as if it had so many
    int64_t split_ms = 0;
    int64_t range_ms = 0;
    int64_t protect_ms = 0;
    int64_t copy_ms = 0;
    int64_t sync_ms = 0;
  };
  using Respond = Network::Callback;
  struct Task {
    NodeId node = kNoNode;
    uint64_t job = 0;
    pb::Request request;
    Respond respond;
    uint64_t id = 0;
    NodeId target = kNoNode;       // another node that gets a file from it
    const Ids* pulling = nullptr;  // the sources that it has yet to hear from
    bool ended = false;
    pb::RangeOutcome outcome;
    // Of an attempt at a range:
    bool awaited = true;  // by a leader
    bool suspended = false;
    bool has_heads = false;
    double due_share = 1;          // of the range's heads, that it has yet to fetch
    uint64_t dropped_bytes = 0;    // which its allowance must pay for
    uint64_t sources_version = 0;  // that it has followed
    double worked_ms = 0;
    bool asking = false;  // for funds
    uint64_t granted_bytes = 0;
    uint64_t sort_bytes = 0;
  };
  struct Node {
    bool alive = true;
    bool paused = false;
    bool slow = false;
    double slowness = 1;  // at all of its tasks
    double speed = 1;     // at its own ranges, with `set_range_work`
    unsigned tasks_to_fail = 0;
    unsigned pulls_to_fail = 0;       // as they begin, whatever other tasks the node has
    unsigned tasks_to_fail_late = 0;  // once they have pulled
    uint64_t life = 1;
    uint64_t epoch = 0;  // the latest that it has seen
    std::unique_ptr<SimulatedDisk> own_disk;
    SimulatedDisk& disk = *own_disk;
    NodeId waiting_on = kNoNode;
    NodeId cut_from = kNoNode;
    std::list<std::shared_ptr<Task>> tasks;
    std::map<uint64_t, uint64_t> plan_epochs;  // by job

    bool answers() const { return alive && !paused; }
  };

  // Given a folder, they run the real store in it.
  SimulatedNodes(Timeline& time, size_t count, uint32_t machines, Path folder = {});

  size_t size() const { return nodes_.size(); }
  uint32_t machines() const { return machines_; }
  uint32_t machine_of(NodeId node) const { return node % machines_; }
  const Path& folder() const { return folder_; }
  Path folder_of(NodeId node) const { return folder_ / fmt::format("n{}", node); }
  const Node& operator[](NodeId node) const { return nodes_[node]; }
  Node& alter(NodeId node) {
    obstacles_.clear();
    return nodes_[node];
  }

  void set_costs(Costs costs) { costs_ = costs; }
  // What each range takes on a node of speed 1 that has no other. `range_ms` is then only the step.
  void set_range_work(std::vector<double> work_ms) { range_work_ms_ = std::move(work_ms); }
  void set_input(uint64_t job, SimulatedInput input) { jobs_[job].input = std::move(input); }
  // The truth, for all lives of all nodes: what a job's attempts have sent for sorting, and a range's part
  // of D.
  uint64_t sort_bytes(uint64_t job) const { return jobs_.at(job).sort_bytes; }
  uint64_t prefix_sum(uint64_t range_bytes) const { return range_bytes * prefix_sixtieths_ / 60; }
  const Ids& splits_of(uint64_t job, uint64_t source) const { return jobs_.at(job).splits.at(source); }
  // What reading the segment gives.
  const Buckets& keys_in(const pb::FileName& segment) const { return segments_.at(to_key(segment)); }

  // Faults.
  void kill(NodeId node);  // a power cut
  void restart(NodeId node);
  void cut(NodeId one, NodeId other) {
    cut_from_[one] = other;
    cut_from_[other] = one;
  }
  void mend_cuts() { cut_from_.clear(); }
  // From now on, a range's keys earn only what it spends.
  void leave_nothing_over() { prefix_sixtieths_ = 8; }
  // Or half as much again. Random keys, the worst that have been measured, leave more.
  void leave_little_over() { prefix_sixtieths_ = 12; }

  // For the cluster. The node must answer just now.
  void serve(NodeId node, uint64_t job, pb::Request request, Respond respond);
  pb::Heartbeat take_heartbeat(NodeId node);
  void share_plan(NodeId node, uint64_t job, uint64_t epoch, const std::string& plan);
  // If set, it stands in for the sample of these sources.
  std::function<KeyList(const Ids&)> sample;
  // Takes an owner's call to the leader, which lasts while `connection` does.
  std::function<void(const Task&, pb::Request, std::weak_ptr<const void> connection, Respond)> call_leader;

 private:
  using Shared = std::shared_ptr<Task>;
  struct Job {
    SimulatedInput input;
    std::optional<Buckets> sorted;  // the files that the base does not have
    Totals totals;                  // of those
    Ids known_files;
    std::map<uint64_t, Ids> splits;             // by source
    std::map<uint64_t, KeyList> splitters;      // by the plan's epoch
    std::map<NodeId, pb::SetSources> sources;   // as each owner was last told
    std::map<NodeId, std::set<NodeId>> fences;  // for each owner, the origins that refuse it
    uint64_t sort_bytes = 0;
    std::map<uint64_t, std::string> outcomes;  // of attempts that have ended
    // Ten thousand sources are too many to go through for every task.
    std::map<Ids, Ids> source_sets;
    std::set<Ids> uncovered;
  };

  std::string answer(NodeId node, uint64_t job, const pb::Request& request);
  pb::Inventory inventory(NodeId node, const pb::GetInventory& request);
  pb::Counts counts(NodeId node, const pb::GetCounts& request);
  pb::AuditReply audit(NodeId node, uint64_t job, const pb::Audit& request);
  void cancel(NodeId node, uint64_t job, const pb::Cancel& order);
  void await(NodeId node, uint64_t job, uint64_t attempt, Respond respond);

  static const pb::Funds& funds_of(const Task& task);
  void start(const Shared& task);
  Ids cut_stage(pb::SortSplits& command);
  int64_t begin(Task& task);
  void later(const Shared& task, int64_t usual_ms);
  void resume(const Shared& task);
  bool is_fenced(const Task& task) const;
  double share_of(uint64_t job, const Ids& sources) const;
  bool follow_sources(const Shared& task);
  Bounds bounds_of(const Task& task) const;
  uint64_t head_bytes(const Task& task) const;
  bool fetch_heads(const Shared& task);
  uint64_t obstacle(const Task& task);
  bool work_on(Task& task);
  void pull(const Shared& task);
  void finish(Task& task);
  pb::Receipt sort(const Task& task);
  void finish_range(Task& task);
  Buckets input_of(const Task& task) const;
  uint64_t size_of(const Buckets& keys) const;
  const Ids& source_set_of(const Task& task);
  Ids neighbours(const Task& task);
  std::vector<const pb::FileInfo*> recovery_files_of(const Task& task) const;
  const pb::FileInfo& open(NodeId node, const pb::FileName& name) const;  // throws kMissing
  pb::Receipt store(NodeId node, const pb::FileName& name, pb::FileInfo info);
  pb::Receipt copy(NodeId from, NodeId to, const pb::FileName& name);
  void check(NodeId node, const pb::CheckFiles& request);
  pb::Receipt send_recovery(NodeId target, pb::FileInfo segment, const pb::IdSet& covers);
  void end_tasks(NodeId node, Fault fault, const std::function<bool(const Task&)>& chosen);
  void end(const Shared& task, std::optional<Fault> fault, NodeId origin = kNoNode);

  Timeline& time_;
  uint32_t machines_;
  Path folder_;
  Costs costs_;
  std::vector<double> range_work_ms_;
  std::vector<Node> nodes_;
  std::map<uint64_t, Job> jobs_;
  std::map<FileKey, Buckets> segments_;
  std::map<NodeId, NodeId> cut_from_;
  uint64_t prefix_sixtieths_ = 60;  // of a range's bytes
  uint64_t last_serial_ = 0;
  uint64_t all_sort_bytes_ = 0;  // of all jobs; every node has sent its share
  std::map<const Ids*, uint64_t> obstacles_;
  std::map<const Ids*, std::map<uint32_t, Ids>> neighbours_;
};

// What a caller gets once the node that it has called is gone.
inline Reply broken_connection() {
  return {.error = Error(Fault::kUnreachable, "the connection broke"), .outage = Outage::kBreak};
}

}  // namespace prefixsort
