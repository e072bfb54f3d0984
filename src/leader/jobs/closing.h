#pragma once

#include <map>

#include "leader/context.h"

namespace prefixsort {

// A report cannot hold the bytes of its own storing, so a small record after it does. That record has a fixed
// size, and so can hold its own bytes too: it is written until it has cost what it says.
//
// Call this just after the report was stored. The bytes leave the meter, unless no write got them right.
void store_closing(LeaderContext& context, Charge charge);

// What the record says that its leader exchanged with each peer.
std::map<NodeId, Traffic> traffic_of(const pb::Closing& closing);

}  // namespace prefixsort
