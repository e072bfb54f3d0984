#pragma once

#include <vector>

#include "protocol/messages.pb.h"

namespace prefixsort {

// A list of names in two or three bytes each, since a merge may have to name all of a table's segments with
// no prefixes left to pay for that. Both keep the order.
pb::SegmentNames pack_names(const std::vector<pb::FileName>& names);
std::vector<pb::FileName> unpack_names(const pb::SegmentNames& packed);

}  // namespace prefixsort
