#pragma once

#include <condition_variable>
#include <list>

#include "catalog/config/agreed_config.h"
#include "client/cluster_client.h"
#include "http/lookup_share.h"
#include "http/lookup_statistics.h"
#include "http/request_head.h"

namespace prefixsort {

// What the requests at one node share: a client of the cluster, which exists only while requests come,
// and limits on the transfers of keys and their memory. Thread-safe.
class Gateway {
 public:
  Gateway(const ClusterFile& cluster, HostNode host);

  const Path& scratch() const { return scratch_; }
  NodeId self() const { return host_.self; }
  size_t max_connections() const { return max_connections_; }
  LookupStatistics& lookups() { return lookups_; }

  // What the request's token allows. Null if it has no valid one.
  std::shared_ptr<const Grant> access_of(const RequestHead& request) const;
  // Waits a while for the node to be sure that `access_of` goes by the current tokens. With a lease it only
  // reads the clock.
  bool await_current_tokens() const;
  // Call it before anything is shown or done by a lease, for a request that came at that `steady_us`.
  void check_clock(int64_t came_us);
  bool has_checked_clock(int64_t since_us) const;

  std::shared_ptr<ClusterClient> client();
  // Drops what has gone unused. True once there is no client left.
  bool tidy();

  // A request that has no turn holds only a few copies of its text, for every connection may have one. What
  // it makes of that text, such as lists, keys and compiled filters, waits for the turn and ends with it.
  // Each of these throws HttpError if it cannot be had.
  using Slot = std::shared_ptr<void>;
  // The memory to move any amount of keys, at the client's pace. Waits a while for it.
  Slot take_turn();
  // The same, but null unless one is free now.
  Slot try_turn();
  // For a transfer that has only to wait from now on.
  static Slot only_place_of(const Slot& turn);
  // The memory and the CPU to read a few keys. It is never held while waiting for a client.
  Slot take_lookup_turn();
  // The memory to find and upload the lines that a request removes. Posts that have turns may wait for it.
  Slot take_removal_turn();
  // The memory to look up the lines of a short post, which may replace others.
  Slot take_checking_turn();
  // The memory to list jobs, tables or the like, which is a share of the leader's.
  Slot take_listing_turn();
  // The right to keep a connection for long. Some connections are always left for look-ups.
  Slot take_long_stay();
  // For a look-up that got none, to try whether its client is quick.
  Slot take_short_stay();
  // A long stay, to send a download. These leave places for look-ups.
  Slot take_transfer_place();
  // The same, to wait for a lost range. These never crowd out transfers.
  Slot take_waiting_place();
  // The same, to wait for a job. These leave places for transfers and for look-ups.
  Slot take_polling_place();

  // For an upload that has a turn. One at a time gets more than a turn's memory pays for.
  struct Threads {
    size_t count = 0;
    std::unique_lock<std::mutex> right;
  };
  Threads take_upload_threads();

 private:
  class Quota {
   public:
    explicit Quota(size_t size) : free_(size) {}
    Slot take(std::chrono::seconds patience, std::string_view rivals);

   private:
    struct Waiter {
      int64_t came_ms;
      int64_t taken_before;
    };
    bool is_hopeless() const;

    std::mutex mutex_;
    std::condition_variable freed_;
    size_t free_;
    int64_t taken_ = 0;  // in all
    std::list<Waiter> waiters_;
  };

  const HostNode host_;
  Path scratch_;
  const AgreedConfig& agreed_;
  std::shared_ptr<ReadBudget> read_budget_ = std::make_shared<ReadBudget>();
  size_t max_connections_;
  Quota turns_;
  Quota lookup_turns_;
  Quota removal_turns_;
  Quota checking_turns_;
  Quota listing_turns_{2};
  Quota long_stays_;
  Quota short_stays_{max_connections_ / 16};
  Quota waiting_places_{max_connections_ / 8};
  Quota polling_places_{max_connections_ / 2};
  Quota transfers_;  // that have a turn or wait for one, and waits for jobs
  size_t most_upload_threads_;
  std::mutex large_upload_;
  LookupStatistics lookups_;
  LookupShare lookup_share_;
  std::mutex mutex_;
  std::shared_ptr<ClusterClient> client_;
  std::shared_ptr<const ClusterFile> clients_cluster_;
  int64_t last_used_ms_ = 0;
  int64_t next_tidying_ms_ = 0;
};

}  // namespace prefixsort
