#pragma once

#include <deque>

#include "catalog/etcd/etcd_backlog.h"
#include "catalog/keepers/read_lease.h"
#include "catalog/keepers/recovery.h"

namespace prefixsort {

// Keeps every keeper level with the leader during one term, on a thread a keeper. One that has missed more
// than the last few writes, or comes back empty or old, is sent the whole catalogue. Ends the lease if a
// keeper knows a later leader, or if a quorum stays out of reach.
class KeeperFeed {
 public:
  KeeperFeed(const KeeperGroup& group, EtcdAccess& access, EtcdBacklog& backlog, Lease& lease,
             const Recovered& start);
  ~KeeperFeed();  // ends the lease

  // Passes on the next write. If it is visible to readers, `settle` must follow.
  void add(Stamp stamp, const RecordMap& changes, Charge charge, bool is_visible);
  // Returns once a quorum has synced the last write. Throws kStale.
  void await_quorum();
  // Whether every keeper has accepted the last write, and so knew of no later leader then.
  bool have_all_taken_last();
  // Returns once no snapshot of one keeper could hide this write, which a quorum has. Throws kStale.
  void await_watchers(Stamp write, const keeper::Config& config);
  // Returns once no read lease can hide this write, which a quorum has. Throws kStale.
  void recall_leases(Stamp write);
  // Those that the keepers have named since the last call. Job 0 stands for all, if too many may have
  // forgotten.
  OpenedVersions take_opened();
  // The keepers learn of it with the next call, which is made at once if it `is_last` for now.
  void settle(bool is_last);
  // The last write that a quorum has, before any that has yet to be settled.
  Stamp settled() const { return {epoch_, settled_}; }
  // On the boot clock. See `kLeaderTrustMs`.
  int64_t trusted_until_ms() const { return trusted_until_ms_; }
  // Asks the keepers afresh, and throws kDisk if too few have room for a write of this size.
  void require_room(uint64_t bytes);
  // Makes this the config of the writes to come.
  void set_config(keeper::Config config);
  // These nodes are kept level too, though they are not keepers yet.
  void set_learners(NodeSet learners);
  // Waits a moment for news of the keepers, and then tells how they are.
  KeeperHealth await_health();
  void wake() {
    changed_.notify_all();
    work_.notify_all();
  }

 private:
  struct Write {
    Stamp previous;
    std::shared_ptr<const keeper::Request> request;
    size_t size_bytes = 0;
  };
  struct Follower {
    std::optional<Stamp> stamp;  // only if it answers, and is sound
    Stamp synced{};              // the last that it had
    Stamp offered{};             // the last that it may have had from this leader
    Stamp taken{};               // the last append that it has accepted
    bool answers = true;
    int64_t progress_ms = 0;
    int64_t asked_ms = INT64_MIN;  // when the last call was sent that found it sound
    uint64_t incarnation = 0;
    int64_t restarted_ms = INT64_MIN;  // when its incarnation was last seen to change
    uint64_t room_bytes = 0;
    uint64_t room_checks_seen = 0;  // as `failures_seen`
    bool verified = false;
    std::chrono::milliseconds verify_gap{};  // grows while the keeper's watch is broken
    bool failed = false;
    bool is_being_filled = false;  // so it needs all writes since the snapshot that it is sent
    uint64_t failures_seen = 0;    // `failures_` when the last call that it answered was sent
    std::jthread thread{};
  };

  void start_followers();
  void follow(NodeId keeper);
  void note_failure(NodeId keeper, const std::exception& error);
  void step(NodeId keeper, bool& known);
  keeper::Request new_request() const;
  keeper::Answer ask(NodeId keeper, const keeper::Request& request, Charge charge = {});
  void send_everything(NodeId keeper);
  void renew_trust();
  void bar(const std::vector<keeper::Lessee>& processes);
  void note_progress(NodeId keeper);
  void check_quorum_in_reach();
  NodeSet followers_where(const std::function<bool(const Follower&)>& holds) const;

  const KeeperGroup& group_;
  EtcdAccess& access_;
  EtcdBacklog& backlog_;
  Lease& lease_;
  const uint64_t epoch_;
  const Founding founding_;

  mutable std::mutex barred_mutex_;
  std::map<std::pair<NodeId, uint32_t>, int64_t> barred_until_ms_;  // by node and life

  std::mutex mutex_;
  std::condition_variable changed_;
  std::condition_variable work_;  // for the followers' threads, so that one's answer does not wake the rest
  Stamp head_;
  std::atomic<uint64_t> settled_ = 0;  // a sequence number
  std::atomic<int64_t> trusted_until_ms_ = INT64_MIN;
  int unsettled_writes_ = 0;
  Stamp durable_;  // the last write that `await_quorum` has passed
  Lessees lessees_;
  std::map<Opening, int64_t> opened_ms_;
  std::optional<int64_t> forgotten_ms_;  // the last `restarted_ms`, until all versions were named for it
  Charge charge_;                        // of the last write, until that is confirmed
  std::deque<Write> recent_;
  size_t recent_bytes_ = 0;
  keeper::Config config_;
  Stamp known_;         // the last write that `await_watchers` has passed
  Stamp config_after_;  // the last write before the config's
  NodeSet learners_;
  NodeSet fed_;            // the config's members and the learners
  uint64_t failures_ = 0;  // how often a keeper has begun to fail
  uint64_t room_checks_ = 0;
  std::map<NodeId, Follower> followers_;
};

}  // namespace prefixsort
