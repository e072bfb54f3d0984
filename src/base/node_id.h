#pragma once

#include <cstdint>

namespace prefixsort {

// A node's position in the cluster file. Positions are never reused.
using NodeId = uint32_t;

// Stands for a client, or for no node at all.
constexpr NodeId kNoNode = UINT32_MAX;

}  // namespace prefixsort
