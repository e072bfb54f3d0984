#pragma once

#include <span>

#include "input/listing/listing.h"

// A write through a mapping sets no time on tmpfs. So only the bytes can show that the nodes which share a
// file there have all read the same state of it. The lister takes checksums of *stripes*, which are equal
// stretches of those files laid end to end. Each node checks the stripes that it has read from.
namespace prefixsort {

Listing files_on_tmpfs(const Listing& all);
std::vector<uint64_t> stripe_checksums(const Listing& on_tmpfs);
// `read` may have other files too. `check` is called often, and may throw to stop.
bool stripes_match(const Listing& on_tmpfs, std::span<const uint64_t> checksums, const ListedPieces& read,
                   const std::function<void()>& check);

}  // namespace prefixsort
