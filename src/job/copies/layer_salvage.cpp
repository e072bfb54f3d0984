#include "job/copies/layer_salvage.h"

#include "job/scheduling/safety.h"

namespace prefixsort {

std::vector<NodeCommand> LayerSalvage::advance() {
  constexpr int64_t kRetryMs = 5'000;
  std::erase_if(busy_until_ms_, [&](const auto& node) { return node.second <= world_.now_ms; });
  std::vector<NodeCommand> commands;
  for (const auto& [job, files] : index_.jobs()) {
    for (const auto& [node, id] : files.damaged) {
      if (!world_.up(node) || busy_until_ms_.contains(node)) continue;
      if (failed_.contains(node) && failed_.at(node).contains(id)) continue;
      const std::optional<PlacedFile> layer = find_missing_layer(node, {job, pb::KIND_DAMAGED, id, 0});
      if (!layer) continue;
      busy_until_ms_[node] = INT64_MAX;
      NodeCommand& copy =
          commands.emplace_back(copy_command(layer->name, layer->node, node, Counter::kMirror));
      copy.request.mutable_copy_file()->set_is_repair(true);
      copy.settled = [this, target = node, file = id](const Outcome& outcome) {
        busy_until_ms_[target] = world_.now_ms;
        if (outcome.error) failed_[target].insert(file);
      };
    }
  }
  // A node that has nothing else to try rests, and then begins again.
  std::erase_if(failed_, [&](const auto& node) {
    return busy_until_ms_.try_emplace(node.first, world_.now_ms + kRetryMs).second;
  });
  return commands;
}

std::optional<PlacedFile> LayerSalvage::find_readable(uint64_t job, uint64_t id) const {
  for (NodeId node = 0; node < world_.nodes.size(); ++node) {
    for (const pb::Kind kind : {pb::KIND_SEGMENT, pb::KIND_LAYER}) {
      const auto found = index_.files(node).find({job, kind, id, 0});
      if (world_.up(node) && found != index_.files(node).end() && found->second.is_readable)
        return PlacedFile{node, file_name(job, pb::KIND_LAYER, id)};
    }
  }
  return std::nullopt;
}

// The highest that can be had, since its sender also brings what the node lacks below it.
std::optional<PlacedFile> LayerSalvage::find_missing_layer(NodeId node, const FileKey& set_aside) const {
  const FileIndex::Files& held = index_.files(node);
  for (auto file = held.find(set_aside); file != held.end() && file->second.parent_job != 0;) {
    const auto parent = FileIndex::parent_of(held, file->first);
    if (parent != held.end() && parent->second.is_readable) break;
    if (auto found = find_readable(file->second.parent_job, file->second.parent_id)) return found;
    file = parent;
  }
  return std::nullopt;
}

}  // namespace prefixsort
