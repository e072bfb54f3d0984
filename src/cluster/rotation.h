#pragma once

#include "cluster/edit.h"

namespace prefixsort {

// Gives the cluster new tokens, a new authority and a new certificate. The old ones stay valid. If this is
// cut short, running it again goes on from there.
Edited begin_rotation(const Path& cluster_path, const std::optional<Path>& authority_key);
// Makes the old ones invalid. Refuses while a node that is not drained lacks the new ones.
Edited finish_rotation(const Path& cluster_path);

}  // namespace prefixsort
