#pragma once

#include "catalog/etcd_store.h"
#include "catalog/keeper_group.h"

namespace prefixsort {

struct Recovered {
  RecordMap records;
  Stamp previous;  // the newest state that was found
  Stamp head;      // the same records under the new leader's epoch
};

// Whether these answers are sure to include the last confirmed write.
bool answers_suffice(const KeeperGroup::Answers& answers);

// A new leader's first act: fences the keepers, finds the newest state among them and etcd, and leaves
// it in etcd under a new epoch. Throws kUnreachable if too few keepers answer.
Recovered recover(const KeeperGroup& keepers, EtcdStore& store);

}  // namespace prefixsort
