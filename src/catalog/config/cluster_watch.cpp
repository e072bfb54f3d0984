#include "catalog/config/cluster_watch.h"

#include <utility>

#include "base/error.h"
#include "base/log.h"
#include "catalog/config/reloading.h"

namespace prefixsort {

ClusterWatch::ClusterWatch(ClusterFile file)
    : current_(std::make_shared<const ClusterFile>(std::move(file))) {}

std::shared_ptr<const ClusterFile> ClusterWatch::get() const {
  const std::lock_guard lock(mutex_);
  return current_;
}

void ClusterWatch::poll() {
  const std::lock_guard polling(poll_mutex_);
  const Path path = get()->path;
  const std::vector<uint64_t> version = file_versions({path});
  if (std::exchange(version_, version) == version || !exists(path)) return;
  try {
    ClusterFile file = ClusterFile::load(path);
    stored_revision_ = file.revision;
    follow(std::move(file));
  } catch (const Error& problem) {
    log("cluster_file_ignored", "{}", problem.what());
  }
}

void ClusterWatch::follow(ClusterFile file) {
  const std::lock_guard lock(mutex_);
  file.check_follows(*current_);
  if (file.revision < current_->revision)
    fail(Fault::kStale, "{} has revision {}, and this process has seen {}", file.path.string(), file.revision,
         current_->revision);
  current_ = std::make_shared<const ClusterFile>(std::move(file));
}

}  // namespace prefixsort
