#pragma once

#include "client/cluster_client.h"
#include "delta/hidden_keys.h"

namespace prefixsort {

// What a read must leave out.
struct TakenDown {
  pb::Hiding message;  // with the keys themselves
  HiddenKeys keys{message.keys()};
};

// A long list is fetched once for all the reads of this process that need it at the same time. Thread-safe.
std::shared_ptr<const TakenDown> share_taken_down(ClusterClient& client, pb::Hiding hiding);

}  // namespace prefixsort
