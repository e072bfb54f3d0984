#pragma once

#include "catalog/cluster_file.h"

namespace prefixsort {

// Makes a new token, certificate authority and certificate, in a folder that only its owner can read.
void create_secrets(const ClusterFile& cluster);
// Replaces the certificate with one that names every host of the cluster. The key stays the same, so
// hosts that still have the old certificate work on.
void issue_certificate(const ClusterFile& cluster);

}  // namespace prefixsort
