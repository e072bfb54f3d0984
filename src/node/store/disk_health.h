#pragma once

#include <atomic>
#include <optional>

#include "base/file.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// Judges whether a node's disk works at all, by reading one small file from it. A disk that is full or
// read-only passes, since its files are still copies. One that has died or been unmounted does not.
// A probe that never returns is a hang like any other call's: see base/disk_call.h. That says nothing against
// the files, so they stay listed, and the leader decides whether to do without the node.
class DiskHealth {
 public:
  explicit DiskHealth(Path probed_file) : probed_file_(std::move(probed_file)) {}

  // Takes one look. One thread calls it, once a second.
  void probe();
  // From two failed looks in a row, until one passes.
  bool has_failed() const { return failed_looks_ >= 2; }
  // Throws kDisk if it has failed.
  void check() const;

 private:
  Path probed_file_;
  std::atomic<uint64_t> failed_looks_ = 0;
};

// What this node says of its storage, in heartbeats and to clients. Nothing if all of it answers.
std::optional<pb::Hangs> own_hangs();

}  // namespace prefixsort
