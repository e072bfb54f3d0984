#pragma once

#include "catalog/catalog.h"
#include "node/context.h"
#include "node/store/scrub_pace.h"

namespace prefixsort {

// Reads the node's files over and over, so that rot is found while another copy is good.
class Scrubber {
 public:
  Scrubber(NodeContext& node, Catalog& catalog) : node_(node), catalog_(catalog) {}

  // Checks the files that are due.
  void step();

 private:
  void check_due_files();

  NodeContext& node_;
  Catalog& catalog_;
  ScrubPace pace_;
  int64_t catalog_due_ms_ = steady_ms();
  int64_t rescanned_ms_ = steady_ms();
  int64_t stepped_ms_ = steady_ms();
  int64_t saved_ms_ = steady_ms();
  std::optional<int64_t> files_;  // at the last survey
};

}  // namespace prefixsort
