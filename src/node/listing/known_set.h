#pragma once

#include "input/listing/listing.h"
#include "protocol/records.pb.h"

// Says which of a listing's files the base holds already, in a few bytes that any node can follow with no
// memory of its own.
namespace prefixsort {

// `rest` are the others. Returns what to merge into the listing, unless they are too scattered.
std::optional<pb::FileListing> mark_known(const Listing& all, const Listing& rest, bool local);
// The known files, or else the others.
Listing select_files(const Listing& all, const pb::FileListing& marks, bool known);

}  // namespace prefixsort
