#pragma once

#include <map>

#include "leader/running_job.h"

namespace prefixsort {

// Has two more machines list shared input at the same time as its lister, whose mount may be stale. It is if
// both find other files, while it still finds the same: so the input itself has not changed.
class ListingWitnesses {
 public:
  enum class Verdict : uint8_t { kOpen, kStands, kStale };

  // Asks the first of `candidates` that will do.
  ListingWitnesses(RunningJob& job, NodeId lister, const std::vector<NodeId>& candidates);

  Verdict judge(const pb::FileListing& listing);

 private:
  struct Answer {
    bool is_in = false;
    std::optional<uint64_t> fingerprint;  // none after an error
  };

  void ask(NodeId node);

  RunningJob& job_;
  const NodeId lister_;
  std::map<NodeId, Answer> answers_;
};

}  // namespace prefixsort
