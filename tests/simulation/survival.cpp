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
  return found != disk->second.end() && found->second.source().durable();
}

// A range is there if some node has its segment, or has recovery files that stand in for all sources that are
// gone.
bool recoverable(const Disks& disks, const FileKey& segment) {
  const uint64_t job = std::get<0>(segment);
  const uint64_t attempt = std::get<2>(segment);
  return std::ranges::any_of(disks | std::views::values, [&](const SimulatedDisk::Files& disk) {
    if (disk.contains(segment)) return true;
    std::optional<std::set<uint64_t>> needed;
    const auto end = disk.lower_bound({job, pb::KIND_RECOVERY, attempt + 1, 0});
    for (auto at = disk.lower_bound({job, pb::KIND_RECOVERY, attempt, 0}); at != end; ++at) {
      const Ids source_set = to_ids(at->second.segment().source_set());
      if (!needed) needed.emplace(source_set.begin(), source_set.end());
      for (const uint64_t source : to_ids(at->second.covers())) needed->erase(source);
    }
    return needed &&
           std::ranges::all_of(*needed, [&](uint64_t source) { return has_runs(disks, job, source); });
  });
}

}  // namespace

Disks SurvivalJudge::disks() const {
  Disks disks;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (!cluster_.is_up(node)) continue;
    const uint64_t life = cluster_.leader()->context().registry.incarnation(node);
    disks[node] = life == nodes_[node].life ? nodes_[node].disk.files() : last_of_life_.at({node, life});
    std::erase_if(disks[node], [&](const auto& file) { return cluster_.is_doomed(node, file.first); });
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

SurvivalJudge::Survivals SurvivalJudge::survivals(const std::vector<FileKey>& segments) const {
  Survivals found;
  Disks rest = disks();
  for (uint32_t machine = 0; machine <= nodes_.machines(); ++machine) {
    Disks lost;
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      if (nodes_.machine_of(node) == machine) lost.insert(rest.extract(node));
    }
    for (const FileKey& segment : segments) {
      if (recoverable(rest, segment)) found.emplace(segment, machine);
    }
    rest.merge(lost);
  }
  return found;
}

std::string SurvivalJudge::harm_of(const std::function<void()>& order,
                                   const std::vector<FileKey>& segments) const {
  const Survivals before = survivals(segments);
  order();
  const Survivals after = survivals(segments);
  for (const auto& [segment, machine] : before) {
    if (after.contains({segment, machine})) continue;
    std::string text =
        fmt::format("segment {:x} of job {} no longer survives the loss of machine {} of {}; it is on",
                    std::get<2>(segment), std::get<0>(segment), machine, nodes_.machines());
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      if (!nodes_[node].disk.files().contains(segment)) continue;
      text += fmt::format(" n{}{}{}", node, cluster_.is_up(node) ? "" : " (down)",
                          cluster_.is_doomed(node, segment) ? " (deleted)" : "");
    }
    return text;
  }
  return "";
}

bool SurvivalJudge::survives_any_one_loss(uint64_t job) const {
  const std::vector<FileKey> segments = segments_of(job);
  return survivals(segments).size() == (nodes_.machines() + 1) * segments.size();
}

size_t SurvivalJudge::machines_with(const FileKey& segment) const {
  std::set<uint32_t> machines;
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (nodes_[node].disk.files().contains(segment)) machines.insert(nodes_.machine_of(node));
  }
  return machines.size();
}

}  // namespace prefixsort
