#pragma once

#include <optional>

#include "catalog/cluster_file.h"

namespace prefixsort {

// etcd's members refuse a peer whose host is not in the certificate, and say nothing. If that is so for most
// of them, returns the cause and what to do.
std::optional<std::string> explain_moved_members(const ClusterFile& cluster);

}  // namespace prefixsort
