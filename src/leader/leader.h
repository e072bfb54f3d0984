#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "leader/job_queue.h"

namespace prefixsort {

// One term of one node as leader. It coordinates every job and looks after every table, on one thread.
// All that it knows comes from the catalogue and the nodes' disks, so a successor needs nothing from it.
class Leader {
 public:
  Leader(LeaderHost host, std::unique_ptr<Catalog::Term> term);
  ~Leader();

  bool running() const { return running_; }
  // Thread-safe, and does not block.
  void deliver(pb::Request request, const std::shared_ptr<Incoming>& call);

 private:
  void run();
  void check_term();
  void turn(int64_t now_ms);
  void serve(const pb::Request& request, const std::shared_ptr<Incoming>& call);
  void remove(const pb::Remove& request);
  void roll_back(const pb::Rollback& request);
  // Makes the change, unless the request has come before.
  void write_once(uint64_t request, const std::function<Records::Change()>& make_change);
  void pin(uint64_t job);
  pb::BaseFiles offer_base_files(const pb::JobSpec& spec);

  std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  LeaderContext context_;
  TableManager tables_;
  JobQueue jobs_{context_, tables_};
  std::shared_ptr<const ClusterFile> cluster_;
  std::vector<Mailbox::Event> deferred_;  // until the nodes have assembled
  int64_t next_expiry_ms_ = 0;
  std::atomic<bool> running_ = true;
  std::jthread thread_;
};

}  // namespace prefixsort
