#include "catalog/etcd/absent_members.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace prefixsort {

std::optional<std::string> AbsentMembers::explain(const Catalog::Options& options) {
  const auto cluster = options.cluster();
  if (cluster->local) return std::nullopt;  // its members do not run under the nodes
  keeper::Request poll;
  poll.mutable_poll();
  std::vector<std::string> names;
  for (const EtcdConfig& member : cluster->etcd) {
    const NodeId node = cluster->node_of(member);
    if (node == options.self) continue;
    options.call_peer(node, poll.SerializeAsString(), {}, [silent = silent_, node](const Reply& reply) {
      const std::scoped_lock lock(silent->mutex);
      silent->nodes.erase(node);
      if (reply.error) silent->nodes.insert(node);
    });
    const std::scoped_lock lock(silent_->mutex);
    if (silent_->nodes.contains(node)) names.push_back(cluster->nodes.at(node).name);
  }
  if (names.empty()) return std::nullopt;
  const bool is_one = names.size() == 1;
  return fmt::format(
      "etcd has no quorum, and may be waiting for {0}: start {1}. If {2} gone for good, run `prefixsort "
      "cluster "
      "recover --without {0}`",
      fmt::format("{}", fmt::join(names, ",")), is_one ? "it" : "them", is_one ? "it is" : "they are");
}

void AbsentMembers::forget() {
  const std::scoped_lock lock(silent_->mutex);
  silent_->nodes.clear();
}

}  // namespace prefixsort
