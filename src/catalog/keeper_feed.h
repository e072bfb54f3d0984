#pragma once

#include <deque>

#include "catalog/etcd_store.h"
#include "catalog/keeper_group.h"

namespace prefixsort {

// Keeps every keeper level with etcd during one term, on a thread a keeper. One that has missed more
// than the last few writes, or comes back empty or old, is sent the whole catalogue. Ends the lease if a
// keeper knows a later leader, or if a majority stays out of reach.
class KeeperFeed {
 public:
  // etcd's head must already be `head`, the first stamp of the term, which follows `previous` unchanged.
  KeeperFeed(const KeeperGroup& group, EtcdAccess& access, Lease& lease, Stamp previous, Stamp head);
  ~KeeperFeed();  // ends the lease

  // Passes on the write that etcd has just ordered.
  void add(Stamp stamp, const RecordMap& changes, Charge charge);
  // Returns once a majority has synced the last write. Throws kStale.
  void await_majority();

 private:
  struct Write {
    Stamp previous;
    std::shared_ptr<const keeper::Request> request;
    size_t size_bytes = 0;
  };
  struct Follower {
    std::optional<Stamp> stamp;  // only if it answers, and is sound
    bool answers = true;
    int64_t progress_ms = 0;
  };

  void follow(size_t keeper);
  void step(size_t keeper, bool& known);
  keeper::Answer ask(size_t keeper, const keeper::Request& request, Charge charge = {});
  void send_everything(size_t keeper);
  void note_progress(size_t keeper);
  void check_majority_in_reach();
  size_t count_level() const;

  const KeeperGroup& group_;
  EtcdAccess& access_;
  Lease& lease_;
  const uint64_t epoch_;

  std::mutex mutex_;
  std::condition_variable changed_;
  Stamp head_;
  Charge charge_;  // of the last write, until that is confirmed
  std::deque<Write> recent_;
  size_t recent_bytes_ = 0;
  std::vector<Follower> followers_;
  std::vector<std::thread> threads_;
};

}  // namespace prefixsort
