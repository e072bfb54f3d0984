#pragma once

#include "leader/records.h"

namespace prefixsort {

// A reader holds all that the takedowns of its table list, or those of all of its view's tables. So the
// tables of a view share one limit.

// The listed bytes of some takedowns, by their digests, since a reader holds equal lists once.
using ListSizes = std::map<uint64_t, uint64_t>;
ListSizes lists_in_force(const Records& records, const std::vector<std::string>& names);
uint64_t total_bytes(const ListSizes& lists);

// Throws kBadInput unless these names, and each view that has one, can be read with those lists added.
void check_lists_fit(const Records& records, const std::vector<std::string>& names, const ListSizes& added,
                     uint64_t node_memory_bytes);
// The same for a new takedown of a table or view. Release 0.8.0 gave each name a limit of its own, so an
// upgrade can leave readers over the shared one. Such a name can still have short takedowns added, within its
// own.
void check_takedown_fits(const Records& records, const std::string& name, uint64_t digest,
                         uint64_t listed_bytes, uint64_t node_memory_bytes);
// With which a node would have accepted those that are in force.
uint64_t least_memory_for_takedowns(const Records& records);

}  // namespace prefixsort
