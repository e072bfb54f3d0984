#include "job/job_budget.h"

namespace prefixsort {

bool JobBudget::take(uint64_t bytes) {
  if (bytes > bytes_) return false;
  bytes_ -= bytes;
  return true;
}

void JobBudget::note_trouble(NodeId node, NodeId peer) {
  latest_ = peer == kNoNode ? node : peer;
  troubles_[node].insert(latest_);
  troubles_[latest_].insert(node);
}

NodeId JobBudget::at_fault() const {
  if (straggler_ != kNoNode) return straggler_;
  NodeId worst = latest_;
  for (const auto& [node, peers] : troubles_) {
    if (peers.size() > troubles_.at(worst).size()) worst = node;
  }
  return worst;
}

}  // namespace prefixsort
