#pragma once

#include "leader/context.h"

namespace prefixsort {

// A *view* names several tables that are read as one, by client/reading/table_set.h. Views and tables share
// their names.

std::optional<pb::View> find_view(const Records& records, const std::string& name);
// The name, and its tables if it is a view's.
std::vector<std::string> name_and_tables(const Records& records, const std::string& name);
// Makes the change, or lists them all if there is none.
pb::ViewList serve_view(LeaderContext& context, const pb::ViewRequest& request);
// What a reader is told, if the name is a view's: its takedowns and its tables' versions, all of one moment.
std::optional<pb::TableView> open_view(const Records& records, const HiddenLists& hidden,
                                       const pb::OpenTable& request);

}  // namespace prefixsort
