#pragma once

#include <list>

#include "log/holder/agreed_end.h"
#include "log/holder/followed_lines.h"
#include "log/log_reader.h"
#include "log/span_index.h"

namespace prefixsort {

// Keeps the log's lines of some spans, and says when a read of them would not be stale.
//
// A read needs a *horizon*: a position beyond which nothing of these spans had been committed when it began.
// It has one from
//
//   1. a lease, under which the leader commits nothing of these spans that this follower has not heard of, or
//   2. the leader's answer to a question that was sent after it began, and which brings the new lines too, or
//   3. the keepers' answers to one, if the leader is late. The lines are then read from the log.
//
// Reads that wait together share a question. A lease is asked for only while reads come more often than
// groups do, so a follower costs about the lesser of one call a read and one a group. A read then waits only
// if its own span has a line in doubt before its horizon, as in CRAQ (Terrace and Freedman, 2009).
// journal/where-the-log-ends.md has the rival designs.
class LogFollower {
 public:
  struct Cluster {
    std::function<NodeId()> leader;  // or kNoNode
    // As `Catalog::ask_for_log_head`, but it calls back as a host does.
    std::function<void(std::function<void(NodeId, const std::string&)>)> ask_keepers;
  };
  // The position to read through. Errors are kUnreachable, or kDisk if the lines do not fit: a follower of
  // fewer spans can then serve the read.
  struct Ready {
    LogPosition through = 0;
    std::optional<Error> error{};
  };
  using Done = std::function<void(const Ready&)>;

  // `id` is random. Its spans never change, so a holder that gets other ranges lets a second follower catch
  // up beside the first. It needs no lines up to `floor`, which is committed.
  LogFollower(LogHost& host, Cluster cluster, uint64_t id, LogSpans spans, LogPosition floor,
              size_t max_bytes);

  // Each of these calls back once, perhaps at once.
  //
  // For a read of this span alone, which must lie within the follower's.
  void await_span(wal::Span span, Done done);
  // Gives an end that is not stale for any span, for a read that goes on to other followers.
  void await_end(Done done);
  // For a read that has its end from elsewhere.
  void await_position(LogPosition committed, Done done);

  // `after` must not lie before `floor`, and `through` not beyond what one of those has given.
  LogCursor read(const wal::Span& span, LogPosition after, LogPosition through) const {
    return lines_.read(span, after, through);
  }
  LogPosition floor() const { return lines_.floor(); }
  size_t bytes() const { return lines_.bytes(); }
  // Once the holder's files have all of these spans' lines up to there.
  void drop_through(LogPosition committed);

  // Takes the leader's push.
  wal::Reply take(const wal::News& news);

 private:
  struct Waiting {
    std::optional<wal::Span> span{};
    uint64_t number = 0;  // counts the reads
    int64_t deadline_us = 0;
    std::optional<LogPosition> horizon{};
    bool is_named = false;  // its horizon is also its end
    Done done;
  };

  void begin(Waiting read);
  void advance();
  LogPosition lacking(const Waiting& read) const;
  std::optional<Ready> judge(const Waiting& read) const;
  bool wants_lease() const;
  bool has_lease() const { return calls_.now_us() < lease_end_us_; }

  bool enter(uint64_t epoch);
  bool learn(const wal::News& news);
  void set_horizons(uint64_t last_read, LogPosition horizon);
  wal::Progress progress() const;

  void turn_to(NodeId leader);
  void ask_leader(LogPosition awaited);
  void ask_keepers();
  void catch_up();
  void tick();
  void keep_in_touch();

  LogCalls calls_;
  const Cluster cluster_;
  const uint64_t id_;
  const LogSpans spans_;
  FollowedLines lines_;
  uint64_t epoch_ = 0;
  LogPosition heard_ = 0;  // the latest `through` of this epoch
  int64_t lease_end_us_ = INT64_MIN;
  int64_t reads_ahead_ = 0;  // of groups, lately

  std::list<Waiting> waiting_;
  uint64_t reads_ = 0;
  bool is_ticking_ = false;

  NodeId leader_ = kNoNode;
  std::optional<LogCalls> to_leader_;
  // Reads up to these numbers have been asked for, since the last tick.
  uint64_t leader_asked_for_ = 0;
  uint64_t keepers_asked_for_ = 0;
  bool wants_news_ = false;
  LogPosition awaited_ = 0;                 // as told to the leader
  std::optional<int64_t> leader_asked_us_;  // while a question is open
  bool has_leader_failed_ = false;
  int64_t leader_rests_until_us_ = INT64_MIN;
  bool is_subscribed_ = false;
  std::optional<int64_t> keepers_asked_us_;  // until a quorum has answered
  int64_t heard_us_ = 0;

  wal::Head head_;  // of this epoch, to catch up by
  std::optional<LogReader> reader_;
  bool is_reading_ = false;
};

}  // namespace prefixsort
