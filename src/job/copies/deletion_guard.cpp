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

void DeletionGuard::spare_for(KeptVersion& user) {
  if (jobs_.empty()) return;
  const StoredVersion& version = user.subject();
  if (user.health().at_risk > 0) {
    for (const auto& [item, grade] : user.flaws()) {
      if (grade.safety >= Safety::kExposed) spare_layers_below(version.key(item), version.holders(item));
    }
  }
  const bool has_own = jobs_.contains(user.job());
  for (size_t item = 0; has_own && !version.is_table() && item < version.items(); ++item)
    spare_item(user, item);
  const auto& groups = version.manifest.groups();
  const Manifest* below = version.manifest.below();
  for (size_t number = 0; number < groups.size(); ++number) {
    // A line of the version's own job does not name it, and is in its top layer.
    const bool may_have_own = has_own && (below == nullptr || below->groups()[number] != groups[number]);
    const bool has_others =
        std::ranges::any_of(groups[number]->jobs, [&](uint64_t job) { return jobs_.contains(job); });
    if (!may_have_own && (!has_others || cleared_.contains(groups[number].get()))) continue;
    bool names_any = false;
    const size_t first = number * Manifest::kGroupRanges;
    for (size_t item = first; item < std::min(first + Manifest::kGroupRanges, version.items()); ++item)
      names_any |= spare_item(user, item);
    if (!names_any) cleared_.insert(groups[number].get());
  }
}

// Returns whether the item is one of the files that would be left on under two machines.
bool DeletionGuard::spare_item(KeptVersion& user, size_t item) {
  const auto found = machines_left_.find(user.subject().key(item));
  if (found == machines_left_.end() || !user.needs_file(item)) return false;
  // A spread range has its second copy in the runs.
  if (found->second == 0 || user.assess(item).safety != Safety::kSpread) spared_.insert(found->first);
  return true;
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
