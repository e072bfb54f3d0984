#pragma once

#include "catalog/catalog.h"

// A restore of all nodes must lift no takedown, so the keepers' hosts have copies: see host_copy.h.
namespace prefixsort {

bool is_takedown_record(std::string_view key);
// Both arguments are such records. Returns the changes that add those takedowns to `now` which it has never
// known, and which are in force in `later`. It lifts none.
Catalog::Records revive_takedowns(Catalog::Records now, Catalog::Records later);

}  // namespace prefixsort
