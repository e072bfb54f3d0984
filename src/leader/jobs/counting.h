#pragma once

#include <functional>
#include <vector>

#include "leader/context.h"

namespace prefixsort {

// What the nodes have answered when asked for their counts.
struct Round {
  std::vector<pb::Counts> answers;
  // What they have received from lives that are lost. After a restart of the cluster every node names all
  // that sent to it, so those lists are summed as they come.
  std::map<Peer, pb::NodeCounts> heard;
};

// Folds one round of the nodes' counts into a report. Counts only ever rise, so a round can be repeated.
// A node that could not answer is credited with what the others received from it.
void merge_counts(pb::Report& report, const Round& round);

// Marks the nodes that did not answer the last round or have restarted, since they may have sent more than is
// known.
void name_unknown(const LeaderContext& context, pb::Report& report, const Round& round,
                  const pb::JobRecord& job);
void name_unknown(pb::Report& report, NodeId node);
// Whether a node that is up has not answered.
bool misses_a_node(const LeaderContext& context, const Round& round);
// Whether the report has more than one life of the node.
bool has_restarted(const pb::Report& report, NodeId node);
// What all nodes have sent and received for sorting and replication.
uint64_t exchanged_bytes(const pb::Report& report);

// The same as `merge_counts` after the verdict, when the nodes' upkeep, memory and time are no longer the
// job's.
void merge_later_counts(pb::Report& report, Round round);

// Asks every node that is up what the job has cost it, once its files have been deleted as ordered.
// Those in `absent` are tried too, briefly.
void collect_counts(LeaderContext& context, const pb::JobRecord& job, Charge charge, bool job_over,
                    std::function<void(const Round&)> done, const std::vector<NodeId>& absent = {});

// Who pays for deleting the files of a job that has ended.
Charge clearing_charge(const pb::JobRecord& job);

// No round of counts can hold its own bytes, nor a report those of its storing. All such bookkeeping starts
// at the leader, so its meter has both directions. Storing a report takes them in, and its closing
// (closing.h) has the rest.
void store_report(LeaderContext& context, pb::Report report, Charge charge);
// For bookkeeping that no count follows, such as orders to delete files.
void store_bookkeeping(LeaderContext& context, Charge charge);
// Does that once the orders to delete these files have ended.
void store_deletions(LeaderContext& context, uint64_t job, const std::vector<PlacedFile>& files);
// For bytes that have come after the last storing, such as a late keeper's answer.
void store_late_bookkeeping(LeaderContext& context, uint64_t job);
// It has only what is stored, so no later leader shows less.
pb::Report read_report(LeaderContext& context, uint64_t job);

}  // namespace prefixsort
