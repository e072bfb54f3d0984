#pragma once

#include "job/copies/copy_checks.h"
#include "job/scheduling/node_picker.h"
#include "leader/nodes/node_registry.h"

namespace prefixsort {

// Has the chunks read that a load keeps of earlier ones, since its input may be deleted after the commit.
// A copy that fails is set aside, and is then copied again like any that is missing. So is one that
// takes far longer to read than the other did, though it stays.
class LoadChecks {
 public:
  LoadChecks(NodeRegistry& registry, uint64_t load) : registry_(registry), load_(load) {}

  // Whether every copy that counts has passed, or two machines' have. The others' checks are due.
  bool require(uint64_t earlier_load, const pb::Dataset& dataset);
  void advance();

 private:
  bool require(const pb::FileName& name);
  void copy_elsewhere(const pb::FileName& name, NodeId from);

  NodeRegistry& registry_;
  uint64_t load_;
  CopyChecks checks_{registry_.world()};
  NodePicker picker_{registry_.world()};
  const int64_t began_ms_ = registry_.world().now_ms;
  std::map<FileKey, int64_t> first_pass_ms_;  // after the beginning, of the chunks that wait for a second
  std::map<FileKey, NodeId> to_copy_;         // with a holder that has passed
  std::set<FileKey> copying_;
  std::map<NodeId, unsigned> sending_;
  Scope scope_;
};

}  // namespace prefixsort
