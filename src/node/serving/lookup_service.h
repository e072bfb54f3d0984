#pragma once

#include "catalog/clock_witness.h"
#include "client/host_node.h"
#include "node/serving/open_segments.h"
#include "node/serving/stand_in.h"

namespace prefixsort {

// What a node does for other nodes' look-ups, and for its own. Thread-safe.
class LookupService {
 public:
  LookupService(NodeContext& node, Catalog& catalog, std::function<NodeId()> leader)
      : node_(node), catalog_(catalog), leader_(std::move(leader)) {}

  // False if the request is none of its own. Only for the network's thread.
  bool route(const std::shared_ptr<Incoming>& call, const std::shared_ptr<const pb::Request>& request);
  HostNode host();
  ClockWitnesses& witnesses() { return witnesses_; }
  // Call it about once a second.
  void sweep();

 private:
  // The leader's answer to an `open_group`, or the calls that wait for it.
  struct Group {
    std::optional<std::string> answer;
    std::vector<std::shared_ptr<Incoming>> waiting;
    int64_t asked_ms = steady_ms();
  };
  void read(const std::shared_ptr<Incoming>& call, const std::shared_ptr<const pb::Request>& request);
  std::string with_clock(std::string page, const pb::ReadBlocks& read) const;
  void pass_group_on(const std::shared_ptr<Incoming>& call, pb::Request request);

  NodeContext& node_;
  Catalog& catalog_;
  std::function<NodeId()> leader_;
  ClockWitnesses witnesses_{node_.self.node};
  OpenSegments segments_{node_};
  StandIn stand_in_{node_, catalog_};
  std::mutex mutex_;
  std::map<uint64_t, Group> groups_;              // by checksum
  Workers reads_{node_.limits.serving_threads};   // so that no read queues behind an upload
  Workers lookups_{node_.limits.lookup_threads};  // nor a look-up behind a download
};

}  // namespace prefixsort
