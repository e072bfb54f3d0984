#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/node_id.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// A long piece of work that the leader may call off.
class Task {
 public:
  Task(uint64_t job, uint64_t id) : job_(job), id_(id) {}

  // Throws kCancelled if it has been called off.
  void check() const;
  // Also throws if the leader has given up on `peer` or, unless `patient`, has seen it go down.
  void check(NodeId peer, bool patient = false) const;

  // A suspended attempt sends nothing for sorting, since no leader has that in its budget.
  bool suspended() const { return suspended_; }
  void suspend() const { suspended_ = true; }
  void resume() {
    ++resumptions_;
    suspended_ = false;
  }
  unsigned resumptions() const { return resumptions_; }
  uint64_t id() const { return id_; }

 private:
  friend class Tasks;
  uint64_t job_;
  uint64_t id_;
  std::atomic<bool> cancelled_ = false;
  mutable std::mutex mutex_;
  pb::Cancel orders_;  // all so far
  mutable std::atomic<bool> suspended_ = false;
  std::atomic<unsigned> resumptions_ = 0;
};

// The node's tasks, from their arrival until the last reference goes. Thread-safe.
class Tasks {
 public:
  std::shared_ptr<Task> add(uint64_t job, uint64_t id = 0);
  void cancel(uint64_t job, const pb::Cancel& order);
  void cancel_job(uint64_t job);
  // But for the suspended ones of these jobs.
  void cancel_all(std::span<const uint64_t> open_jobs);
  bool runs(uint64_t job);
  size_t count();

 private:
  std::vector<std::shared_ptr<Task>> living();

  std::mutex mutex_;
  std::list<std::weak_ptr<Task>> tasks_;
};

}  // namespace prefixsort
