#include "cluster/node_start.h"

#include <thread>

#include "base/log.h"
#include "catalog/config/tokens.h"
#include "client/cluster_client.h"
#include "cluster/layout.h"
#include "node/config_sync.h"

namespace prefixsort {
namespace {

// The host's file, if it has an edit by which the node cannot be reached or find its data as agreed.
std::optional<ClusterFile> find_proposed_move(const AgreedConfig& agreed, NodeId self) {
  const auto state = agreed.get();
  const ClusterFile& cluster = state->cluster;
  const std::string text = read_file(cluster.path);
  const ClusterFile file = ClusterFile::parse(cluster.path, text);
  if (includes(state->bundle, text) || file.revision < cluster.revision || self >= file.nodes.size())
    return std::nullopt;
  const bool stays = self < cluster.nodes.size() && file.tls == cluster.tls &&
                     file.nodes[self].address == cluster.nodes[self].address &&
                     file.nodes[self].dir == cluster.nodes[self].dir;
  return stays ? std::nullopt : std::optional(file);
}

// Answers only exchanges of bundles, at the node's address in `proposed`, for as long as it `waits`.
void listen_while(AgreedConfig& agreed, NodeId self, const ClusterFile& proposed, const std::string& advice,
                  const std::function<bool(ConfigSync&)>& waits) {
  std::optional<ConfigSync> sync;  // outlives the network's thread
  Network network({.self = {self, random_id()},
                   .listen = proposed.nodes[self].address,
                   .secrets = tokens_of(*agreed.cluster()),
                   .tls = proposed.tls,
                   .address_of = [&](NodeId node) {
                     return node < proposed.nodes.size() ? proposed.nodes[node].address
                                                         : agreed.cluster()->nodes.at(node).address;
                   }});
  sync.emplace(agreed, network, self);
  network.serve([&, &sync = *sync](const std::shared_ptr<Incoming>& call) {
    answer_or_refuse(*call, [&] {
      const auto request = parse<pb::Request>(call->body);
      if (request.has_exchange_config())
        return sync.exchange(request.exchange_config(), call->from.node).SerializeAsString();
      if (!request.has_find_leader()) throw Error(Fault::kUnreachable, advice);
      pb::LeaderHint hint;
      hint.set_obstacle(advice);
      return hint.SerializeAsString();
    });
  });
  for (bool goes_on = true; goes_on;) {
    sync->catch_up();
    goes_on = waits(*sync);
    std::this_thread::sleep_for(std::chrono::milliseconds(500));  // in which the command ends, too
  }
}

void await_agreement(AgreedConfig& agreed, NodeId self, const ClusterFile& proposed) {
  check_moved_nodes(*agreed.cluster(), proposed, self);
  const std::string advice = fmt::format(
      "{} waits, since an edit of its cluster file moves it: run `prefixsort cluster sync` from the edited "
      "folder, or install the folder of a new `prefixsort cluster init`",
      proposed.nodes[self].name);
  log("edit_not_agreed", "{}", advice);
  listen_while(agreed, self, proposed, advice,
               [&](ConfigSync&) { return find_proposed_move(agreed, self).has_value(); });
}

void await_secrets(AgreedConfig& agreed, NodeId self, const ClusterFile& later) {
  const std::string advice = fmt::format(
      "{} has missed the beginning of a rotation, and waits for the keepers to call it at {}: if they "
      "cannot, "
      "copy the cluster's current folder to its host, and restart it",
      later.nodes[self].name, later.nodes[self].address);
  log("secrets_awaited", "{}", advice);
  listen_while(agreed, self, later, advice,
               [&](ConfigSync& sync) { return sync.find_withheld_file() == later; });
}

}  // namespace

void settle_config(AgreedConfig& agreed, NodeId self) {
  if (!agreed.cluster()->local) {
    ClusterClient client(*agreed.cluster());
    ConfigSync sync(agreed, client.network(), self);
    for (sync.catch_up(); const auto later = sync.find_withheld_file(); sync.catch_up())
      await_secrets(agreed, self, *later);
    if (const auto proposed = find_proposed_move(agreed, self)) await_agreement(agreed, self, *proposed);
    const auto state = agreed.get();
    if (!is_from_command(state->bundle)) check_moved_nodes({}, state->cluster, self);
    if (!includes(state->bundle, read_file(state->cluster.path)))
      log("edit_not_agreed", "the edit of {} counts only once `prefixsort cluster sync` has sent it",
          state->cluster.path.string());
  }
  agreed.pin_nodes();
}

}  // namespace prefixsort
