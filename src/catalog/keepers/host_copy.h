#pragma once

#include <optional>

#include "catalog/founding.h"
#include "catalog/keepers/record_log.h"

namespace prefixsort {

// A keeper's second copy of the records that must outlast a restore of all data folders. It lies beside the
// cluster file, which a restore keeps. No write waits for a host that cannot store it.
class HostCopy {
 public:
  HostCopy() = default;  // keeps nothing
  HostCopy(Path path, RecordLog::Wanted is_lasting);

  // Call once the keeper's log has synced an appended `entry`, or with none, once it has been replaced.
  void follow(const RecordLog& log, const keeper::Entry* entry);
  // The last write that it has, if it is of this founding.
  std::optional<Stamp> stamp_in(Founding founding);
  bool is_damaged() const { return copy_ && copy_->is_damaged(); }
  // Its bytes, as RecordLog::replay takes them.
  std::string read(uint64_t offset, size_t most_bytes);

 private:
  void open();
  void rewrite(const RecordLog& log);

  Path path_;
  RecordLog::Wanted is_lasting_;
  std::optional<RecordLog> copy_;
  bool is_level_ = false;  // with the keeper's log
  uint64_t rewritten_bytes_ = 0;
  int64_t retry_ms_ = 0;  // 0 unless the last try failed
};

}  // namespace prefixsort
