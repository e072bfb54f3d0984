#include "job/copies/spread_copy.h"

#include <algorithm>

namespace prefixsort {

// Elsewhere, another node gets the holder's recovery files one by one, and then rebuilds the range.
NodeCommand rebuild_step(KeptVersion& version, size_t item, NodeId holder, bool elsewhere,
                         NodePicker& picker) {
  const StoredVersion& subject = version.subject();
  const pb::FileName name = subject.file(item);
  const auto rebuild_on = [&](NodeId node) {
    return rebuild_command(name.id(), node, subject.splitters, static_cast<uint32_t>(item),
                           subject.record.spec().layout(), Counter::kMirror);
  };
  if (!elsewhere) return rebuild_on(holder);
  const std::vector<JobFiles::RecoveryFile>& files =
      version.own_files().attempts.at(name.id()).recovery_files;
  const auto begun = std::ranges::find_if(files, [&](const JobFiles::RecoveryFile& file) {
    return file.node != holder && picker.usable(file.node);
  });
  const NodeId target = begun != files.end() ? begun->node : picker.recovery_target(holder);
  if (target == kNoNode) return rebuild_on(holder);
  for (const JobFiles::RecoveryFile& file : files) {
    const auto is_there = [&](const auto& other) {
      return other.node == target && other.serial == file.serial;
    };
    if (file.node != holder || std::ranges::any_of(files, is_there)) continue;
    NodeCommand copy = copy_command(file_name(name.job(), pb::KIND_RECOVERY, name.id(), file.serial), holder,
                                    target, Counter::kMirror);
    copy.request.mutable_copy_file()->set_is_repair(true);
    return copy;
  }
  return rebuild_on(target);
}

bool is_worth_protecting(KeptVersion& version, size_t item, const Assessment& state, const World& world) {
  const auto [job, kind, id, serial] = version.subject().key(item);
  if (state.safety != Safety::kExposed || kind != pb::KIND_SEGMENT || job != version.job() ||
      !world.keeps(state.node))
    return false;
  const auto& stretches = version.own_files().attempts.at(id).metadata().source_set().stretches();
  size_t sources = 0;
  for (int length = 1; length < stretches.size(); length += 2) sources += stretches[length];
  return 2 * state.needed.size() < sources;
}

Leftovers find_leftovers(KeptVersion& version, const World& world,
                         const std::function<bool(const FileKey&)>& is_live,
                         const std::function<bool(const FileKey&)>& is_sound) {
  bool is_at_risk = version.health().at_risk > 0;
  std::map<uint64_t, Safety> spread;  // by attempt
  for (const auto& [item, grade] : version.flaws()) {
    const auto [job, kind, id, serial] = version.subject().key(item);
    if (job == version.job() && grade.safety != Safety::kMirrored) spread[id] = grade.safety;
  }
  std::vector<PlacedFile> files = list_files(version.job(), version.own_files());
  std::erase_if(files, [&](const PlacedFile& file) {
    const pb::Kind kind = file.name.kind();
    const bool is_item = (kind == pb::KIND_SEGMENT || kind == pb::KIND_CHUNK) && is_live(to_key(file.name));
    return !world.up(file.node) || is_item || (version.subject().is_upload && kind != pb::KIND_CHUNK);
  });
  for (const auto& [node, name] : files) {
    const FileKey segment(name.job(), pb::KIND_SEGMENT, name.id(), 0);
    if (name.kind() == pb::KIND_RECOVERY && !spread.contains(name.id()) && is_live(segment) &&
        !is_sound(segment)) {
      // Either copy may be rotten, and nothing has been made to stand in for files on drained nodes.
      spread[name.id()] = Safety::kExposed;
      is_at_risk = true;
    }
  }
  Leftovers leftovers;
  for (PlacedFile& file : files) {
    const pb::Kind kind = file.name.kind();
    bool needed = kind == pb::KIND_DAMAGED && is_at_risk;
    // While any range rests on the runs they all stay, unless a drained node waits to be empty.
    if (kind == pb::KIND_SOURCE) needed = !spread.empty() && (world.keeps(file.node) || is_at_risk);
    // A spread range is judged without the recovery files on drained nodes, so it does not need them.
    if (kind == pb::KIND_RECOVERY && spread.contains(file.name.id()))
      needed = world.keeps(file.node) || spread.at(file.name.id()) != Safety::kSpread;
    leftovers.has_needed |= needed;
    if (!needed) leftovers.garbage.push_back(std::move(file));
  }
  return leftovers;
}

}  // namespace prefixsort
