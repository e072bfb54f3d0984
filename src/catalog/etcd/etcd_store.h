#pragma once

#include <optional>
#include <unordered_map>

#include "catalog/etcd/lease.h"
#include "catalog/stamp.h"

namespace prefixsort {

// What a new leader needs of etcd. The simulation has a map in its place.
class OrderedRecords {
 public:
  struct Contents {
    Stamp head;
    RecordMap records{};
    std::vector<std::string> leftovers{};  // etcd's keys of the pieces that an unfinished write has left
    bool is_damaged = false;               // on every member that was asked, so there are no records
    bool is_proven = false;                // there is a digest, and no member was found to contradict it
  };
  virtual ~OrderedRecords() = default;

  // Reads everything, from a member that has it undamaged. Call it before `write`.
  virtual Contents load() = 0;
  // Each of these throws kStale unless the head is `from`, and moves it to `to`.
  virtual void write(Stamp from, Stamp to, const RecordMap& changes, Charge charge,
                     const std::vector<std::string>& leftovers) = 0;
  virtual void clear(Stamp from, Stamp to) = 0;
};

// The catalogue as etcd holds it. Every change is one compare-and-swap on the lease and on the *head*,
// the stamp of the last write, so repeating it is safe and an etcd that has lost a write is noticed.
// All calls go on trying while the lease holds. For one thread at a time.
class EtcdStore : public OrderedRecords {
 public:
  struct Snapshot {
    Stamp head;
    uint64_t revision = 0;
    std::optional<uint64_t> digest;  // releases up to 0.6.0 wrote none
  };
  using Visit = std::function<void(std::string key, std::string value)>;

  EtcdStore(EtcdAccess& access, const Lease& lease) : access_(access), etcd_(access), lease_(lease) {}

  // Also proves that the lease is still the leader's.
  Snapshot snapshot();
  // Visits each record, and then throws kCorrupt if they are not those that were written.
  void scan(const Snapshot& snapshot, const Visit& visit, std::vector<std::string>* leftovers = nullptr);
  Contents load() override;
  void write(Stamp from, Stamp to, const RecordMap& changes, Charge charge,
             const std::vector<std::string>& leftovers) override;
  void clear(Stamp from, Stamp to) override;

  uint64_t wire_bytes() const { return etcd_.wire_bytes(); }

 private:
  void transact(Stamp from, Stamp to, nlohmann::json operations, Charge charge);

  void note(const std::string& key, std::string_view value);
  uint64_t digest_at(Stamp head) const;

  EtcdAccess& access_;
  EtcdClient etcd_;
  const Lease& lease_;
  std::unordered_map<uint64_t, uint64_t> hashes_;  // of each record, by that of its key
  uint64_t sum_ = 0;                               // of those
};

}  // namespace prefixsort
