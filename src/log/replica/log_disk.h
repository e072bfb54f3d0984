#pragma once

#include <vector>

#include "base/file.h"
#include "log/frames.h"

namespace prefixsort {

// Where a replica keeps its files. Failures throw kMissing or kDisk. `write` and `remove` are called by one
// thread at a time, and the others by any.
class LogDisk {
 public:
  virtual ~LogDisk() = default;
  // Makes the file if need be, and never shortens it. Returns once the bytes and its name are durable.
  virtual void write(LogFileId file, uint64_t offset, std::string_view bytes) = 0;
  // Gives fewer bytes if the file ends first.
  virtual std::string read(LogFileId file, uint64_t offset, size_t size) = 0;
  // Makes the file durable, and later reads come from the disk itself.
  virtual void settle(LogFileId file) = 0;
  virtual std::vector<LogFileId> list() = 0;
  virtual void remove(LogFileId file) = 0;
};

// A folder of files named EPOCH-SERIAL.
class LogFolder final : public LogDisk {
 public:
  explicit LogFolder(Path folder) : folder_(std::move(folder)) {}

  void write(LogFileId file, uint64_t offset, std::string_view bytes) override;
  std::string read(LogFileId file, uint64_t offset, size_t size) override;
  void settle(LogFileId file) override;
  std::vector<LogFileId> list() override;
  void remove(LogFileId file) override;

 private:
  Path path_of(LogFileId file) const;

  const Path folder_;
  File open_;  // the last that was written
  LogFileId open_id_;
  uint64_t open_bytes_ = 0;
};

}  // namespace prefixsort
