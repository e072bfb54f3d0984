#include "job/file_index.h"

#include <utility>

namespace prefixsort {

void FileIndex::add(NodeId node, const pb::FileInfo& info, bool job_is_open) {
  OnNode& held = nodes_[node];
  JobFiles& files = jobs_[info.name().job()];
  const pb::Kind kind = info.name().kind();
  const Entry entry{info.bytes(), info.segment().parent().job(), info.segment().parent().id(),
                    kind == pb::KIND_LAYER ? info.segment().has_kept() : kind != pb::KIND_DAMAGED};
  files.count += held.files.contains(to_key(info.name())) ? 0 : 1;
  const uint64_t growth = info.bytes() - std::exchange(held.files[to_key(info.name())], entry).bytes;
  ++version_;
  held.bytes += growth;
  files.stored_bytes += growth;
  files.add(node, info, job_is_open);
  if (listener_) listener_(to_key(info.name()), false);
}

void FileIndex::remove(NodeId node, const pb::FileName& name) {
  OnNode& held = nodes_[node];
  const auto entry = held.files.extract(to_key(name));
  if (!entry) return;
  ++version_;
  JobFiles& files = jobs_[name.job()];
  held.bytes -= entry.mapped().bytes;
  --files.count;
  files.stored_bytes -= entry.mapped().bytes;
  files.remove(node, name);
  if (listener_) listener_(entry.key(), true);
}

void FileIndex::clear(NodeId node) {
  for (const auto& files = nodes_[node].files; !files.empty();) remove(node, to_name(files.begin()->first));
}

const FileIndex::OnNode& FileIndex::on(NodeId node) const {
  static const OnNode nothing;
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? nothing : found->second;
}

std::vector<NodeId> FileIndex::holders(const pb::FileName& name) const {
  const auto job = jobs_.find(name.job());
  return job == jobs_.end() ? kNoHolders : job->second.holders(name.kind(), name.id());
}

FileIndex::Files::const_iterator FileIndex::parent_of(const Files& files, const FileKey& file) {
  const Entry& delta = files.at(file);
  const auto segment = files.find({delta.parent_job, pb::KIND_SEGMENT, delta.parent_id, 0});
  return segment != files.end() ? segment
                                : files.find({delta.parent_job, pb::KIND_LAYER, delta.parent_id, 0});
}

uint64_t FileIndex::bytes_of_copy(NodeId node, const pb::FileName& name) const {
  const Files& held = files(node);
  uint64_t bytes = 0;
  for (auto layer = held.find(to_key(name)); layer != held.end(); layer = parent_of(held, layer->first))
    bytes += layer->second.bytes;
  return bytes;
}

std::optional<FileKey> FileIndex::bottom_of(NodeId node, const pb::FileName& name) const {
  const Files& held = files(node);
  for (auto layer = held.find(to_key(name)); layer != held.end(); layer = parent_of(held, layer->first)) {
    // It may be listed as a layer at any time.
    if (layer->second.parent_job == 0)
      return FileKey(std::get<0>(layer->first), name.kind(), std::get<2>(layer->first), 0);
  }
  return std::nullopt;
}

bool FileIndex::shares_layers(NodeId node, const pb::FileName& name, NodeId other) const {
  const Files& held = files(node);
  for (auto layer = held.find(to_key(name)); layer != held.end(); layer = parent_of(held, layer->first)) {
    for (const pb::Kind kind : {pb::KIND_SEGMENT, pb::KIND_LAYER}) {
      if (files(other).contains({layer->second.parent_job, kind, layer->second.parent_id, 0})) return true;
    }
  }
  return false;
}

void FileIndex::forget_if_empty(uint64_t job) {
  if (jobs_[job].count == 0) jobs_.erase(job);
}

}  // namespace prefixsort
