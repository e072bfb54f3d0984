#include "simulation/survival.h"

#include <algorithm>
#include <ranges>

namespace prefixsort {
namespace {

using Disks = SurvivalJudge::Disks;

bool has_runs(const Disks& disks, uint64_t job, uint64_t source) {
  const auto disk = disks.find(origin_of(source));
  if (disk == disks.end()) return false;
  const auto found = disk->second.find({job, pb::KIND_SOURCE, source, 0});
  return found != disk->second.end() && found->second->source().durable();
}

// A range is there if some node has its segment, or has recovery files that stand in for all sources that are
// gone.
bool recoverable(const Disks& disks, const FileKey& segment) {
  const uint64_t job = std::get<0>(segment);
  const uint64_t attempt = std::get<2>(segment);
  return std::ranges::any_of(disks | std::views::values, [&](const auto& disk) {
    if (disk.contains(segment)) return true;
    std::optional<std::set<uint64_t>> needed;
    const auto end = disk.lower_bound({job, pb::KIND_RECOVERY, attempt + 1, 0});
    for (auto at = disk.lower_bound({job, pb::KIND_RECOVERY, attempt, 0}); at != end; ++at) {
      const Ids source_set = to_ids(at->second->segment().source_set());
      if (!needed) needed.emplace(source_set.begin(), source_set.end());
      for (const uint64_t source : to_ids(at->second->covers())) needed->erase(source);
    }
    return needed &&
           std::ranges::all_of(*needed, [&](uint64_t source) { return has_runs(disks, job, source); });
  });
}

}  // namespace

void SurvivalJudge::remember(NodeId node) {
  Remembered& disk = last_of_life_[{node, nodes_[node].life}] = {nodes_[node].disk.files(), {}};
  for (const FileKey& file : disk.files | std::views::keys) {
    if (nodes_[node].disk.is_rotten(file)) disk.rotten.insert(file);
  }
}

Disks SurvivalJudge::disks(bool without_rot) const {
  Disks disks;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (!cluster_.is_up(node)) continue;
    const uint64_t life = cluster_.leader()->context().registry.incarnation(node);
    const Remembered* earlier = life == nodes_[node].life ? nullptr : &last_of_life_.at({node, life});
    auto& disk = disks[node];
    for (const auto& [file, info] : earlier != nullptr ? earlier->files : nodes_[node].disk.files()) {
      const bool is_rotten =
          earlier != nullptr ? earlier->rotten.contains(file) : nodes_[node].disk.is_rotten(file);
      if (!cluster_.is_doomed(node, file) && !(without_rot && is_rotten))
        disk.emplace_hint(disk.end(), file, &info);
    }
    // So is damage that the node has found, but has yet to list.
    const auto is_damaged = [](const auto& file) {
      return std::get<pb::Kind>(file.first) == pb::KIND_DAMAGED;
    };
    const auto damaged = std::ranges::find_if(disk, is_damaged);
    if (without_rot || damaged == disk.end()) continue;
    for (const FileKey& file : cluster_.leader()->context().files.files(node) | std::views::keys) {
      if (std::get<pb::Kind>(file) == pb::KIND_SEGMENT) disk.emplace(file, damaged->second);
    }
  }
  return disks;
}

std::vector<FileKey> SurvivalJudge::segments_of(uint64_t job) const {
  std::vector<FileKey> segments;
  if (!cluster_.records().has("manifest", job)) return segments;
  const StoredVersion version = load_version(cluster_.records(), job);
  for (size_t range = 0; range < version.items(); ++range) {
    if (version.range(range).parts() > 0) segments.push_back(to_key(version.file(range)));
  }
  return segments;
}

std::vector<uint32_t> SurvivalJudge::fatal_losses(Disks& disks, const FileKey& segment) const {
  std::optional<uint32_t> holder;
  for (const auto& [node, disk] : disks) {
    if (!disk.contains(segment)) continue;
    if (holder && *holder != nodes_.machine_of(node)) return {};
    holder = nodes_.machine_of(node);
  }
  std::vector<uint32_t> fatal;
  for (uint32_t machine = 0; machine <= nodes_.machines(); ++machine) {
    if (holder && machine != *holder) continue;
    Disks lost;
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      if (nodes_.machine_of(node) == machine) lost.insert(disks.extract(node));
    }
    if (!recoverable(disks, segment)) fatal.push_back(machine);
    disks.merge(lost);
  }
  return fatal;
}

std::string SurvivalJudge::harm_of(const std::function<void()>& order, const std::vector<FileKey>& segments,
                                   size_t copies) const {
  Disks before = disks(true);
  order();
  Disks after = disks(true);
  const auto count_copies = [&](const Disks& all, const FileKey& segment) {
    std::set<uint32_t> machines;
    for (const auto& [node, disk] : all) {
      if (disk.contains(segment)) machines.insert(nodes_.machine_of(node));
    }
    return std::min(copies, machines.size());
  };
  for (const FileKey& segment : segments) {
    if (const size_t left = copies > 2 ? count_copies(after, segment) : 0;
        left >= 2 && left < count_copies(before, segment))
      return fmt::format("segment {:x} is left with {} copies", std::get<2>(segment), left);
    std::vector<uint32_t> fatal = fatal_losses(after, segment);
    if (fatal.empty()) continue;
    for (const uint32_t machine : fatal_losses(before, segment)) std::erase(fatal, machine);
    if (fatal.empty()) continue;
    std::string text =
        fmt::format("segment {:x} of job {} no longer survives the loss of machine {} of {}; it is on",
                    std::get<2>(segment), std::get<0>(segment), fatal.front(), nodes_.machines());
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      if (!nodes_[node].disk.files().contains(segment)) continue;
      text += fmt::format(" n{}{}{}{}", node, cluster_.is_up(node) ? "" : " (down)",
                          nodes_[node].disk.is_rotten(segment) ? " (rotten)" : "",
                          cluster_.is_doomed(node, segment) ? " (deleted)" : "");
    }
    return text;
  }
  return "";
}

bool SurvivalJudge::survives_any_one_loss(uint64_t job) const {
  Disks now = disks();
  return std::ranges::all_of(segments_of(job),
                             [&](const FileKey& segment) { return fatal_losses(now, segment).empty(); });
}

size_t SurvivalJudge::machines_with(const FileKey& segment) const {
  std::set<uint32_t> machines;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (nodes_[node].disk.files().contains(segment)) machines.insert(nodes_.machine_of(node));
  }
  return machines.size();
}

}  // namespace prefixsort
