#include "node/config_sync.h"

#include "base/log.h"
#include "catalog/config_bundle.h"

namespace prefixsort {

pb::ConfigBundle ConfigSync::exchange(const pb::ConfigBundle& offer) {
  const auto cluster = node_.cluster.get();
  // The usual case, which must be cheap for the leader of thousands.
  if (offer.revision() == cluster->revision && offer.cluster_file().empty()) return offer;
  install_bundle(cluster->path, offer);
  node_.cluster.poll();
  return read_bundle(cluster->path, offer.revision());
}

void ConfigSync::step(NodeId leader) {
  constexpr int64_t kHeartbeatsPerCheck = 25;
  const auto cluster = node_.cluster.get();
  const size_t nodes = cluster->nodes.size();
  // The leader may be a node that this file does not have yet.
  const NodeId peer = leader < nodes ? leader : static_cast<NodeId>(random_id() % nodes);
  if (peer == node_.self.node || steady_ms() < next_ms_) return;
  next_ms_ = steady_ms() + heartbeat_gap_ms(nodes);
  const auto send = [&](pb::ConfigBundle offer) {
    pb::Request request;
    *request.mutable_exchange_config() = std::move(offer);
    return parse<pb::ConfigBundle>(
        node_.network.call(peer, request.SerializeAsString(), {{}, silence_limit_ms(nodes), Lane::kControl})
            .body);
  };
  try {
    pb::ConfigBundle own;
    own.set_revision(cluster->revision);
    const pb::ConfigBundle theirs = send(own);
    next_ms_ = steady_ms() + kHeartbeatsPerCheck * heartbeat_gap_ms(nodes);
    if (theirs.revision() < cluster->revision) send(read_bundle(cluster->path));
    install_bundle(cluster->path, theirs);
  } catch (const Error& error) {
    if (error.fault() != Fault::kUnreachable) log("cluster_file_not_shared", "{}", error.what());
  }
}

}  // namespace prefixsort
