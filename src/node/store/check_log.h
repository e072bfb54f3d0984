#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <mutex>
#include <span>

#include "base/clock.h"
#include "base/file.h"
#include "protocol/ids.h"

namespace prefixsort {

// Each file should be checked once a period. It is overdue after the longest one.
constexpr int64_t kCheckPeriodMs = 24 * 3600'000;
constexpr int64_t kLongestCheckPeriodMs = 7 * kCheckPeriodMs;

// What the inodes of a stored file say. Any write or copy gives another hash, and so does a rename, except
// of a bundle.
struct InodeStatus {
  static InodeStatus of(std::span<const Path> paths);
  // Sets a finished draft's time back by a few seconds, so that it has a hash at once.
  static void backdate(const File& draft);

  uint64_t hash = 0;  // 0 if a file is gone, or so new that one more write might leave its times as they are
  int64_t written_unix_ms = 0;
};

// When each stored file was last checked, and its status if it passed. This is a cache: a file that it does
// not know is checked. Thread-safe.
class CheckLog {
 public:
  struct Clocks {
    std::function<int64_t()> steady;
    std::function<int64_t()> wall;
  };
  explicit CheckLog(Path path, Clocks clocks = {steady_ms, unix_ms});

  // `status` is from before the reading, or empty if the file failed.
  void note_check(const FileKey& file, InodeStatus status);
  void note_rename(const FileKey& file, InodeStatus before, InodeStatus after);
  // Whether it passed with this status, and is not overdue.
  bool vouches_for(const FileKey& file, InodeStatus status);
  // False only if no file is.
  bool has_overdue();
  // Since its last check, or else since it was written.
  int64_t age_ms(const FileKey& file, std::span<const Path> paths);
  void keep_only(std::span<const FileKey> sorted_files);
  // If anything has changed. Nothing is synced, and a failure is ignored.
  void save(const Path& draft);

 private:
  struct Entry {
    int64_t at_ms = 0;
    uint64_t passed_as = 0;
  };
  void load();
  int64_t now_ms();

  const Path path_;
  const Clocks clocks_;
  std::mutex mutex_;  // never held across the disk
  boost::unordered_flat_map<FileKey, Entry> entries_;
  int64_t oldest_ms_ = INT64_MAX;  // no check that a file has passed is older
  int64_t wall_lead_ms_ = INT64_MIN;
  bool has_changed_ = false;
};

}  // namespace prefixsort
