#pragma once

#include "node/context.h"

namespace prefixsort {

// What readers ask of a node. It keeps nothing between requests.
std::string read_blocks(NodeContext& node, const pb::ReadBlocks& request);
pb::PartSizes read_parts(NodeContext& node, const pb::ReadParts& request);
pb::KeyPage read_keys(NodeContext& node, const pb::ReadKeys& request);

}  // namespace prefixsort
