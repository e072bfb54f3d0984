// How simulated nodes copy and check their files. It follows node/uploads/file_service.cpp.
#include <ranges>

#include "simulation/nodes.h"

namespace prefixsort {
namespace {

bool vouches_for(SimulatedDisk& disk, pb::FileName layer, bool by_age) try {
  layer.set_kind(pb::KIND_SEGMENT);
  if (disk.find(layer) == nullptr) layer.set_kind(pb::KIND_LAYER);
  disk.check(layer, by_age);
  return disk.find(layer) != nullptr;
} catch (const Error&) {
  return false;
}

}  // namespace

// The target first gets the layers that it lacks, from the bottom up.
pb::Receipt SimulatedNodes::copy(NodeId from, NodeId to, const pb::FileName& name) {
  SimulatedDisk& disk = nodes_[from].disk;
  disk.check(name, false);
  const pb::FileInfo* top = disk.find(name);
  if (top == nullptr && name.kind() == pb::KIND_LAYER)
    top = disk.find(file_name(name.job(), pb::KIND_SEGMENT, name.id()));
  std::vector<pb::FileInfo> lacking{top != nullptr ? *top : open(from, name)};
  *lacking.front().mutable_name() = name;
  while (const pb::FileInfo* parent = disk.find_parent(lacking.back())) {
    if (!nodes_[to].alive || vouches_for(nodes_[to].disk, parent->name(), false)) break;
    lacking.push_back(*parent);
  }
  pb::Receipt receipt;
  for (const pb::FileInfo& info : lacking | std::views::reverse) receipt = store(to, info.name(), info);
  return receipt;
}

void SimulatedNodes::check(NodeId node, const pb::CheckFiles& request) {
  std::optional<Error> first_error;
  for (const pb::FileName& name : request.names()) {
    try {
      nodes_[node].disk.check(name, request.by_age());
    } catch (const Error& error) {
      first_error = first_error.value_or(error);
    }
  }
  if (first_error) throw Error(*first_error);
}

}  // namespace prefixsort
