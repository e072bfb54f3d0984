#pragma once

#include <thread>

#include "client/cluster_client.h"

namespace prefixsort {

// Shows the keepers that the client of this job's upload lives, for as long as the result does. Call it
// before the upload begins, since the client may be paused at any time after that.
std::jthread show_loader(ClusterClient& client, uint64_t job, uint64_t patience_ms);

}  // namespace prefixsort
