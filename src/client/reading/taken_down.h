#pragma once

#include "client/cluster_client.h"
#include "delta/hidden_keys.h"

namespace prefixsort {

// What a read must leave out.
struct TakenDown {
  explicit TakenDown(pb::Hiding hiding);

  pb::Hiding message;  // with the keys themselves
  HiddenKeys keys;     // without the prefixes that others start
  uint64_t bytes;      // of memory
};

// A long list is fetched once for all the reads of this process that need it at the same time. Thread-safe.
std::shared_ptr<const TakenDown> share_taken_down(ClusterClient& client, pb::Hiding hiding,
                                                  const AskOptions& options);

}  // namespace prefixsort
