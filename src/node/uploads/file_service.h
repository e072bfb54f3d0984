#pragma once

#include "node/context.h"

namespace prefixsort {

// Uploads and copies of a node's stored files.

inline bool gives_up(const pb::WriteFile& page) { return page.data().empty() && page.model_id() == 0; }
pb::Written write_upload(NodeContext& node, const pb::WriteFile& request);
pb::Receipt seal_upload(NodeContext& node, const pb::SealFile& request);
pb::Receipt copy_stored_file(NodeContext& node, Charge charge, const pb::CopyFile& command, const Task& task);
// For the target of a copy. Throws kMissing unless a delta can rest on that layer, and all of it passes a
// check.
void vouch_for_layer(NodeContext& node, Charge charge, const pb::FileName& layer);
void check_files(NodeContext& node, const pb::CheckFiles& request);
void claim_file(NodeContext& node, const pb::ClaimFile& claim);
void drop_upload(NodeContext& node, uint64_t upload);

}  // namespace prefixsort
