#pragma once

#include "catalog/etcd/etcd_store.h"

namespace prefixsort {

// The writes of one term that etcd has yet to get. They follow within a moment, many in one transaction. If
// etcd refuses them, the lease ends. Thread-safe.
class EtcdBacklog {
 public:
  EtcdBacklog(EtcdStore& store, Lease& lease, Stamp head) : store_(store), lease_(lease), stored_(head) {}

  void add(Stamp stamp, const RecordMap& changes);
  // Then etcd is slower than the writes, which should wait for it.
  bool is_long() const;
  // Returns once etcd has all that was added before.
  void flush();
  // The same, and then makes this write too. Returns the bytes that this one has cost.
  uint64_t write(Stamp stamp, const RecordMap& changes, Charge charge);

 private:
  void flush_locked();
  void keep_flushing(const std::stop_token& stop);

  std::mutex store_mutex_;  // taken before `mutex_`
  EtcdStore& store_;
  Lease& lease_;
  Stamp stored_;

  mutable std::mutex mutex_;
  std::condition_variable_any added_;
  std::optional<Stamp> last_;  // of `changes_`
  RecordMap changes_;
  size_t added_bytes_ = 0;
  std::jthread thread_;
};

}  // namespace prefixsort
