#include "node/context.h"

#include "catalog/config/agreed_config.h"
#include "catalog/config/tokens.h"

namespace prefixsort {

NodeContext::NodeContext(const ClusterFile& file, NodeId id)
    : cluster(file),
      self{id, random_id()},
      name(file.nodes[id].name),
      limits(file),
      store(file.nodes[id].dir, name),
      buffers{static_cast<int64_t>(limits.spill_bytes), limits.chunk_bytes, store.scratch(),
              limits.merge_bytes, static_cast<int64_t>(limits.spill_bytes / 8)},
      network(
          {.self = self,
           .listen = file.nodes[id].address,
           .secrets = tokens_of(file),
           .tls = file.tls,
           .address_of =
               [this](NodeId node) {
                 const auto now = cluster.get();
                 if (node >= now->nodes.size()) {
                   fail(Fault::kUnreachable, "{} lacks a newer node; it fetches the new one shortly",
                        now->path.string());
                 }
                 return now->nodes[node].address;
               },
           .node_count = [this] { return cluster.get()->nodes.size(); },
           .may_relay = [agreed = file.agreed](const std::string& token) { return agreed->accepts(token); },
           .lacks_reply_room = [this] { return reply_room.has_waiters(); },
           .ended_secrets = [agreed = file.agreed] { return agreed->get()->ended_tokens; }}) {}

pb::Receipt NodeContext::receipt(const pb::FileName& file) const {
  pb::Receipt receipt = store.receipt(file);
  receipt.set_node(self.node);
  receipt.set_incarnation(self.incarnation);
  return receipt;
}

}  // namespace prefixsort
