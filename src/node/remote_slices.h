#pragma once

#include <map>

#include "exchange/attempt_budget.h"
#include "exchange/slice_channel.h"
#include "node/context.h"
#include "protocol/calls.h"

namespace prefixsort {

// The channel to a source set's origins over the network. A call whose connection fails is made again, as far
// as the budget can pay, while the calls to the other origins go on.
class RemoteSlices : public SliceChannel {
 public:
  // These outlive the channel, which settles with them as it ends.
  struct Accounting {
    AttemptBudget& budget;
    pb::RangeOutcome& outcome;  // gets the origins whose connections failed, and the one that ended the pull
    size_t packet_bytes = 0;    // of the job, to price a reply that was lost
    bool patient = false;       // it waits for an origin until the leader says otherwise
  };

  // `opening` has the fields of the first request that are the same for all origins.
  // `copy_counter` pays for the steps that only copy keys: in a repair they are not replication.
  RemoteSlices(NodeContext& node, const Task& task, uint64_t job, Ids source_set, pb::SliceRequest opening,
               Accounting books, Counter copy_counter = Counter::kReplication);
  ~RemoteSlices() override;  // closes the sessions that are still open, and settles their calls

  void start(size_t position, pb::SliceRequest request, Counter counter) override;
  Answer next() override;

  // Of all calls, the one that spent longest at its origin.
  struct Hold {
    NodeId origin = kNoNode;
    uint32_t ms = 0;
  };
  Hold longest_hold() const { return longest_hold_; }

 private:
  struct Origin {
    uint32_t turns = 0;
    uint32_t rounds = 0;
    Counter counter = Counter::kSort;  // of its latest step
    bool open = false;                 // it may have a session
    bool finished = false;
    bool reopened = false;  // so its budget may have been spent before
    bool fragile = false;   // its connection has broken, so packets come in pieces
  };
  // One request, until all of its reply is here.
  struct Request {
    pb::SliceRequest request;
    bool copies = false;
    AttemptBudget::Need need;
    std::optional<AttemptBudget::Ticket> ticket;  // while a call is open
    std::string packet;
    // The reply to the first call is counted at its worst if it was lost, until its size is known.
    uint64_t guessed_bytes = 0;
    unsigned resumptions = 0;  // of the task, when the call went
    unsigned failures = 0;     // since anything last came
    int64_t failing_since_ms = 0;
    int64_t due_ms = 0;
  };

  NodeId peer(size_t position) const { return origin_of(source_set_[position]); }
  size_t funds_tag() const { return source_set_.size(); }
  bool local(size_t position) const { return peer(position) == node_.self.node; }
  uint64_t worst_reply_bytes(const Request& turn) const;
  bool call(size_t position, Request& turn);
  void call_held();
  void ask_for_funds();
  void take_funds(const Reply& reply);
  void take_failure(size_t position, const Reply& reply);
  std::optional<Answer> take_reply(size_t position, const Reply& reply);
  [[noreturn]] void give_up(size_t position, const Error& error);
  void close(size_t position);
  void check();

  NodeContext& node_;
  const Task& task_;
  uint64_t job_;
  Ids source_set_;
  pb::SliceRequest opening_;
  AttemptBudget& budget_;
  pb::RangeOutcome& outcome_;
  uint64_t longest_reply_bytes_;
  Counter copy_counter_;
  bool patient_;
  std::vector<Origin> origins_;
  std::map<size_t, Request> turns_;  // by position
  std::vector<size_t> held_;         // those that wait for their time, or for money
  Calls calls_;                      // tagged by position; then comes the call to the leader
  uint64_t first_session_ = node_.sessions.fetch_add(source_set_.size());  // older pulls go first
  uint64_t asked_bytes_ = 0;  // while the leader has yet to answer
  int64_t starved_since_ms_ = 0;
  int64_t next_ask_ms_ = 0;
  unsigned failed_asks_ = 0;
  Hold longest_hold_;
  size_t last_position_ = 0;
  int64_t last_change_ms_ = steady_ms();  // when the position last heard from was a different one
};

}  // namespace prefixsort
