#include "job/job_files.h"

#include <algorithm>

namespace prefixsort {
namespace {

template <typename T>
void add_once(std::vector<T>& items, T item) {
  if (std::ranges::find(items, item) == items.end()) items.push_back(item);
}

auto is_named(NodeId node, const pb::FileName& name) {
  return [node, serial = name.serial()](const JobFiles::RecoveryFile& recovery) {
    return recovery.node == node && recovery.serial == serial;
  };
}

pb::SourceMetadata essentials(const pb::SourceMetadata& metadata) {
  pb::SourceMetadata kept;
  kept.set_durable(metadata.durable());
  return kept;
}

std::shared_ptr<const pb::SegmentMetadata> essentials(const pb::SegmentMetadata& metadata) {
  if (!metadata.has_source_set()) return nullptr;
  const auto kept = std::make_shared<pb::SegmentMetadata>();
  *kept->mutable_source_set() = metadata.source_set();
  return kept;
}

}  // namespace

const std::vector<NodeId>& JobFiles::holders(pb::Kind kind, uint64_t id) const {
  if (kind == pb::KIND_CHUNK) return chunks.contains(id) ? chunks.at(id) : kNoHolders;
  const auto found = attempts.find(id);
  return found == attempts.end() ? kNoHolders : found->second.copies;
}

void JobFiles::abridge() {
  for (auto& [id, metadata] : sources) metadata = essentials(metadata);
  for (auto& [id, attempt] : attempts) attempt.held = essentials(attempt.metadata());
  attempts_of_range.clear();
  changed_ranges = std::vector<uint32_t>();
}

void JobFiles::add(NodeId node, const pb::FileInfo& info, bool is_open) {
  const pb::FileName& name = info.name();
  if (name.kind() == pb::KIND_LAYER) return;  // its node looks after it
  ++version;
  if (name.kind() == pb::KIND_SOURCE) {
    if (!sources.contains(name.id())) {
      ++inputs_version;
      if (!attempts.empty()) ++sources_changed;
    }
    sources[name.id()] = is_open ? info.source() : essentials(info.source());
  } else if (name.kind() == pb::KIND_CHUNK) {
    ++inputs_version;
    add_once(chunks[name.id()], node);
  } else if (name.kind() == pb::KIND_DAMAGED) {
    damaged.emplace(node, name.id());
  } else {
    Attempt& attempt = attempts[name.id()];
    attempt.held =
        is_open ? std::make_shared<const pb::SegmentMetadata>(info.segment()) : essentials(info.segment());
    if (is_open) {
      add_once(attempts_of_range[attempt.metadata().range()], name.id());
      changed_ranges.push_back(attempt.metadata().range());
    }
    if (name.kind() == pb::KIND_SEGMENT) {
      // The first copies are read first and kept if there are too many, and the latest news is the surest.
      if (std::ranges::count(attempt.copies, node) == 0) attempt.copies.insert(attempt.copies.begin(), node);
    } else if (std::ranges::none_of(attempt.recovery_files, is_named(node, name))) {
      attempt.recovery_files.push_back({node, name.serial(), to_ids(info.covers())});
    }
  }
}

void JobFiles::remove(NodeId node, const pb::FileName& name) {
  if (name.kind() == pb::KIND_LAYER) return;
  ++version;
  if (name.kind() == pb::KIND_SOURCE) {
    ++inputs_version;
    sources_changed += sources.erase(name.id());
  } else if (name.kind() == pb::KIND_CHUNK) {
    ++inputs_version;
    std::erase(chunks[name.id()], node);
    if (chunks[name.id()].empty()) chunks.erase(name.id());
  } else if (name.kind() == pb::KIND_DAMAGED) {
    damaged.erase({node, name.id()});
  } else if (const auto found = attempts.find(name.id()); found != attempts.end()) {
    Attempt& attempt = found->second;
    const auto of_range = attempts_of_range.find(attempt.metadata().range());
    if (of_range != attempts_of_range.end()) changed_ranges.push_back(of_range->first);
    if (name.kind() == pb::KIND_SEGMENT) {
      std::erase(attempt.copies, node);
    } else {
      std::erase_if(attempt.recovery_files, is_named(node, name));
    }
    if (attempt.copies.empty() && attempt.recovery_files.empty()) {
      if (of_range != attempts_of_range.end()) std::erase(of_range->second, name.id());
      attempts.erase(found);
    }
  }
}

std::vector<PlacedFile> list_files(uint64_t job, const JobFiles& files) {
  std::vector<PlacedFile> all;
  all.reserve(files.sources.size() + (2 * (files.chunks.size() + files.attempts.size())));
  for (const auto& [id, metadata] : files.sources)
    all.push_back({origin_of(id), file_name(job, pb::KIND_SOURCE, id)});
  for (const auto& [id, holders] : files.chunks) {
    for (const NodeId node : holders) all.push_back({node, file_name(job, pb::KIND_CHUNK, id)});
  }
  for (const auto& [id, attempt] : files.attempts) {
    for (const NodeId node : attempt.copies) all.push_back({node, file_name(job, pb::KIND_SEGMENT, id)});
    for (const auto& recovery : attempt.recovery_files) {
      all.push_back({recovery.node, file_name(job, pb::KIND_RECOVERY, id, recovery.serial)});
    }
  }
  for (const auto& [node, id] : files.damaged) all.push_back({node, file_name(job, pb::KIND_DAMAGED, id)});
  return all;
}

}  // namespace prefixsort
