#pragma once

#include "catalog/cluster_file.h"

namespace prefixsort {

// Makes the tokens, an authority, and one certificate that names every host. The authority's key goes to
// `authority_key`, by default beside the cluster's folder, so that it is not copied to the hosts with that.
void create_secrets(const ClusterFile& cluster, const std::optional<Path>& authority_key);
void create_token(const Path& path);

// Where the authority's key is. Throws if it is not here, or is another authority's.
Path find_authority_key(const ClusterFile& cluster, const std::optional<Path>& given);
// Issues the certificate again, for the hosts that the cluster has now.
void issue_certificate(const ClusterFile& cluster, const Path& authority_key);
// Makes a new authority, key and certificate. Whoever trusts only the old authority accepts them too.
void renew_authority(const ClusterFile& cluster, const Path& authority_key);
void drop_old_authorities(const ClusterFile& cluster);

}  // namespace prefixsort
