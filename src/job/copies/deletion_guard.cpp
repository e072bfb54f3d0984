#include "job/copies/deletion_guard.h"

#include <algorithm>

namespace prefixsort {

DeletionGuard::DeletionGuard(const World& world, const FileIndex& index,
                             const std::vector<PlacedFile>& doomed)
    : index_(index), doomed_(doomed) {
  boost::unordered_flat_map<FileKey, std::vector<NodeId>> left;
  for (const auto& [node, name] : doomed) {
    if (name.kind() == pb::KIND_SEGMENT || name.kind() == pb::KIND_CHUNK)
      std::erase(left.try_emplace(to_key(name), index.holders(name)).first->second, node);
  }
  for (const auto& [file, holders] : left) {
    const size_t machines = machines_keeping(world, holders);
    if (machines == 2) continue;
    machines_left_[file] = machines;
    jobs_.insert(std::get<0>(file));
  }
}

void DeletionGuard::spare_for(ReplicaRepairer& user) {
  const StoredVersion& version = user.subject();
  if (!jobs_.empty() && user.health().at_risk > 0) {
    for (size_t item = 0; item < version.items(); ++item) {
      if (user.assess(item).safety >= Safety::kExposed)
        spare_layers_below(version.key(item), version.holders(item));
    }
  }
  if (std::ranges::none_of(jobs_, [&](uint64_t job) { return version.files.contains(job); })) return;
  for (size_t item = 0; item < version.items(); ++item) {
    const auto found = machines_left_.find(version.key(item));
    if (found == machines_left_.end() || (version.is_table() && version.range(item).parts() == 0)) continue;
    // A spread range has its second copy in the runs.
    if (found->second == 0 || user.assess(item).safety != Safety::kSpread) spared_.insert(found->first);
  }
}

// The segment's holders keep their own layers unasked.
void DeletionGuard::spare_layers_below(const FileKey& segment, const std::vector<NodeId>& holders) {
  for (const NodeId holder : holders) {
    const FileIndex::Files& held = index_.files(holder);
    for (auto file = held.find(segment); file != held.end(); file = FileIndex::parent_of(held, file->first)) {
      const FileKey layer(file->second.parent_job, pb::KIND_SEGMENT, file->second.parent_id, 0);
      if (!machines_left_.contains(layer)) continue;
      for (const NodeId node : index_.holders(to_name(layer))) {
        if (std::ranges::count(holders, node) == 0) spared_layers_.emplace(node, layer);
      }
    }
  }
}

std::vector<PlacedFile> DeletionGuard::allowed() const {
  std::vector<PlacedFile> files = doomed_;
  std::erase_if(files, [&](const PlacedFile& file) {
    return spared_.contains(to_key(file.name)) || spared_layers_.contains({file.node, to_key(file.name)});
  });
  return files;
}

}  // namespace prefixsort
