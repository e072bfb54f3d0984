#pragma once

#include "catalog/keepers/keeper.h"
#include "catalog/keepers/recovery.h"
#include "simulation/nodes.h"

namespace prefixsort {

// The real keepers, in the nodes' data folders, and a new leader's real recovery from them. etcd is a map.
// The feed, which has threads, is replaced by calls that take no time.
class RealKeepers {
 public:
  RealKeepers(Timeline& time, const SimulatedNodes& nodes, ClusterFile file);

  // Returns the records, or throws if the node cannot lead yet.
  RecordMap elect(NodeId node);
  uint64_t epoch() const { return head_.epoch; }
  // etcd takes it in any case. Returns whether enough keepers have, which they do not if it `breaks_off`.
  bool write(const RecordMap& changes, bool breaks_off = false);
  // The keepers poll one another, and a leader keeps them level. Returns false if its term is over.
  bool tick(bool has_leader);

  // Returns a function that takes etcd back to now, or else empties it, and returns whether it has. It does
  // not while etcd may be alone in having a write, since the test takes that write for made.
  std::function<bool()> back_up_etcd();

 private:
  struct Etcd : OrderedRecords {
    Contents load() override { return contents; }
    void write(Stamp from, Stamp to, const RecordMap& changes, Charge charge,
               const std::vector<std::string>& leftovers) override;
    void clear(Stamp from, Stamp to) override;

    Contents contents{.is_proven = true};
  };
  struct Process {
    uint64_t life = 0;
    std::unique_ptr<Keeper> keeper;
  };

  Keeper& keeper_on(NodeId node);
  keeper::Request new_request() const;
  void add(Stamp stamp, const RecordMap& changes);
  bool bring_level(NodeId node);
  bool feed(bool breaks_off);

  Timeline& time_;
  const SimulatedNodes& nodes_;
  const std::shared_ptr<const ClusterFile> file_;
  Etcd etcd_;
  std::map<NodeId, Process> processes_;
  Stamp head_;
  keeper::Config config_;
  keeper::Request last_write_;
  bool is_in_doubt_ = false;  // the last write
  int64_t next_probe_ms_ = 0;
};

}  // namespace prefixsort
