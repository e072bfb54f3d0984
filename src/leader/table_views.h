#pragma once

#include "leader/shelf.h"

namespace prefixsort {

// What clients are told of tables.

pb::TableList list_tables(Office& office, Shelf& shelf);
pb::TableView view_table(Office& office, Shelf& shelf, const pb::OpenTable& request);
pb::RangeView locate_range(Office& office, Shelf& shelf, const pb::Locate& request);
pb::SpreadView locate_spread_copy(Office& office, Shelf& shelf, const pb::Locate& request);

}  // namespace prefixsort
