#pragma once

#include "catalog/config/cluster_file.h"
#include "catalog/keepers/quorum.h"

namespace prefixsort {

// Tells one catalogue from all others, even of the same cluster file. Its first leader draws it at random.
// Stamps compare only within one founding, and a data folder belongs to the first that it serves.
using Founding = uint64_t;
constexpr Founding kNoFounding = 0;
// That of all catalogues up to release 0.6.0. The first leader after the upgrade draws an odd number for it.
constexpr Founding kUnnamedFounding = 1;

constexpr std::string_view kForeignFolderAdvice =
    "stop the node, mount its own disk or move that folder away, and start it again";

// Whether what belongs to `own` may become part of `founding`.
bool may_join(Founding own, Founding founding);

Path founding_file(const Path& data_folder);
// Names the founding that this host last served. It lies beside the cluster file, so it is there even if the
// data disk is not.
Path served_file(const ClusterFile& cluster);
// Likewise has the epoch of the last gap that this node's keeper has stored.
Path gap_file(const ClusterFile& cluster, NodeId node);
// And the sequence number of its last write.
Path sequence_file(const ClusterFile& cluster, NodeId node);
// And its HostCopy.
Path host_copy_file(const ClusterFile& cluster, NodeId node);
// kNoFounding if the file is missing or damaged.
Founding read_founding(const Path& file);

// How many of the keepers have this founding.
size_t count_founding(const KeeperAnswers& answers, Founding founding);
// The founding that a new leader must continue, by the answers of some of all `keepers`, or else a new one.
// kNoFounding if they are too few to overrule the one that their hosts last served, or that etcd has.
Founding choose_founding(const KeeperAnswers& answers, size_t keepers, Founding in_etcd);

}  // namespace prefixsort
