#pragma once

#include "node/listing/input_files.h"

namespace prefixsort {

// S3 has no checksum of a range, so the reader of an object's first piece also reads all of it, and compares
// that with the object's checksums. This notes what the leader needs to tell whether the pieces that were
// sorted have the same bytes: see job/planning/object_shares.h. `read` has the digests of the pieces that the
// command names. A local file on tmpfs that stages have cut is checked likewise, by the stage with its end.
void note_object_shares(const Listing& files, const pb::SortSplits& command, const pb::FileDigests& read,
                        const Task& task, pb::SourceMetadata& metadata);

}  // namespace prefixsort
