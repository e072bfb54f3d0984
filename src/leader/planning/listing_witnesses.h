#pragma once

#include <map>

#include "leader/jobs/running_job.h"

namespace prefixsort {

// Has every other machine list shared input too, since its lister's mount or cache may be stale. The sorts
// would take what it lacks for late arrivals. If most machines find the same files, that decides. While files
// arrive they do not, so they vote again on the older ones. If that fails too, the fullest view wins.
class ListingWitnesses {
 public:
  enum class Verdict : uint8_t { kOpen, kStands, kStale };

  ListingWitnesses(RunningJob& job, NodeId lister, const std::vector<NodeId>& candidates);

  Verdict judge(const pb::FileListing& listing);
  // After kStale: the least for the nodes that should list next.
  int doubt(NodeId node) const;

 private:
  struct View {
    uint64_t fingerprint = 0;
    uint64_t newest_object_ns = 0;
    uint64_t files = 0;
  };
  struct Answer {
    bool is_in = false;
    std::optional<View> view;  // none after an error
  };

  static View view_of(const pb::FileListing& listing);
  void ask_witnesses();
  void ask_for_older(uint64_t files_ns, uint64_t objects_ns);
  void ask(NodeId node);
  bool is_awaited(NodeId node) const;

  RunningJob& job_;
  NodeId lister_;
  const std::vector<NodeId> candidates_;
  bool has_asked_ = false;
  std::optional<pb::FileListing> cutoff_;  // of the second vote, which leaves out what is after its times
  std::map<NodeId, Answer> answers_;
  std::optional<int64_t> most_answered_ms_;
  uint64_t likeliest_ = 0;  // of the witnesses' fingerprints
};

}  // namespace prefixsort
