#pragma once

#include <functional>

#include "base/file.h"
#include "protocol/rpc.h"

namespace prefixsort {

// Copies a file to a node, and returns once it is checked and durable there under `name`.
// `check` is called often, and may throw to stop.
void send_file(Network& network, const File& file, NodeId target, const pb::FileName& name, Charge charge,
               const std::function<void()>& check, const pb::Parcel* parcel = nullptr);

}  // namespace prefixsort
