#pragma once

#include "exchange/owner/kept_slices.h"
#include "node/owner/remote_slices.h"

namespace prefixsort {

// Opens the connections that this node's ranges will need, while it waits for the other nodes' sorts, and as
// far as the prefixes that its own `source` has proven pay for them. Among 800 nodes that takes some seconds.
void dial_origins(NodeContext& node, const pb::FileName& source, const Task& task);

// An attempt at a range, from its command to its outcome.
struct RangeAttempt {
  uint64_t job = 0;
  pb::RunRange command;  // with the sources that it has now
  std::shared_ptr<Task> task;
  std::function<void(Task&, pb::RangeOutcome&)> finish;

  int64_t began_ms = steady_ms();
  UsageLog::Work work;
  pb::RangeOutcome outcome;  // what it has made, whom it had trouble with, and what it cost
  uint64_t sources_version = 0;
  bool lacks_plan = false;
  std::shared_ptr<const Plans::Loaded> loaded;
  std::unique_ptr<KeptSlices> kept;
  std::optional<RemoteSlices> channel;
};

// These are an attempt's steps. Between the first two, its slices are gathered: see gatherer.h.
void fetch_plan(NodeContext& node, RangeAttempt& attempt);
// Orders the kept slices, stores them as a segment, and sends the recovery file to its holder.
void merge_range(NodeContext& node, RangeAttempt& attempt);
void note_failure(const NodeContext& node, const std::exception& error, pb::RangeOutcome& outcome);
void end_attempt(RangeAttempt& attempt);

// All steps of an update that needs no heads. Never throws.
void run_update(NodeContext& node, RangeAttempt& attempt);

}  // namespace prefixsort
