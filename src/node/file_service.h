#pragma once

#include "node/context.h"

namespace prefixsort {

// Uploads, copies, reads and checks of a node's stored files.

// A page without data gives the upload up.
void write_upload(NodeContext& node, const pb::WriteFile& request);
void seal_upload(NodeContext& node, const pb::SealFile& request);
void copy_stored_file(NodeContext& node, Charge charge, const pb::CopyFile& command, const Task& task);
pb::Blocks read_blocks(NodeContext& node, const pb::ReadBlocks& request);
pb::PartSizes read_parts(NodeContext& node, const pb::ReadParts& request);
void check_stored_file(NodeContext& node, const pb::FileName& name);
// Removes uploads whose senders have gone quiet.
void drop_stale_uploads(NodeContext& node);

}  // namespace prefixsort
