#pragma once

#include "job/copies/copy_checks.h"
#include "job/job_setting.h"
#include "protocol/backup.pb.h"

namespace prefixsort {

// The scheduler of a restore, whose plan has a range for each span of a backup. One node makes the range's
// segment from the backup, and copies it to another machine. A new leader goes on from the files that exist.
class Restorer {
 public:
  Restorer(JobSetting& job, const pb::Plan& plan);

  void advance();
  void describe_progress(pb::JobView& view) const;

  // As the Scheduler's.
  bool all_safe() const { return is_safe_; }
  Ids winners() const;
  std::map<uint32_t, pb::FileName> shared_segments() const;
  const KeyList& splitters() const { return splitters_; }
  unsigned races() const { return races_; }

 private:
  struct Range {
    pb::FileName base;  // if one segment has all of the base's keys here
    bool same_shape = false;
    uint64_t winner = 0;
    bool is_unchanged = false;  // so that segment stands for it
    std::set<NodeId> working;
    int64_t started_ms = 0;  // its latest task
    std::set<NodeId> failed_on;
    unsigned failures = 0;
  };
  struct Load {
    unsigned fetches = 0;
    unsigned copies = 0;
    unsigned segments = 0;  // that it has been given
  };

  // Returns whether it is safe, and otherwise starts its next step.
  bool review(uint32_t number);
  bool are_checked(const std::vector<NodeId>& holders, const pb::FileName& name);
  const std::vector<NodeId>& base_holders(const Range& range) const;
  bool can_fetch(NodeId node) const;
  size_t strikes(const Range& range, NodeId node) const;
  void fetch(uint32_t number, NodeId rival = kNoNode);
  NodeId target_after_failure(const Range& range, NodeId from);
  void copy(uint32_t number, NodeId from);
  void start(uint32_t number, NodeCommand command, unsigned Load::* tasks);

  JobSetting& job_;
  pb::BackupSpans spans_;
  KeyList splitters_;
  Totals totals_;
  std::vector<Range> ranges_;
  std::vector<Load> loads_;
  std::vector<NodeId> fetchers_;
  bool has_room_ = true;  // on any of those, in this pass
  CopyChecks checks_{job_.world};
  std::vector<int64_t> took_ms_;  // for the finished fetches
  int64_t straggling_ms_ = 0;
  unsigned races_ = 0;
  uint64_t attempts_ = 0;
  uint64_t safe_bytes_ = 0;
  bool is_safe_ = false;
  int64_t next_review_ms_ = 0;
};

}  // namespace prefixsort
