#include "leader/load_checks.h"

namespace prefixsort {

bool LoadChecks::require(uint64_t earlier_load, const pb::Dataset& dataset) {
  bool have_passed = true;
  for (const pb::Chunk& chunk : dataset.chunks()) {
    const pb::FileName name = file_name(earlier_load, pb::KIND_CHUNK, chunk.id());
    for (const NodeId node : registry_.inventories().index().holders(name)) {
      if (registry_.world().keeps(node) && !checks_.require(node, name)) have_passed = false;
    }
  }
  return have_passed;
}

void LoadChecks::advance() {
  std::vector<NodeCommand> commands;
  checks_.start(commands, Counter::kLoad);
  for (NodeCommand& command : commands) registry_.run(load_, std::move(command), scope_, "check_failed");
}

}  // namespace prefixsort
