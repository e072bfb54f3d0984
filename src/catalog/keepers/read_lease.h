#pragma once

#include <atomic>
#include <mutex>

#include "catalog/keepers/keeper_watch.h"
#include "protocol/ids.h"

// A *read lease* lets a node answer from what it has cached of the catalogue (Gray and Cheriton, 1989). A
// write is *visible* if it changes what a read gives.
//
// 1. A node that has readers polls the keepers. Each notes the node, and names its last visible write. The
//    answers of a write quorum make a lease, which counts from the moment of asking.
// 2. A keeper that takes a visible write tells the leader whom it has noted.
// 3. The leader *recalls* those leases, or waits for their end. Only then is the write confirmed, and shown.
//
// Two quorums share a keeper, so each lease either names the write or is recalled. No leader is needed to
// renew one. journal/read-leases.md has the argument, and what it assumes of clocks. These classes have no
// clock or socket of their own.
//
// A version that a keeper opens in the leader's place is noted by a quorum in the same way. So the leader has
// heard of its reader by the end of any write that drops it.
namespace prefixsort {

// A keeper gets at most 250 polls a second.
constexpr int64_t read_lease_gap_ms(size_t nodes) {
  return std::max<int64_t>(500, 4 * static_cast<int64_t>(nodes));
}
constexpr int64_t read_lease_ms(size_t nodes) { return read_lease_gap_ms(nodes) + 1500; }
// A little less than others wait, in case their clocks run faster.
constexpr int64_t trusted_ms(int64_t wait_ms) { return wait_ms - (wait_ms / 32); }
// For this long beyond a lease, a leader may go on showing the state before a write that it is making.
constexpr int64_t kUnsettledMs = 8000;

// Only its rules, and its last term, which tells its history from any other.
std::string brief_config(const std::string& config);

// The node's side. Thread-safe.
class ReadLease {
 public:
  // It is renewed until it has gone unused for this long.
  static constexpr int64_t kIdleMs = 15'000;

  ReadLease(NodeId self, uint32_t life);

  // Whether the state with this stamp may be shown to a read that has begun, by a lease that was asked for
  // after `doubted_ms`.
  bool covers(Stamp stamp, int64_t now_ms, int64_t doubted_ms = INT64_MIN);
  // The polls to send now, if any.
  KeeperWatch::Round next_round(std::span<const NodeId> keepers, size_t nodes, int64_t now_ms);
  void note_answer(NodeId keeper, const keeper::Answer& answer, int64_t sent_ms, int64_t now_ms);
  keeper::Answer recall(Stamp write, int64_t now_ms);

 private:
  struct Promise {
    uint64_t config = 0;  // its checksum
    Stamp visible;
    int64_t end_ms = 0;
  };

  keeper::Lessee self_;
  std::mutex mutex_;
  int64_t wanted_until_ms_ = 0;
  int64_t next_round_ms_ = 0;
  NodeSet members_;  // by the last answer; the cluster file may name others
  std::map<NodeId, Promise> promises_;
  int64_t asked_ms_ = 0;
  int64_t end_ms_ = 0;
  uint64_t epoch_ = 0;
  Stamp visible_;
  Stamp recalled_;
  int64_t recalled_ms_ = 0;
};

// The keeper's side. Thread-safe, and never waits for the disk.
class LeaseGrants {
 public:
  explicit LeaseGrants(int64_t now_ms) : started_ms_(now_ms) {}

  void set_nodes(size_t nodes) { lease_ms_ = read_lease_ms(nodes); }
  // Takes the keeper's state from its answer to a leader, and adds the lessees if that needs them.
  void follow(const keeper::Request& request, uint64_t watch_spell, keeper::Answer& answer, int64_t now_ms,
              std::string log_head = {});
  // Refuses unless a leader has found this process up to date, so no old disk or snapshot counts. After a
  // break in its watch, all the other keepers together can find that too.
  keeper::Answer serve(const keeper::Lessee& reader, const KeeperWatch::State& watch, int64_t now_ms,
                       const std::vector<Opening>& opened = {});
  // Refuses as that does, and also while it knows of a write that it lacks. It gives no lease.
  keeper::Answer say_log_head(const KeeperWatch::State& watch) const;

  Stamp visible() const;
  // Whether this keeper would still give readers the same records.
  bool shows(const KeeperSnapshot& snapshot) const;

 private:
  bool is_believed(const KeeperWatch::State& watch) const;
  void forget_lapsed_pins(int64_t now_ms);

  const int64_t started_ms_;
  std::atomic<int64_t> lease_ms_ = read_lease_ms(1);
  mutable std::mutex mutex_;
  std::string config_;
  std::string log_head_;
  int64_t new_rules_until_ms_ = 0;  // the end of the leases that were given under other keepers
  Stamp stamp_;
  Stamp visible_;
  std::optional<int64_t> unsettled_since_ms_;
  std::optional<int64_t> led_ms_;  // when it last answered a leader
  std::optional<uint64_t> verified_spell_;
  std::map<std::pair<NodeId, uint32_t>, int64_t> ends_ms_;  // by node and life
  std::map<std::pair<NodeId, uint32_t>, int64_t> barred_until_ms_;
  std::map<Opening, int64_t> opened_ms_;  // until a leader has been told
};

// The leader's side: the processes whose leases may not have ended.
class Lessees {
 public:
  void add(const keeper::Answer& answer, size_t nodes, int64_t now_ms);
  // Forgets those that have ended, and returns how long the rest last.
  int64_t expire(int64_t now_ms);
  NodeSet nodes() const;
  // The last visible write that those keepers have, which a recall must name.
  Stamp visible() const { return visible_; }
  // Takes the answers to a recall.
  void release(const KeeperAnswers& answers);
  // Those of these that have been given a new lease since. A process that is dead or cut off gets none.
  std::vector<keeper::Lessee> renewed_in(const Lessees& later) const;

 private:
  Stamp visible_;
  std::map<std::pair<NodeId, uint32_t>, int64_t> ends_ms_;
};

// Whether these answers to a reader's poll prove that the snapshot is durable, and that nobody may show a
// later or an earlier state.
bool vouch_for(const KeeperSnapshot& snapshot, const KeeperAnswers& answers);

}  // namespace prefixsort
