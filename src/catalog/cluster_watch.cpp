#include "catalog/cluster_watch.h"

#include <utility>

#include "base/error.h"
#include "base/log.h"
#include "catalog/reloading.h"

namespace prefixsort {

ClusterWatch::ClusterWatch(ClusterFile file)
    : current_(std::make_shared<const ClusterFile>(std::move(file))) {}

std::shared_ptr<const ClusterFile> ClusterWatch::get() const {
  const std::lock_guard lock(mutex_);
  return current_;
}

void ClusterWatch::poll() {
  const std::lock_guard polling(poll_mutex_);
  const auto old = get();
  const std::vector<uint64_t> version = file_versions({old->path});
  if (std::exchange(version_, version) == version || !exists(old->path)) return;
  try {
    auto file = std::make_shared<const ClusterFile>(ClusterFile::load(old->path));
    file->check_follows(*old);
    if (file->revision < old->revision)
      fail(Fault::kStale, "{} has gone back to revision {}", old->path.string(), file->revision);
    const std::lock_guard lock(mutex_);
    current_ = std::move(file);
  } catch (const Error& problem) {
    log("cluster_file_ignored", "{}", problem.what());
  }
}

}  // namespace prefixsort
