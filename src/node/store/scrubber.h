#pragma once

#include "catalog/catalog.h"
#include "node/context.h"

namespace prefixsort {

// Reads the node's files over and over at a gentle pace, so that rot is found while another copy is good.
class Scrubber {
 public:
  Scrubber(NodeContext& node, Catalog& catalog) : node_(node), catalog_(catalog) {}

  // Checks some files, if they are due and the node has nothing else to do.
  void step();

 private:
  void check_due_files();

  NodeContext& node_;
  Catalog& catalog_;
  int64_t catalog_due_ms_ = steady_ms();
  int64_t rescanned_ms_ = steady_ms();
  std::vector<pb::FileName> unchecked_;
  int64_t stepped_ms_ = steady_ms();
  int64_t idle_ms_ = 0;  // not yet spent on a file
  int64_t round_started_ms_ = steady_ms();
};

}  // namespace prefixsort
