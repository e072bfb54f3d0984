#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "catalog/keepers/host_copy.h"
#include "catalog/keepers/keeper_watch.h"
#include "catalog/keepers/read_lease.h"
#include "catalog/keepers/record_log.h"
#include "catalog/reserve.h"

namespace prefixsort {

// One node's copy of the catalogue, on its data disk. It takes writes only in order, and only from the
// latest leader that it has heard of. It also knows which founding the whole data folder belongs to.
class Keeper {
 public:
  // The two files lie on another disk, and so show if this one goes back to before the last gap or write.
  explicit Keeper(Path folder, NodeId self = 0, Path gap_file = {}, Path sequence_file = {},
                  HostCopy host_copy = {});
  static Reserve reserve_of(const Path& folder) { return Reserve(folder / "reserve"); }

  // Whatever it accepts is synced before it returns. Thread-safe.
  keeper::Answer serve(const keeper::Request& request);
  // Reads its files back, and returns their size. If they are damaged it becomes doubtful. Thread-safe.
  uint64_t scrub();
  // If the config does not descend from its last write, links this disk's files into another folder.
  // Thread-safe.
  void keep_if_given_up(const std::string& config);
  // Makes the data folder part of this founding, or returns false if it is of another. Thread-safe.
  bool join(Founding founding);
  Founding founding() const { return founding_; }  // never waits for the disk
  KeeperWatch& watch() { return watch_; }
  LeaseGrants& grants() { return grants_; }
  // Thread-safe.
  KeeperSnapshot snapshot(const RecordLog::Wanted& wanted);

 private:
  void load();
  bool act(const keeper::Request& request, keeper::Answer& answer);
  bool fence(uint64_t epoch);
  bool verify(uint64_t incarnation);
  bool append(const keeper::Request::Append& request);
  bool install(const keeper::Request::Install& request);
  void keep_later_records(const std::string& config_bytes);
  void note_last_gap();
  void note_last_write();
  uint64_t last_gap_epoch() const;
  void write_founding(Founding founding);
  void write_promise(uint64_t epoch);
  void compact();
  void adopt_draft();
  Stamp stamp() const { return log_ ? log_->stamp() : Stamp{}; }
  uint64_t promised_epoch() const { return std::max(fenced_epoch_, stamp().epoch); }

  Path folder_;
  Path gap_file_;
  uint64_t noted_gap_ = 0;
  Path sequence_file_;
  HostCopy host_copy_;
  // Notes that could not be written are tried again with each write.
  bool lacks_gap_note_ = false;
  bool lacks_sequence_note_ = false;
  bool has_gone_back_ = false;
  Path kept_folder_ = folder_.parent_path() / "later-records";
  Reserve reserve_ = reserve_of(folder_);
  std::atomic<Founding> founding_ = read_founding(founding_file(folder_.parent_path()));
  std::mutex mutex_;
  bool loaded_ = false;
  keeper::Standing standing_ = keeper::EMPTY;
  const uint64_t first_incarnation_;
  KeeperWatch watch_;
  LeaseGrants grants_;
  std::optional<uint64_t> verified_;  // the incarnation that a leader found level
  NodeSet lost_;                      // forgotten once a leader serves
  bool accepts_loss_ = false;         // of writes that only those had
  uint64_t fenced_epoch_ = 0;
  std::optional<RecordLog> log_;
  uint64_t compact_bytes_ = 0;  // the log's size when it was last written afresh
  std::optional<RecordLog> draft_;
  uint64_t draft_pages_ = 0;
  Stamp draft_stamp_;  // that the pages lead to
};

}  // namespace prefixsort
