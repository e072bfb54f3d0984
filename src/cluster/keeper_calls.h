#pragma once

#include "catalog/keepers/quorum.h"
#include "client/cluster_client.h"

namespace prefixsort {

// Asks the nodes' keepers all at once, and returns the answers that come within a second or two.
KeeperAnswers ask_keepers(ClusterClient& client, const NodeSet& nodes, const keeper::Request& request = {});

// Whether this keeper has the last write and counts towards the next, so that another may stop.
bool has_caught_up(NodeId keeper, const keeper::Answer& answer);

// Whether the keepers that answer have records, and are enough for a new leader.
bool keepers_hold_catalog(const ClusterFile& cluster);

// Throws if one of the nodes answers.
void require_absent(const ClusterFile& cluster, const NodeSet& lost);
// Throws unless the keepers that answer prove that no confirmed write is on `lost` alone.
void require_no_doubt(const ClusterFile& cluster, const NodeSet& lost);
// Tells the keepers that those on `lost` are gone for good, and waits for a leader.
void recover_without(ClusterClient& client, const NodeSet& lost, bool accepts_loss, int64_t patience_ms);

}  // namespace prefixsort
