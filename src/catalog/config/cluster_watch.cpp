#include "catalog/config/cluster_watch.h"

#include <utility>

#include "base/error.h"
#include "base/log.h"
#include "catalog/config/agreed_config.h"
#include "catalog/config/reloading.h"

namespace prefixsort {

ClusterWatch::ClusterWatch(ClusterFile file)
    : current_(std::make_shared<const ClusterFile>(std::move(file))) {}

std::shared_ptr<const ClusterFile> ClusterWatch::get() const {
  const std::lock_guard lock(mutex_);
  return current_->agreed != nullptr ? current_->agreed->cluster() : current_;
}

void ClusterWatch::poll() {
  const std::lock_guard polling(poll_mutex_);
  const auto last = get();
  if (last->agreed != nullptr) return;
  const Path& path = last->path;
  const std::vector<uint64_t> version = file_versions({path});
  if (version_ == version || !exists(path)) return;
  try {
    const std::string text = read_file(path);
    version_ = version;  // only now, so that a failed read is tried again
    ClusterFile file = ClusterFile::parse(path, text);
    if (file.revision < last->revision) return;  // a command may go by one that it has yet to install
    file.check_follows(*last);
    const std::lock_guard lock(mutex_);
    current_ = std::make_shared<const ClusterFile>(std::move(file));
  } catch (const Error& problem) {
    log("cluster_file_ignored", "{}", problem.what());
  }
}

}  // namespace prefixsort
