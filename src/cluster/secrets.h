#pragma once

#include "catalog/config/config_bundle.h"

namespace prefixsort {

// Makes the tokens, an authority, and one certificate that names every host. The authority's key goes to
// `authority_key`, by default beside the cluster's folder, so that it is not copied to the hosts with that.
void create_secrets(const ClusterFile& cluster, const std::optional<Path>& authority_key);
std::string create_token(const std::string& identity);

// Where the authority's key is. Throws if it is not here.
Path find_authority_key(const ClusterFile& cluster, const std::optional<Path>& given);
bool has_authority_key(const ClusterFile& cluster, const std::optional<Path>& given);
// The text of the key that these secrets' authority has. Throws if the file lacks it.
std::string read_authority_key(const Secrets& secrets, const Path& authority_key);
// Throws unless the holder of that key has named every host. Whoever has only a token can add a node, too.
void check_hosts_are_named(const ClusterFile& cluster, const Secrets& secrets, const Path& authority_key);
// Says what to do, if the certificate lacks a host of the cluster.
std::optional<std::string> describe_unnamed_host(const ClusterFile& cluster, const Secrets& secrets);
// Issues the certificate again, for the hosts that it names and those that are new since `before`.
void issue_certificate(const ClusterFile& before, const ClusterFile& cluster, Secrets& secrets,
                       const Path& authority_key);
// Issues it for all hosts if it lacks one, or was not made with this key. Returns whether it did.
bool mend_certificate(const ClusterFile& cluster, Secrets& secrets, const Path& authority_key);
// Issues it again if a change puts HTTPS or etcd on a host that it lacks. Throws if the key is not at hand.
void name_new_hosts(const ClusterFile& before, const ClusterFile& cluster, Secrets& secrets);
// Makes a new authority, key and certificate. Whoever trusts only the old authority accepts them too.
void renew_authority(const ClusterFile& cluster, Secrets& secrets, const Path& authority_key);
void drop_old_authorities(Secrets& secrets);

}  // namespace prefixsort
