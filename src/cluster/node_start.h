#pragma once

#include "catalog/config/agreed_config.h"

namespace prefixsort {

// Fetches what the keepers have agreed on while the node was down, since its own address, folder and memory
// may have changed. If an edit of the host's file moves the node, this answers only `cluster sync`, at the
// new address, and returns once the edit is agreed on or taken back. Throws if the node would count as a
// machine of its own on another's host.
void settle_config(AgreedConfig& agreed, NodeId self);

}  // namespace prefixsort
