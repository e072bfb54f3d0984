#pragma once

#include "node/context.h"

namespace prefixsort {

// What readers ask of a node. It keeps nothing between requests.
pb::PartSizes read_parts(NodeContext& node, const pb::ReadParts& request);
pb::KeyPage read_keys(NodeContext& node, const pb::ReadKeys& request);
pb::ChangePage read_changes(NodeContext& node, const pb::ReadChanges& request);

}  // namespace prefixsort
