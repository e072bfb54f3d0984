#pragma once

#include "log/leader/feed.h"
#include "log/leader/ledger.h"
#include "log/leader/repairer.h"

namespace prefixsort {

struct LogPost {
  uint64_t id = 0;  // random, or a hash of the table's name and the request id
  // The leader that it is sent to. So a try that was delayed cannot reach a later one, which has refused its
  // retry.
  uint64_t epoch = 0;
  // Any position that was committed before its first try. If ids since then are gone, it may be a repeat.
  LogPosition ticket = 0;
  // From `encode_post`, on the node that took it in. That spares the leader the packing, and its link two
  // thirds.
  std::string body{};
};

struct PostVerdict {
  LogPosition position = 0;
  // Neither this try nor any that went to an earlier leader has been committed or ever will be, unless it
  // `may_be_stored`.
  std::optional<Error> error{};
  bool may_be_stored = false;
};

struct LogLimits {
  uint64_t file_bytes = uint64_t{16} << 20;
  uint64_t log_bytes = uint64_t{8} << 30;  // beyond this it refuses posts until it is trimmed
  size_t files = 1024;                     // likewise, since each commit lists them
  size_t group_bytes = size_t{1} << 20;    // of lines, and then one post more
  size_t waiting_bytes = size_t{16} << 20;
  size_t feed_bytes = size_t{16} << 20;
  size_t ids = 2'000'000;  // at about 56 bytes each
  int64_t ids_kept_ms = 600'000;
};

// The log for one term of a leader. A post passes three steps, each of which takes all that has gathered,
// while the others go on with other groups:
//
//   1. The writer syncs it on two or three machines.
//   2. The feed tells those followers of it that would not ask.
//   3. One write to the catalogue commits it, and it is confirmed.
//
// Only the third step decides. So the catalogue's fence is the log's too, and a new leader recovers by
// reading the records. It asks no replica, and seals every file where the head says.
class LogAppender {
 public:
  struct Term {
    uint64_t epoch = 0;
    // Whether no successor can have taken office yet.
    std::function<bool()> leads;
    // Writes to the catalogue, and calls back later. A write that has failed may yet stand, and ends the
    // term.
    std::function<void(RecordMap changes, std::function<void(bool is_confirmed)>)> write;
  };
  using Done = std::function<void(const PostVerdict&)>;

  // `records` are the catalogue's, as of the election. Throws kCorrupt.
  LogAppender(LogHost& host, Term term, const RecordMap& records, const LogLimits& limits = {});

  // All of the cluster's nodes. Call it before the first post, and whenever they change.
  void set_nodes(std::map<NodeId, LogNode> nodes) { placement_.set_nodes(std::move(nodes)); }
  // `done` is called once, perhaps at once. A retry gets the verdict of the first try.
  void post(LogPost post, Done done);
  wal::Reply answer(NodeId node, const wal::Question& question);
  // Says that no reader needs the table's posts up to one of its `latest` sums any more. It is lost with the
  // term, so repeat it until `tables` shows it. With `forgets_table`, its record goes if no post has
  // followed.
  void trim(uint64_t table, const wal::Sum& through, bool forgets_table = false);
  // Call it before destroying this. It answers all posts that wait.
  void end_term();

  // As committed.
  const wal::Head& head() const { return ledger_.head(); }
  const std::map<uint64_t, wal::Table>& tables() const { return ledger_.tables(); }
  size_t files_lacking_copies() const { return repairer_.count_lacking(); }

 private:
  struct Pending {
    PostSummary summary;
    std::string body;
    PostContent content;
    size_t bytes = 0;
    std::vector<Done> callers;
  };

  std::optional<PostVerdict> judge_at_once(const LogPost& post, const PostSummary& summary,
                                           size_t bytes) const;
  void write_next();
  void on_written(size_t posts, const std::optional<Error>& error);
  void commit_next();
  void on_committed(const RecordMap& changes, size_t posts);
  std::vector<Pending> take(size_t first, size_t count);
  void look();

  LogCalls calls_;
  const Term term_;
  const LogLimits limits_;
  LogLedger ledger_;
  LogPlacement placement_;
  LogWriter writer_;
  LogRepairer repairer_;
  LogFeed feed_;

  // In the log's order: first those that are being committed, then the others that are written, then the
  // rest.
  std::deque<Pending> pending_;
  std::unordered_map<uint64_t, Pending*> pending_by_id_;
  size_t pending_bytes_ = 0;
  size_t committing_ = 0;
  size_t written_ = 0;
  bool is_committing_ = false;
  bool has_new_copies_ = false;  // which the head does not list yet
  LogLedger::Trims trims_;
  bool has_ended_ = false;
};

}  // namespace prefixsort
