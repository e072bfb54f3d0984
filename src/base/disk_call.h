#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <filesystem>

namespace prefixsort {

// What a node's calls to file systems are for: its own folder, the input of a sort, input that is only
// listed, or the target of an export.
enum class Storage : uint8_t { kOther, kOwn, kInput, kListing, kOutput };
constexpr size_t kStorages = 5;

// Marks a call to a file system, which may never return. Marks nest: each inner one is progress for those
// around it, and takes their storage, unless its file is in the node's own folder.
class DiskCall {
 public:
  explicit DiskCall(Storage storage);
  // A call that `flushes` has no bound on its size.
  explicit DiskCall(const std::filesystem::path& path, bool flushes = false);
  DiskCall(const DiskCall&) = delete;
  DiskCall& operator=(const DiskCall&) = delete;
  ~DiskCall();

  // Call it before any other thread starts.
  static void set_own_folder(const std::filesystem::path& folder);
  // From now on, this thread's kInput is kListing. A listing that hangs, unlike a sort, holds up no other
  // job.
  static void only_list_on_this_thread();

 private:
  void enter(Storage storage, bool flushes);

  uint64_t outer_ = 0;
};

// How long this process's threads have spent within marks so far, added up.
int64_t time_in_disk_calls_us();

// The one rule for all work on a node: storage *hangs* while a call to it has made no progress for the limit.
// A hang that ends may have been a slow disk, so each doubles the limit, until an hour has passed without
// one.
class HangWatch {
 public:
  static constexpr int64_t kFirstLimitMs = 20'000;

  // Time passes only by this, so a pause of the process does not count. One thread calls it, which must not
  // use any disk.
  void age(int64_t passed_ms);
  bool hangs(Storage storage) const { return verdicts_.at(static_cast<size_t>(storage)).hangs; }

 private:
  struct Verdict {
    std::atomic<bool> hangs = false;
    int64_t limit_ms = kFirstLimitMs;
    int64_t sound_ms = 0;
  };
  std::array<Verdict, kStorages> verdicts_;
};

// That of this process. Only a node ages it.
HangWatch& hang_watch();

}  // namespace prefixsort
