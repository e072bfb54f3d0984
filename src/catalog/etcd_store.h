#pragma once

#include "catalog/lease.h"
#include "catalog/stamp.h"

namespace prefixsort {

// The catalogue as etcd holds it. Every change is one compare-and-swap on the lease and on the *head*,
// the stamp of the last write, so repeating it is safe and an etcd that has lost a write is noticed.
// All calls go on trying while the lease holds. For one thread at a time.
class EtcdStore {
 public:
  struct Snapshot {
    Stamp head;
    uint64_t revision = 0;
  };
  using Visit = std::function<void(std::string key, std::string value)>;

  EtcdStore(EtcdAccess& access, const Lease& lease) : etcd_(access), lease_(lease) {}

  // Also proves that the lease is still the leader's.
  Snapshot snapshot();
  // Visits each record. Returns etcd's keys of any pieces that an unfinished write has left.
  std::vector<std::string> scan(const Snapshot& snapshot, const Visit& visit);
  // One record's value, or nothing.
  std::string read(const Snapshot& snapshot, const std::string& key);

  // Each of these throws kStale unless the head is `from`, and moves it to `to`.
  void write(Stamp from, Stamp to, const RecordMap& changes, Charge charge,
             const std::vector<std::string>& leftovers = {});
  void clear(Stamp from, Stamp to);

  uint64_t wire_bytes() const { return etcd_.wire_bytes(); }

 private:
  std::vector<std::string> scan(const Snapshot& snapshot, std::string begin, std::string_view end,
                                const Visit& visit);
  void transact(Stamp from, Stamp to, nlohmann::json operations, Charge charge);

  EtcdClient etcd_;
  const Lease& lease_;
};

}  // namespace prefixsort
