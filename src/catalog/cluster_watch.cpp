#include "catalog/cluster_watch.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/log.h"

namespace prefixsort {

ClusterWatch::ClusterWatch(ClusterFile file)
    : current_(std::make_shared<const ClusterFile>(std::move(file))) {}

std::shared_ptr<const ClusterFile> ClusterWatch::get() const {
  const std::lock_guard lock(mutex_);
  return current_;
}

void ClusterWatch::poll() {
  const auto old = get();
  std::error_code error;
  const auto modified = std::filesystem::last_write_time(old->path, error);
  if (error || std::exchange(modified_, modified) == modified) return;
  try {
    auto file = std::make_shared<const ClusterFile>(ClusterFile::load(old->path));
    const auto same = [](const NodeConfig& a, const NodeConfig& b) { return a.name == b.name; };
    if (std::ranges::mismatch(old->nodes, file->nodes, same).in1 != old->nodes.end()) {
      fail(Fault::kUsage, "{} drops or reorders nodes; drain them instead", old->path.string());
    }
    const std::lock_guard lock(mutex_);
    current_ = std::move(file);
  } catch (const Error& problem) {
    log("cluster_file_ignored", "{}", problem.what());
  }
}

}  // namespace prefixsort
