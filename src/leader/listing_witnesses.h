#pragma once

#include <map>

#include "leader/running_job.h"

namespace prefixsort {

// Has other machines list shared input too, since its lister's mount or cache may be stale. The listing
// stands if most agree with it. It is stale if another has more votes, or as many and a newer object. If all
// differ, it is stale if its lister still finds the same: so the input itself has not changed.
//
// Two witnesses do for files, as each sort shows what older files the listing lacks. An object's date may be
// long before its arrival, so no sort can tell. For those every machine is a witness.
class ListingWitnesses {
 public:
  enum class Verdict : uint8_t { kOpen, kStands, kStale };

  // Asks the first of `candidates` that will do.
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
  const bool has_objects_;
  bool has_asked_ = false;
  std::map<NodeId, Answer> answers_;
  std::optional<uint64_t> likeliest_;  // of the witnesses' fingerprints
};

}  // namespace prefixsort
