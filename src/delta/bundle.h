#pragma once

#include <map>

#include "format/key_file.h"

namespace prefixsort {

// A *bundle* holds several small deltas of one job, so that one write and one sync store them all. It is a
// key file with no keys and no metadata:
//
//   order   a record for each *member*, which is a key file itself
//   parts   one record: the id:8 of each member's segment
//
// The store links it under the name of each member, so the file system keeps it until the last has gone.
void write_bundle(const std::map<uint64_t, std::string>& members, File out);

// The member with this id if the file is a bundle, and otherwise all of the file. Its end stays in memory.
// Throws kCorrupt.
constexpr uint64_t kHeldTailBytes = 4 << 10;
std::unique_ptr<Medium> open_member(File file, uint64_t id);

// For a key file that is a stretch of something larger.
std::unique_ptr<Medium> medium_within(std::shared_ptr<const Medium> whole, Extent extent);
// For one in memory. The bytes must outlive it.
std::unique_ptr<Medium> medium_in(std::string& bytes);

}  // namespace prefixsort
