#include "cluster/edit.h"

#include "catalog/config_bundle.h"
#include "cluster/call_nodes.h"

namespace prefixsort {
namespace {

constexpr int64_t kPullMs = 2000;
constexpr int64_t kPushMs = 5000;

}  // namespace

ClusterFile pull_config(const Path& path) {
  const ClusterFile cluster = ClusterFile::load(path);
  ClusterClient client(cluster);
  pb::Request request;
  request.mutable_exchange_config()->set_revision(cluster.revision);
  for (const auto& [node, reply] : call_nodes(client, cluster.keepers, request, kPullMs))
    if (!reply.error) install_bundle(cluster.path, parse<pb::ConfigBundle>(reply.body));
  return ClusterFile::load(path);
}

Edited push_config(const Path& path) {
  Edited edited{.cluster = ClusterFile::load(path), .absent = {}, .refusals = {}};
  ClusterClient client(edited.cluster);
  pb::Request request;
  *request.mutable_exchange_config() = read_bundle(edited.cluster.path);
  for (const auto& [node, reply] : call_nodes(client, all_nodes(edited.cluster), request, kPushMs)) {
    if (reply.error && reply.error->fault() == Fault::kUnreachable) {
      if (!edited.cluster.nodes[node].drained) edited.absent.push_back(client.node_name(node));
    } else if (reply.error) {
      edited.refusals.emplace_back(reply.error->what());
    } else if (parse<pb::ConfigBundle>(reply.body).checksum() != request.exchange_config().checksum()) {
      edited.refusals.push_back(client.node_name(node) + " has another change, made at the same time");
    }
  }
  return edited;
}

Edited edit_cluster(const Path& path, const std::function<void(ClusterFile&)>& change) {
  const Path whole_path = pull_config(path).path;
  {
    // The file is read again under the lock, so that two edits cannot lose one another.
    const File lock = lock_folder(whole_path.parent_path());
    ClusterFile cluster = ClusterFile::load(whole_path);
    change(cluster);
    cluster.save();
  }
  return push_config(whole_path);
}

}  // namespace prefixsort
