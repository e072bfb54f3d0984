#pragma once

#include <optional>

#include "catalog/config/cluster_file.h"

namespace prefixsort {

// The hosts of those addresses that the certificate does not name.
std::vector<std::string> unnamed_hosts(std::string_view pem, const std::vector<std::string>& addresses);
// etcd's members refuse a peer whose host is not in the certificate, and say nothing. If that is so for most
// of them, returns the cause and what to do.
std::optional<std::string> explain_moved_members(const ClusterFile& cluster);

}  // namespace prefixsort
