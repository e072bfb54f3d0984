#pragma once

#include <deque>
#include <set>
#include <unordered_map>

#include "log/line_batch.h"
#include "log/log_host.h"
#include "log/span_index.h"

namespace prefixsort {

// The leader's side of holder/follower.h. It keeps each follower's new lines until that one has them, and
// gives them with the answer to its question. A follower that does not ask is sent them now and then.
//
// A follower with a lease does not ask. So a group is *cleared* for its commit only once each lessee whose
// lines it has has heard of it, or that lease has ended. No other node is called, or waited for.
class LogFeed {
 public:
  struct Leader {
    uint64_t epoch = 0;
    // Whether no successor can have taken office yet.
    std::function<bool()> leads;
    // The log up to this position, which has been published.
    std::function<wal::Head(LogPosition)> head_through;
    std::function<void()> on_cleared;
  };
  struct Published {
    LogPosition position = 0;
    const PostContent* content = nullptr;
  };

  // Beyond `max_bytes` of lines, the longest queue is dropped, and its follower reads the log instead.
  LogFeed(LogHost& host, Leader leader, const wal::Head& committed, size_t max_bytes);

  // Takes the next group, once it is on enough machines. Only the end of the term can now stop its commit.
  void publish(std::span<const Published> group);
  LogPosition cleared() const;
  void note_commit(const wal::Head& committed);

  wal::Reply answer(NodeId node, const wal::Question& question);
  // Call it a few times a second.
  void look();

 private:
  struct Chunk {  // one follower's lines of one post
    LogPosition through = 0;
    bool begins_group = false;
    std::string batch;
    size_t bytes() const { return sizeof(Chunk) + batch.size(); }
  };
  struct Subscriber {
    NodeId node = kNoNode;
    LogPosition base = 0;  // `queue` has all of its lines after here
    std::deque<Chunk> queue{};
    size_t queued_bytes = 0;
    int64_t queued_us = 0;  // when the queue last began
    LogPosition held = 0;   // the most that it has said
    bool is_pushed_to = false;
    LogPosition owed = 0;     // a gate waits for it to hear of this
    LogPosition awaited = 0;  // it waits to hear that this is committed
    int64_t lease_end_us = INT64_MIN;
    int64_t barred_until_us = INT64_MIN;  // from leases, since it has let one run out on a group
    int64_t heard_us = 0;
    std::vector<BatchLine> dealt{};  // of the post that is being dealt out

    // Then the queue is of no use to it yet.
    bool is_lagging() const { return held < base; }
  };
  struct Gate {
    LogPosition start = 0;  // of its group
    std::set<uint64_t> lessees;
  };

  std::vector<uint64_t> deal(std::span<const Published> group, int64_t now_us);
  void end_gate(LogPosition start);
  void open_gates();
  void take_progress(uint64_t id, Subscriber& subscriber, const wal::Progress& progress);
  void drop_queue(Subscriber& subscriber);
  wal::News news_for(uint64_t id, const Subscriber& subscriber) const;
  void push_if_due(uint64_t id, Subscriber& subscriber);

  LogCalls calls_;
  const Leader leader_;
  const size_t max_bytes_;
  LogPosition start_;
  LogPosition committed_;
  LogPosition published_;
  bool may_have_old_leases_ = true;  // of earlier leaders
  std::unordered_map<uint64_t, Subscriber> subscribers_;
  SpanIndex index_;
  std::set<uint64_t> awaiting_;
  std::deque<Gate> gates_;
  size_t queued_bytes_ = 0;
};

}  // namespace prefixsort
