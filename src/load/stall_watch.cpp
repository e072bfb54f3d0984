#include "load/stall_watch.h"

#include "protocol/timing.h"

namespace prefixsort {
namespace {

constexpr int64_t kProbeEveryMs = 1'000;

}  // namespace

StallWatch::StallWatch(Network& network, const std::vector<NodeId>& nodes, Charge charge)
    : probes_(network, [] {}), charge_(charge) {
  for (const NodeId node : nodes) heard_ms_[node] = probed_ms_;
}

void StallWatch::check() {
  while (probes_.in_flight() > 0) {
    const auto finished = probes_.next_within(0);
    if (!finished) return;
    const auto watched = heard_ms_.find(static_cast<NodeId>(finished->tag));
    if (watched == heard_ms_.end()) continue;
    if (finished->reply.error) {
      on_silence(watched->first, *finished->reply.error);
      continue;
    }
    const pb::Hangs hangs = parse<pb::LeaderHint>(finished->reply.body).hangs();
    if (needs.disk() && hangs.disk()) {
      on_silence(watched->first, {Fault::kUnreachable, "its disk hangs"});
    } else if ((needs.input() && hangs.input()) || (needs.listing() && hangs.listing())) {
      on_silence(watched->first, {Fault::kUnreachable, "its disk or mount with the input hangs"});
    } else {
      watched->second = probed_ms_;
    }
  }
  if (steady_ms() < probed_ms_ + kProbeEveryMs) return;
  probed_ms_ = steady_ms();
  // On the other lane, so that a probe does not queue behind the data on a thin link.
  for (const auto& [node, heard_ms] : heard_ms_)
    probes_.start(node, node, find_leader_request(), {charge_, kStallMs, Lane::kControl});
}

}  // namespace prefixsort
