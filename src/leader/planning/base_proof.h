#pragma once

#include "leader/jobs/running_job.h"

namespace prefixsort {

// Has the base's holders show how much of a merge's D their keys make up. The base's own D says nothing of
// that once keys are removed. It asks for `wanted_bytes`, and may get less.
class BaseProof {
 public:
  BaseProof(RunningJob& job, const Base& base, uint64_t wanted_bytes);

  bool done() const { return open_calls_ == 0; }
  const std::vector<uint64_t>& credits() const { return credits_; }  // by range of the base

 private:
  void begin_round();
  void ask(NodeId holder, const Ids& ranges, uint64_t enough_bytes);

  RunningJob& job_;
  const Base& base_;
  const uint64_t wanted_bytes_;
  uint64_t proven_bytes_ = 0;
  std::vector<uint64_t> credits_;
  std::map<uint64_t, NodeId> unproven_;  // ranges, each with the holder that has failed it, if any
  unsigned rounds_ = 0;
  size_t open_calls_ = 0;
};

}  // namespace prefixsort
