#pragma once

#include "catalog/etcd_store.h"
#include "catalog/keeper_group.h"

namespace prefixsort {

struct Recovered {
  RecordMap records{};  // without the config
  Stamp previous;       // the newest state that was found
  Stamp head{};         // the same records under the new leader's epoch
  keeper::Config config;
  RecordMap changes{};  // from `previous` to `head`: the config, if that is new
};

// A new leader's first act: fences the keepers, finds the newest state among them and etcd, and leaves
// it in etcd under a new epoch. Throws kUnreachable if too few keepers answer. A catalogue
// that does not name its keepers yet has the `first_keepers`.
Recovered recover(const KeeperGroup& keepers, EtcdStore& store, std::span<const NodeId> first_keepers);

}  // namespace prefixsort
