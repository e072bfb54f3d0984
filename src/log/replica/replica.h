#pragma once

#include <map>
#include <mutex>

#include "log/replica/log_disk.h"

namespace prefixsort {

// Stores log files on one node. It decides nothing: the catalogue says which files count, and how far.
//
// It stores no promise to a leader, and needs none. Each byte of a file is only ever written with one value,
// and a leader sweeps only what no successor can need. So a deposed leader that reaches an old disk does no
// harm. Epochs are refused only so that it learns early.
class LogReplica {
 public:
  // `piece_bytes` is about how much of a file one read covers.
  explicit LogReplica(LogDisk& disk, size_t piece_bytes = size_t{256} << 10)
      : disk_(disk), piece_bytes_(piece_bytes) {}

  // Takes a write, read or sweep, and blocks on the disk. Reads wait for no other call. Thread-safe.
  wal::Reply serve(const wal::Request& request);

 private:
  void write(const wal::Write& request);
  void sweep(const wal::Sweep& request);
  wal::Reply read(const wal::Read& request) const;
  std::string read_frames(const wal::File& file, LogPosition from) const;

  LogDisk& disk_;
  const size_t piece_bytes_;
  std::mutex mutex_;
  uint64_t epoch_ = 0;
  // How far this process has written each file from its start. Of the rest it cannot be sure.
  std::map<LogFileId, LogPosition> synced_;
};

}  // namespace prefixsort
