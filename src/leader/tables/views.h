#pragma once

#include "leader/context.h"

namespace prefixsort {

// A *view* names several tables that are read as one, by client/reading/table_set.h. Views and tables share
// their names.

std::optional<pb::View> find_view(const Records& records, const std::string& name);
pb::ViewList list_views(const Records& records);
// Makes the change, if there is one, and lists them all.
pb::ViewList serve_view(LeaderContext& context, const pb::ViewRequest& request);
// What a reader is told, if the name is a view's.
std::optional<pb::TableView> open_view(const Records& records, const HiddenLists& hidden,
                                       const pb::OpenTable& request);

}  // namespace prefixsort
