#pragma once

#include <memory>

#include "leader/jobs/job_queue.h"
#include "leader/tables/mark_records.h"
#include "leader/tables/takedowns.h"
#include "leader/tables/version_view.h"

namespace prefixsort {

// All that a leader does in one term: it coordinates every job and looks after every table. What it knows
// comes from the catalogue and the nodes' disks, so a successor needs nothing from it. It has no thread,
// clock or socket of its own, so the same events always lead to the same calls.
class LeaderMachine {
 public:
  LeaderMachine(LeaderEnv& env, std::unique_ptr<Catalog::Term> term);

  // Thread-safe, and does not block.
  void deliver(pb::Request request, const std::shared_ptr<Incoming>& call);
  // The peer has sent something to the leader's node. Thread-safe too.
  void hear(Peer peer);
  // If the call is dropped unanswered, as when the term ends, its client looks for the next leader.
  static std::shared_ptr<Incoming> guard(const std::shared_ptr<Incoming>& call);
  // Takes an `open_table` or `open_group`, for the next `step` or `open_tables` to answer. Thread-safe, and
  // does not block.
  void deliver_open(pb::Request request, const std::shared_ptr<Incoming>& call);
  // Answers them on the caller's thread, without waiting for a write to the catalogue. A table that is
  // opened during a write is as it was before, which is right: nobody has been told of the change.
  void open_tables();
  // Takes what is in the mailbox, and acts. It is due whenever something is there, and each kLeaderTickMs.
  // Once it throws the term is over, and the mailbox must be closed.
  void step();
  Mailbox& mailbox() { return *mailbox_; }

  const LeaderContext& context() const { return context_; }
  const JobQueue& jobs() const { return jobs_; }
  TableManager& tables() { return tables_; }

 private:
  void check_term();
  void answer_opens();
  bool jobs_need_their_origins() const;
  void leave_out_hung_nodes();
  void turn(int64_t now_ms);
  void weigh_memory(int64_t now_ms);
  void serve(const pb::Request& request, const std::shared_ptr<Incoming>& call);
  void dispatch(const pb::Request& request, const std::shared_ptr<Incoming>& call);
  void dispatch_table_request(const pb::Request& request, const std::shared_ptr<Incoming>& call);
  pb::TableView open_table(const pb::OpenTable& request);
  void pin(uint64_t job);
  pb::BaseFiles offer_base_files(const pb::JobSpec& spec);

  std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  Mailbox opens_;
  std::mutex state_mutex_;  // held by `step`, except while it waits for a write
  LeaderContext context_;
  TableManager tables_;
  JobQueue jobs_{context_, tables_};
  PieceSweeper pieces_;
  MarkSweeper marks_;
  Outlines outlines_;
  std::shared_ptr<const ClusterFile> cluster_;
  std::vector<Mailbox::Event> deferred_;  // until the nodes have assembled
  // Requests that wait for their term's proof, oldest first.
  std::deque<std::pair<std::function<bool()>, Mailbox::Event>> unproven_;
  bool has_extended_takedowns_ = false;
  int64_t next_expiry_ms_ = 0;
  int64_t next_weighing_ms_ = 0;
};

}  // namespace prefixsort
