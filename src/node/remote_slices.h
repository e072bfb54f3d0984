#pragma once

#include "exchange/slice_channel.h"
#include "node/context.h"
#include "protocol/calls.h"

namespace prefixsort {

// The channel to a lineup's origins over the network.
class RemoteSlices : public SliceChannel {
 public:
  // `opening` has the fields of the first request that are the same for all origins.
  // `copy_counter` pays for the steps that only copy keys: after commit they are repair, not replication.
  RemoteSlices(NodeContext& node, const Task& task, uint64_t job, Ids lineup, pb::SliceRequest opening,
               Counter copy_counter = Counter::kReplication);
  ~RemoteSlices() override;  // closes the sessions that are still open

  void start(size_t position, pb::SliceRequest request, Counter counter) override;
  Answer next() override;

  uint64_t sort_bytes() const { return sort_bytes_; }
  // The origin whose failure ended the pull, if one did.
  NodeId culprit() const { return culprit_; }
  // An origin that was asked again, and so may have sent its slice twice.
  NodeId retried() const { return retried_; }
  // Of all calls, the one that spent longest at its origin.
  struct Hold {
    NodeId origin = kNoNode;
    uint32_t ms = 0;
  };
  Hold longest_hold() const { return longest_hold_; }

 private:
  struct Origin {
    uint32_t session = 0;
    Counter counter = Counter::kSort;
    pb::SliceRequest::Step step = pb::SliceRequest::HEADS;
    size_t retries = 0;
    bool calling = false;
    bool finished = false;
  };
  Calls::Finished next_reply();
  void check();

  NodeContext& node_;
  const Task& task_;
  uint64_t job_;
  Ids lineup_;
  pb::SliceRequest opening_;
  Counter copy_counter_;
  std::vector<Origin> origins_;
  Calls calls_;
  uint64_t rank_ = ++node_.pulls;  // older pulls go first
  uint64_t sort_bytes_ = 0;
  NodeId retried_ = kNoNode;
  NodeId culprit_ = kNoNode;
  Hold longest_hold_;
  size_t last_position_ = 0;
  int64_t last_change_ms_ = steady_ms();  // when the position last heard from was a different one
};

}  // namespace prefixsort
