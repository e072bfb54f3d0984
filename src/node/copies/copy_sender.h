#pragma once

#include "node/copies/copy_repacker.h"

namespace prefixsort {

// Sends a stored segment or chunk to another node, and returns `send_file`'s receipt. A segment goes as a
// tight copy, which is sent as it is made and stored as it comes, where that pays; all else through a
// CopyRepacker. journal/pack-once.md has the reasons.
pb::Receipt send_copy(const CopyOrder& order);
// Sends a delta and all that it rests on as one whole file, and writes nothing to this node's disk.
pb::Receipt send_flattened(const CopyOrder& order);

}  // namespace prefixsort
