#include "leader/file_index.h"

#include <utility>

namespace prefixsort {

void FileIndex::add(NodeId node, const pb::FileInfo& info) {
  OnNode& held = nodes_[node];
  JobFiles& files = jobs_[info.name().job()];
  const uint64_t growth = info.bytes() - std::exchange(held.files[to_key(info.name())], info.bytes());
  held.bytes += growth;
  files.stored_bytes += growth;
  files.add(node, info);
}

void FileIndex::remove(NodeId node, const pb::FileName& name) {
  OnNode& held = nodes_[node];
  const auto entry = held.files.extract(to_key(name));
  if (!entry) return;
  JobFiles& files = jobs_[name.job()];
  held.bytes -= entry.mapped();
  files.stored_bytes -= entry.mapped();
  files.remove(node, name);
}

void FileIndex::clear(NodeId node) {
  for (const auto& files = nodes_[node].files; !files.empty();) remove(node, to_name(files.begin()->first));
}

void FileIndex::forget_if_empty(uint64_t job) {
  if (jobs_[job].empty()) jobs_.erase(job);
}

}  // namespace prefixsort
