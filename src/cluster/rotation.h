#pragma once

#include "cluster/edit.h"

namespace prefixsort {

// Gives the cluster new tokens, a new authority and a new certificate. The old ones stay valid. If this is
// cut short, running it again goes on from there.
Edited begin_rotation(const Path& cluster_path, const std::optional<Path>& authority_key);
// Makes the old ones invalid, and returns once no node or etcd member accepts them. Refuses while a member,
// or a node that is not drained, is down. It too goes on from where it was cut short.
Edited finish_rotation(const Path& cluster_path);

}  // namespace prefixsort
