#include "node/watcher.h"

#include <bit>

namespace prefixsort {

void Watcher::step(NodeId leader) {
  const size_t nodes = node_.cluster.get()->nodes.size();
  if (!is_watched(nodes) || leader == kNoNode || steady_ms() < next_ms_) return;
  next_ms_ = steady_ms() + kWatchGapMs;
  const std::string probe = find_leader_request().SerializeAsString();
  const CallOptions options{{}, kWatchTimeoutMs, Lane::kControl};
  for (size_t at = 0; at < kWatchers; ++at) {
    const auto ward = static_cast<NodeId>((node_.self.node + watch_stride(nodes, at)) % nodes);
    node_.network.call(ward, probe, options, [=, this](const Reply& reply) {
      misses_[at] = reply.error ? misses_[at] + 1 : 0;
      // Ever more rarely, or nodes that stay down would flood the leader with reports.
      if (!std::has_single_bit(misses_[at].load())) return;
      pb::Request report;
      report.set_suspect(ward);
      node_.network.call(leader, report.SerializeAsString(), {{}, kSummonsMs, Lane::kControl},
                         [](const Reply&) {});
    });
  }
}

}  // namespace prefixsort
