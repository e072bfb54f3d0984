#pragma once

#include "client/node_work.h"

namespace prefixsort {

// What the nodes see at an output root.
class RootSurvey {
 public:
  using Filter = std::function<bool(NodeId, const pb::RootView&)>;

  // Sends the step to all nodes. From then on, `work` goes only to those whose view passes.
  RootSurvey(NodeWork& work, const pb::RootStep& step, const Filter& passes, NodeWork::Until until = {});

  // Whether as many machines have passed as were waited for.
  bool has_enough() const { return has_enough_; }
  // As a node that passed names it, or else any node. Throws a node's error if none could look.
  std::string root() const;
  const std::map<NodeId, pb::RootView>& views() const { return views_; }
  std::vector<std::string> nodes(const Filter& filter) const;
  // For a message: the first few of those.
  std::string name_nodes(const Filter& filter) const;
  // Likewise: who has passed, and why the others have not.
  std::string describe() const;

 private:
  ClusterClient& client_;
  Filter passes_;
  bool has_enough_ = false;
  std::map<NodeId, pb::RootView> views_;
  std::vector<Error> errors_;  // of the other nodes; those that answered come first
};

}  // namespace prefixsort
