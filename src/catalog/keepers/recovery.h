#pragma once

#include "catalog/etcd/etcd_store.h"
#include "catalog/founding.h"
#include "catalog/keepers/keeper_group.h"

namespace prefixsort {

// A leader answers for this long after it has called a write quorum of the keepers. Two leaders of one etcd
// never overlap, but one that was given up may still have its own. So a new etcd's first leader waits it out.
constexpr int64_t kLeaderTrustMs = 10'000;

struct Recovered {
  RecordMap records{};  // without the config
  Stamp previous;       // the newest state that was found
  Stamp head{};         // the same records under the new leader's epoch
  keeper::Config config;
  RecordMap changes{};  // from `previous` to `head`: the config if that is new, and what was revived
};

// A new leader's first act: fences the keepers, finds the newest state among them and etcd, and leaves
// it in etcd under a new epoch. Throws kUnreachable if too few keepers answer. A catalogue
// that does not name its keepers yet has those of the cluster file. `own` is the founding of this node's
// folder.
Recovered recover(const KeeperGroup& keepers, OrderedRecords& store, const ClusterFile& cluster, Founding own,
                  const Catalog::Lasting& lasting);

// Throws if this catalogue was begun under an outdated cluster file, by hosts that did not know of the
// keepers that have the cluster's own.
void refuse_second_founding(const KeeperGroup& keepers, const ClusterFile& cluster,
                            const keeper::Config& config);

}  // namespace prefixsort
