#pragma once

#include "client/json.h"
#include "client/node_work.h"

// A node that lacks a mount writes to its own disk, and one with an old mount or endpoint to another server.
// Neither can tell. So each output root has an *identity*: a mark (export/marks.h) that lies in it, and that
// the catalogue records. See journal/output-root-identity.md.
namespace prefixsort {

// From now on, `work` goes only to nodes that find the identity of the target's root, which this returns.
// A root that has none gets one if the machines agree.
pb::OutputRoot admit_by_identity(NodeWork& work, const std::string& target);
// A copy of a root has its identity too. This throws if machines that find the identity differ on a new mark,
// or too few find it, and admits only nodes that do. It stays among the target's drafts, for the caller to
// clear, as by the request that this returns.
pb::Request rule_out_copies(NodeWork& work, const pb::OutputRoot& root, const std::string& target);
// For a read, which needs no identity. Throws if the target's root has one, and these nodes see a root
// without it. The caller must admit nodes anew.
void rule_out_old_root(NodeWork& work, const std::set<NodeId>& readers, const std::string& target);

struct NamedRoot {
  pb::OutputRoot root;
  std::vector<std::string> nodes;  // that see it
};
// Gives a new identity to the root as the node sees it, or with no node, as all machines do.
NamedRoot set_output_root(ClusterClient& client, const std::string& path, const std::string& node);
pb::OutputRootList list_output_roots(ClusterClient& client);

Json output_root_json(const pb::OutputRoot& root);
Json output_roots_json(const pb::OutputRootList& list);

}  // namespace prefixsort
