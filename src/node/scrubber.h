#pragma once

#include "node/context.h"

namespace prefixsort {

// Reads the node's files over and over at a gentle pace, so that rot is found while another copy is good.
class Scrubber {
 public:
  explicit Scrubber(NodeContext& node) : node_(node) {}

  // Checks some files, if they are due and the node has nothing else to do.
  void step();

 private:
  NodeContext& node_;
  std::vector<pb::FileName> unchecked_;
  int64_t due_ms_ = steady_ms();
  int64_t round_started_ms_ = steady_ms();
};

}  // namespace prefixsort
