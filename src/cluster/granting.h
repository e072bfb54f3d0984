#pragma once

#include "catalog/config/cluster_file.h"
#include "catalog/config/grants.h"
#include "http/routes.h"

namespace prefixsort {

// `shown` is the full token of an HTTP client that asks. It is refused once a rotation has begun to end it.

// Returns the new token, which is stored nowhere. A grant without a name gets one.
std::string grant_token(const ClusterFile& cluster, Grant& grant,
                        const std::optional<std::string>& shown = {});
// Returns once no node accepts it, and only then throws if there is none, so it may be repeated.
void revoke_token(const ClusterFile& cluster, const std::string& name,
                  const std::optional<std::string>& shown = {});
Json list_tokens(const ClusterFile& cluster);

std::vector<Route> token_routes();

}  // namespace prefixsort
