#pragma once

#include "job/copy_checks.h"
#include "leader/node_registry.h"

namespace prefixsort {

// Has the chunks read that a load keeps of earlier ones, since its input may be deleted after the commit.
// A copy that fails is set aside, and is then copied again like any that is missing.
class LoadChecks {
 public:
  LoadChecks(NodeRegistry& registry, uint64_t load) : registry_(registry), load_(load) {}

  // Whether every copy that counts has passed. The others' checks are due.
  bool require(uint64_t earlier_load, const pb::Dataset& dataset);
  void advance();

 private:
  NodeRegistry& registry_;
  uint64_t load_;
  CopyChecks checks_{registry_.world()};
  Scope scope_;
};

}  // namespace prefixsort
