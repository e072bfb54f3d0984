#pragma once

#include <deque>
#include <optional>

#include "log/frames.h"
#include "log/leader/placement.h"
#include "log/log_host.h"

namespace prefixsort {

// Puts frames at the end of the log, with one sync on each of a file's nodes. If a node fails or is late, it
// *seals* the file where the last whole write ended, and writes the frames again in a new file elsewhere. So
// no copy is ever behind, and none needs to catch up (as in Calder et al., Windows Azure Storage, 2011).
class LogWriter {
 public:
  // With an error, the frames are not part of the log, and the next ones take their positions.
  using Done = std::function<void(std::optional<Error>)>;

  // Files of earlier leaders are sealed where the head says.
  LogWriter(LogHost& host, LogPlacement& placement, uint64_t epoch, const wal::Head& head,
            uint64_t file_bytes);

  // All up to here is on enough machines.
  LogPosition end() const { return end_; }
  const std::deque<wal::File>& files() const { return files_; }
  // No file before this one will join `files`.
  LogFileId horizon() const;
  LogFileId dropped_through() const { return dropped_through_; }
  bool may_grow(LogFileId file) const { return open_ && id_of(*open_) == file; }
  // How many files it has begun on this node that never joined `files`.
  uint64_t count_abandoned(NodeId node) const { return abandoned_.contains(node) ? abandoned_.at(node) : 0; }

  bool is_busy() const { return done_ != nullptr; }
  // `done` may be called at once.
  void write(std::string frames, Done done);
  // The next write opens a new file.
  void seal();
  // Ignores a file that has been dropped. No node is ever struck off: a copy that has failed its check may
  // yet be the last that can be read.
  void add_node(LogFileId file, NodeId node);
  void drop_before(LogPosition start);

 private:
  bool is_fit(const wal::File& file);
  void open(std::span<const NodeId> nodes);
  void close();
  void open_and_send();
  void send();
  void on_reply(NodeId node, const wal::Reply& reply);
  void on_late(int64_t waited_us);
  void finish(std::optional<Error> error);

  LogHost& host_;
  LogPlacement& placement_;
  const uint64_t epoch_;
  const uint64_t file_bytes_;
  std::deque<wal::File> files_;
  LogFileId dropped_through_;
  LogPosition end_;
  uint64_t next_serial_ = 1;
  std::optional<wal::File> open_;  // it joins `files_` with its first whole write
  bool seals_next_ = false;
  int64_t usual_us_ = 0;
  std::map<NodeId, uint64_t> abandoned_;

  // The write that is under way.
  std::string frames_;
  Done done_;
  std::set<NodeId> failed_;
  std::string last_failure_;
  int64_t patience_us_ = 0;
  std::optional<LogCalls> attempt_;
  int64_t sent_us_ = 0;
  std::set<NodeId> awaited_;
};

}  // namespace prefixsort
