#include "load/stall_watch.h"

#include <algorithm>

#include "base/clock.h"

namespace prefixsort {
namespace {

constexpr int64_t kProbeEveryMs = 1'000;
constexpr int64_t kSilenceMs = 5'000;

}  // namespace

StallWatch::StallWatch(Network& network, std::vector<NodeId> nodes, Charge charge)
    : probes_(network, [] {}),
      nodes_(std::move(nodes)),
      charge_(charge),
      next_probe_ms_(steady_ms() + kProbeEveryMs) {}

void StallWatch::check() {
  while (probes_.in_flight() > 0) {
    const auto finished = probes_.next_within(0);
    if (!finished) return;
    const bool watched = std::ranges::find(nodes_, finished->tag) != nodes_.end();
    if (watched && finished->reply.error) throw Error(*finished->reply.error);
  }
  if (steady_ms() < next_probe_ms_) return;
  next_probe_ms_ = steady_ms() + kProbeEveryMs;
  // On the other lane, so that a probe does not queue behind the data on a thin link.
  for (const NodeId node : nodes_)
    probes_.start(node, node, find_leader_request(), {charge_, kSilenceMs, Lane::kControl});
}

}  // namespace prefixsort
