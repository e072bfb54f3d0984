#pragma once

#include "log/leader/writer.h"
#include "log/log_reader.h"

namespace prefixsort {

// Keeps each log file on as many machines as a new one would be, and deletes the files that are in no list.
// It has every copy checked when its node starts, and now and then, which finds old and empty disks, and rot.
class LogRepairer {
 public:
  static constexpr int64_t kCheckGapUs = 600'000'000;
  static constexpr int64_t kRecheckGapUs = 10'000'000;  // after a failure, which may pass

  // `on_change` is called when a file's nodes have changed.
  LogRepairer(LogHost& host, LogWriter& writer, LogPlacement& placement, uint64_t epoch,
              std::function<void()> on_change);

  // Starts what is due. Call it a few times a second.
  void look();
  // The files that are on fewer machines than they should be.
  size_t count_lacking() const;

 private:
  struct Finding {
    uint64_t incarnation = 0;
    int64_t until_us = 0;
    bool is_whole = false;
  };
  struct Swept {
    uint64_t incarnation = 0;
    LogFileId dropped_through;
    uint64_t abandoned = 0;
    bool operator==(const Swept&) const = default;
  };

  void check(const wal::File& file, NodeId node);
  void sweep(NodeId node);
  std::vector<NodeId> undamaged_copies(const wal::File& file) const;
  void repair(const wal::File& file);
  void copy_from(LogPosition from);
  void end_copy(bool is_whole);

  LogCalls calls_;
  LogWriter& writer_;
  LogPlacement& placement_;
  const uint64_t epoch_;
  const std::function<void()> on_change_;
  std::map<std::pair<LogFileId, NodeId>, Finding> findings_;
  std::map<NodeId, Swept> swept_;
  std::set<NodeId> busy_;  // with a check or a sweep

  // One file is copied at a time, through this node. That paces it, and keeps replicas passive.
  std::optional<LogReader> source_;
  NodeId target_ = kNoNode;
  uint64_t target_incarnation_ = 0;
  LogFileId last_copied_;  // files take turns, so that one with no copy in reach holds up no other
};

}  // namespace prefixsort
