#pragma once

#include "catalog/cluster_file.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// A bundle is what every host needs: the cluster file and the secrets, but never the authority's key. Hosts
// hand it to one another, and the higher revision wins. Each function takes the lock of the file's folder.

// What this host has on disk. The files are left out unless its revision is above `known_revision`.
pb::ConfigBundle read_bundle(const Path& cluster_path, uint64_t known_revision = 0);
// Replaces this host's files, unless they are as new. Throws if the bundle drops or reorders nodes.
void install_bundle(const Path& cluster_path, const pb::ConfigBundle& bundle);
// Completes an install that a crash has cut short, and may have left a key without its certificate.
void finish_install(const ClusterFile& cluster);

}  // namespace prefixsort
