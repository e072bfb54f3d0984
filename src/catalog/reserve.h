#pragma once

#include <functional>

#include "base/file.h"

namespace prefixsort {

// Disk space set aside in a file without content, for writes that must work on a full disk. Removing a
// table is such a write.
class Reserve {
 public:
  explicit Reserve(Path path) : path_(std::move(path)) {}

  // Grows it towards `bytes`, as far as that leaves `spare_bytes` free, and to a sixteenth of the disk at
  // most.
  void refill(uint64_t bytes, uint64_t spare_bytes = 0) const;
  // The free space, and the little of a reserve of `bytes` that writes which free nothing may take.
  uint64_t room(uint64_t bytes) const;
  // Runs `write`, and again with more of the space released for as long as the disk refuses it.
  void draw_for(const std::function<void()>& write) const;
  // Gives up to so many bytes back to the disk. False if there are none left.
  bool release(uint64_t bytes) const;

 private:
  Path path_;
};

// Space that a reserve releases is no use while root has filled the disk beyond what others may take. So this
// replaces a small file, atomically and durably, by swapping it with a spare whose block it already has.
void rewrite_file(const Path& path, std::string_view bytes);

}  // namespace prefixsort
