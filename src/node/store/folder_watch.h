#pragma once

#include <map>
#include <set>
#include <string>

#include "base/file.h"

namespace prefixsort {

// Has the kernel say which files in the jobs' folders have changed, so that nobody need take the status of
// all.
class FolderWatch {
 public:
  struct Changes {
    bool all = false;                                  // any may have
    std::set<uint64_t> jobs;                           // any of their files may have
    std::set<std::pair<uint64_t, std::string>> files;  // by job and name
  };

  explicit FolderWatch(Path data) : data_(std::move(data)) {}
  FolderWatch(const FolderWatch&) = delete;
  FolderWatch& operator=(const FolderWatch&) = delete;
  ~FolderWatch() { stop(); }

  // Since the last call. The first begins the watch, and so says `all`, as do those that find it broken.
  Changes take();

 private:
  static constexpr uint64_t kNoJob = 0;  // for the data folder itself

  void start();
  void stop();
  void add(const Path& folder, uint64_t job);
  void note(int watch, uint32_t mask, const std::string& name, Changes& changes);

  Path data_;
  int events_ = -1;
  std::map<int, uint64_t> jobs_;  // by watch
  bool is_whole_ = false;
};

}  // namespace prefixsort
