#pragma once

#include <deque>
#include <optional>
#include <span>
#include <unordered_map>

#include "catalog/keepers/quorum.h"
#include "catalog/stamp.h"
#include "log/frames.h"
#include "strings/entry.h"

namespace prefixsort {

// What the catalogue records of a post.
struct PostSummary {
  static PostSummary of(uint64_t id, const PostContent& content);

  uint64_t id = 0;
  uint64_t digest = 0;  // of all that it does, to tell a retry from another post with its id
  uint64_t table = 0;
  Totals added{};
  uint64_t tombstones = 0;
  bool is_barrier = false;
  LogPosition start = 0;
  LogPosition position = 0;
};

// The log's records in the catalogue. One write commits a group: it moves the end, and has the group's totals
// and ids. This class changes only by `apply`, so a new leader's is the same as its predecessor's was.
//
//   log/head            wal.Head
//   log/table/TABLE     wal.Table
//   log/posts/POSITION  wal.Posts, named by its first post. The last record is rewritten until it is full.
class LogLedger {
 public:
  struct Known {
    uint64_t digest = 0;
    LogPosition position = 0;
  };
  // How far each table no longer needs the log.
  struct Trim {
    wal::Sum through;
    bool forgets_table = false;
  };
  using Trims = std::map<uint64_t, Trim>;

  // Takes the whole catalogue. Throws kCorrupt. Ids are kept for `kept_ms` of the time that some node leads.
  LogLedger(const RecordMap& records, int64_t kept_ms, int64_t now_ms);

  const wal::Head& head() const { return head_; }
  const std::map<uint64_t, wal::Table>& tables() const { return tables_; }
  std::optional<Known> find(uint64_t id) const;
  size_t ids() const { return ids_.size(); }
  bool has_old_ids(int64_t now_ms) const;

  // The write that commits these posts, which follow the end. `files` must reach the last of them.
  RecordMap propose(std::span<const PostSummary> posts, const Trims& trims,
                    const std::deque<wal::File>& files, int64_t now_ms) const;
  void apply(const RecordMap& changes);

 private:
  using Tables = std::map<uint64_t, std::optional<wal::Table>>;  // nothing for one that is forgotten

  Tables change_tables(std::span<const PostSummary> posts, const Trims& trims) const;
  LogPosition find_start(const Tables& changed, LogPosition end) const;
  void change_ids(std::span<const PostSummary> posts, wal::Head& head, RecordMap& changes) const;
  void apply_ids(LogPosition name, const std::string& value);

  const int64_t kept_ms_;
  int64_t zero_ms_ = 0;  // of the head's clock, by the host's
  wal::Head head_;
  std::map<uint64_t, wal::Table> tables_;
  std::map<LogPosition, wal::Posts> posts_;
  std::unordered_map<uint64_t, Known> ids_;
};

// The log from `start` to `end`, in those of the files that it touches.
wal::Head head_between(LogPosition start, LogPosition end, const std::deque<wal::File>& files);

}  // namespace prefixsort
