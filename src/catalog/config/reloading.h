#pragma once

#include <sys/stat.h>

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/file.h"

namespace prefixsort {

// Tells one version of these files from the next, or from their absence.
inline std::vector<uint64_t> file_versions(const std::vector<Path>& paths) {
  std::vector<uint64_t> versions;
  for (const Path& path : paths) {
    struct stat status{};
    static_cast<void>(::stat(path.c_str(), &status));
    versions.insert(versions.end(), {status.st_ino, static_cast<uint64_t>(status.st_size),
                                     static_cast<uint64_t>(status.st_mtim.tv_sec),
                                     static_cast<uint64_t>(status.st_mtim.tv_nsec)});
  }
  return versions;
}

// A value that is made from files, and made again when one of them changes. Thread-safe.
template <typename Value>
class Reloading {
 public:
  using Load = std::function<std::shared_ptr<Value>()>;

  // Throws what `load` throws.
  Reloading(std::vector<Path> paths, Load load)
      : paths_(std::move(paths)), load_(std::move(load)), versions_(file_versions(paths_)), value_(load_()) {}

  std::shared_ptr<Value> get() const {
    const std::scoped_lock lock(mutex_);
    std::vector<uint64_t> versions = file_versions(paths_);
    if (versions == versions_) return value_;
    try {
      value_ = load_();
      versions_ = std::move(versions);
    } catch (const std::exception&) {
      // A key may have been replaced and its certificate not yet. The last value serves meanwhile.
    }
    return value_;
  }

 private:
  std::vector<Path> paths_;
  Load load_;
  mutable std::mutex mutex_;
  mutable std::vector<uint64_t> versions_;
  mutable std::shared_ptr<Value> value_;
};

}  // namespace prefixsort
