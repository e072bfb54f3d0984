#pragma once

#include <functional>

#include "input/listing/listing.h"
#include "protocol/rpc.h"

namespace prefixsort {

// Stores a node's own files as chunks: one copy on `self`, and one on a partner named in the request, or
// failing those on one of the `spares`.
// `check` is called often, from several threads, and may throw to stop.
pb::Loaded load_local(Network& network, NodeId self, const Listing& files, const pb::LoadLocal& request,
                      const Path& scratch, const std::function<void()>& check,
                      uint64_t max_window_bytes = LineReaderOptions().max_window_bytes,
                      std::span<const NodeId> spares = {});

}  // namespace prefixsort
