#pragma once

#include <mutex>

#include "catalog/founding.h"

namespace prefixsort {

// Two majorities of three or five keepers may share just one, and a snapshot with its memory can take that
// one back in time unnoticed. So such keepers poll one another for their last writes. One that has heard from
// a majority without a break knows of every confirmed write, since a write that only a bare majority knows of
// is confirmed no sooner than another keeper's watch would break. Never waits for the disk. Thread-safe.
class KeeperWatch {
 public:
  // A watch lasts this long from a poll. So long may a write wait, and a pause go unnoticed.
  static constexpr int64_t kLeaseMs = 4000;

  struct State {
    bool is_unbroken = false;
    uint64_t spell = 0;          // rises whenever it begins anew
    Stamp heard;                 // the latest write that it knows of
    bool has_heard_all = false;  // the other keepers, within one lease in this spell
  };
  struct Round {
    NodeSet keepers;
    keeper::Request request;
  };

  KeeperWatch(NodeId self, int64_t now_ms) : self_(self), started_ms_(now_ms) {}

  // Takes this keeper's state, before the leader may learn of it.
  void follow(Founding founding, Stamp stamp, const keeper::Config& config, int64_t now_ms);
  State state(int64_t now_ms);
  // The polls to send now, if any.
  Round next_round(int64_t now_ms);
  void note_answer(NodeId keeper, const keeper::Answer& answer, int64_t sent_ms, int64_t now_ms);
  keeper::Answer serve(const keeper::Request& request, int64_t now_ms);

 private:
  struct Poller {
    int64_t polled_ms = 0;
    int64_t misled_ms = 0;  // when it was last told of an earlier write than `stamp_`
    Stamp heard{};
  };

  void check(int64_t now_ms);

  const NodeId self_;
  const int64_t started_ms_;
  std::mutex mutex_;
  Founding founding_ = kNoFounding;
  Stamp stamp_;
  std::set<NodeSet> watched_;
  State state_;
  int64_t next_round_ms_ = 0;
  std::map<NodeId, int64_t> answered_ms_;  // when the last poll that each has answered was sent
  std::map<NodeId, Poller> pollers_;
};

// Whether a write can be confirmed: more than a bare majority know of it, or their watches must have broken.
// The `level` keepers have it, and `polls` are answers to a poll that named it.
bool is_known_widely(keeper::Config config, Stamp write, const NodeSet& level, const KeeperAnswers& polls);

// Stops believing those that watch other keepers than these, or have heard of a write that nobody offers.
void doubt_watchers(KeeperAnswers& answers, const keeper::Config& config, Stamp in_etcd);

}  // namespace prefixsort
