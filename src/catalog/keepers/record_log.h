#pragma once

#include <functional>

#include "base/file.h"
#include "catalog/keepers/keeper_messages.h"

namespace prefixsort {

// A file of changes to the catalogue. Only its length, last stamp, progress and two records are held in
// memory.
class RecordLog {
 public:
  static constexpr const char* kKeepersName = "records";

  // Whether a log is there, and is no copy. It changes nothing.
  static bool is_original(const Path& path);
  static RecordLog create(const Path& path);
  // Reads the file through. Throws kMissing.
  static RecordLog open(const Path& path);
  // The records in the bytes of a whole log. Throws kCorrupt unless they end at `expected`.
  static RecordMap replay(std::string_view bytes, Stamp expected);

  Stamp stamp() const { return stamp_; }
  const std::string& config() const { return config_; }
  const std::string& log_head() const { return log_head_; }
  // The last write that each keeper is known to have synced.
  const std::map<uint32_t, Stamp>& progress() const { return progress_; }
  uint64_t size_bytes() const { return size_bytes_; }
  // False if the file is a copy, or is damaged anywhere but in a last, unfinished append.
  bool is_intact() const { return intact_; }
  // Then it is read only as far as the damage.
  bool is_damaged() const { return damaged_; }

  // Reads the file that now has its path through. Throws unless that is this log, whole.
  void check() const;
  void append(const keeper::Entry& entry);
  void sync() const { file_.sync(); }
  std::string read(uint64_t offset, size_t most_bytes) const;
  using Wanted = std::function<bool(std::string_view key)>;
  RecordMap records(const Wanted& wanted) const;
  // Appends to `out` only the values that are still current.
  void copy_live_records(RecordLog& out, const Wanted& wanted = [](std::string_view) { return true; }) const;

 private:
  void note(const keeper::Entry& entry);
  void for_each_entry(const std::function<void(keeper::Entry&)>& visit) const;

  File file_;
  uint64_t size_bytes_ = 0;
  Stamp stamp_;
  std::string config_;
  std::string log_head_;
  std::map<uint32_t, Stamp> progress_;
  bool intact_ = true;
  bool damaged_ = false;
};

}  // namespace prefixsort
