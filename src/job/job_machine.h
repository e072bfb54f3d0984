#pragma once

#include <optional>

#include "job/budget/auditor.h"
#include "job/scheduling/restorer.h"
#include "job/scheduling/scheduler.h"
#include "job/scheduling/sourcing.h"

namespace prefixsort {

// The coordinator of one job, as a pure state machine. It sees what has changed in the world and the
// files, and leaves its commands in the setting.
class JobMachine {
 public:
  explicit JobMachine(JobSetting& job) : job_(job) {}

  // For an owner that asks for more allowance.
  uint64_t extend(const pb::AskFunds& ask) { return scheduler_ ? scheduler_->extend(ask) : 0; }
  void advance();

  // What the machine wants of its driver, as of the last `advance`.
  bool wants_plan() const {
    return job_.budget.audited() && (job_.plan_is_early || (job_.has_place && job_.plan_epoch == 0 &&
                                                            (!scheduler_ || scheduler_->has_pending())));
  }
  // Null unless the plan should be made from these, without waiting for a source set.
  const SourceSet* early_sources() const {
    return !job_.plan && wants_plan() && sourcing_.is_mostly_read() ? sourcing_.ready() : nullptr;
  }
  // Every range survives the loss of any one machine, and all that this rests on is synced.
  bool can_commit() const;

  const std::optional<SourceSet>& source_set() const { return sourcing_.source_set(); }
  const Ids& sources() const { return sourcing_.members(); }  // of the latest source set, with the empty ones
  const std::optional<Scheduler>& scheduler() const { return scheduler_; }
  const std::optional<Restorer>& restorer() const { return restorer_; }  // in place of those
  const JobSetting& setting() const { return job_; }
  const JobBudget& budget() const { return job_.budget; }
  // The nodes that have restarted, or been silent for all of the patience. At the verdict, the absent too.
  std::set<NodeId> crashed(bool at_verdict) const;
  // Whether the job cannot do without the runs of this node, whose disk hangs. They may be served from
  // memory.
  bool needs_hung(NodeId node) const { return needed_hung_.contains(node); }
  bool waiting() const { return !waiting_for_.empty(); }
  void describe_progress(pb::JobView& view) const;

 private:
  std::vector<NodeId> owners() const;
  struct Wait {
    std::string text;
    std::vector<NodeId> nodes{};  // that are at work on it
  };
  Wait find_wait() const;
  pb::Bottleneck bottleneck(std::vector<NodeId> nodes) const;
  void resume(const OwnedAttempt& found);
  void watch_nodes();
  void weigh_absences();
  // What the budget allows the open attempts, if the job does without some origins.
  enum class Way : uint8_t { kWait, kDropSlices, kRestart };
  Way way_without(const std::set<NodeId>& origins, size_t new_splits, bool replaceable);
  uint64_t most_moved_bytes(const std::set<NodeId>& slow) const;
  void replace_slow_origins();
  void replace_full_origin();
  std::vector<NodeId> nodes_behind() const;
  void replace_origin(NodeId origin, Way way);
  void weigh_hangs();
  std::set<NodeId> find_hung_holdups();
  void watch_patience();

  JobSetting& job_;
  Sourcing sourcing_{job_};
  Auditor auditor_{job_, std::bind_front(&JobMachine::resume, this)};
  std::optional<Scheduler> scheduler_;
  std::optional<Restorer> restorer_;
  struct Absence {
    int64_t since_ms = 0;
    bool given_up = false;  // no attempt waits for it
  };
  std::map<NodeId, Absence> absences_;
  std::set<NodeId> needed_hung_;
  std::vector<uint64_t> sent_at_plan_;  // by node, if this leader has seen all of the exchange
  size_t full_origins_ = 0;             // that have been replaced
  double share_done_ = -1;
  int64_t progressed_ms_ = 0;  // when that last changed
  uint64_t seen_version_ = 0;
  std::string waiting_for_;
  int64_t waiting_since_ms_ = 0;
  int64_t moved_ms_ = 0;  // when no link or lack of bytes last held up all ranges
  LastResort restarts_;   // of all attempts, for want of bytes
  int64_t next_poll_ms_ = 0;
};

}  // namespace prefixsort
