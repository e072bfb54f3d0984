#pragma once

#include "catalog/config/config_bundle.h"

namespace prefixsort {

// Whoever has the token can add a node, a root or a created token, and so keep a way in. So the holder of the
// authority's key approves each, and a rotation refuses while any lacks that. A command approves what it adds
// itself, if it has that key.

// The ways in that one revision has: for each its whole text, and what to call it.
using Openings = std::map<std::string, std::string>;
Openings openings_of(const ClusterFile& cluster, const Secrets& secrets);

// Approves all, and returns the names of those that lacked it. Throws unless the key is the authority's.
std::vector<std::string> approve_all(const ClusterFile& cluster, Secrets& secrets, const Path& authority_key);
// Keeps the approvals of `before`, and approves what has been added since. Does nothing without the key.
void approve_change(const Openings& before, const Secrets& earlier, const ClusterFile& cluster,
                    Secrets& secrets, const std::optional<Path>& authority_key);
void require_approval(const ClusterFile& cluster, Secrets secrets, const Path& authority_key);

}  // namespace prefixsort
