#pragma once

#include <map>

#include "leader/running_job.h"

namespace prefixsort {

// Has every other machine list shared input too, since its lister's mount or cache may be stale. The sorts
// would take what it lacks for late arrivals. If most machines find the same files, that decides. If not, the
// listing is stale if another has a newer object, or if most differ while its lister still finds the same.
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
  };
  struct Answer {
    bool is_in = false;
    std::optional<View> view;  // none after an error
  };

  void ask_witnesses();
  void ask(NodeId node);
  bool is_awaited(NodeId node) const;

  RunningJob& job_;
  NodeId lister_;
  const std::vector<NodeId> candidates_;
  bool has_asked_ = false;
  std::map<NodeId, Answer> answers_;
  uint64_t likeliest_ = 0;  // of the witnesses' fingerprints
};

}  // namespace prefixsort
