#pragma once

#include "leader/tables/table_manager.h"
#include "leader/tables/version_view.h"

namespace prefixsort {

// What clients are told of tables.

pb::TableList list_tables(LeaderContext& context, TableManager& tables);
// With the files on drained nodes whose jobs the catalogue does not know, and which are never cleared away.
pb::StatusReply view_status(LeaderContext& context);
pb::VersionList list_versions(LeaderContext& context, TableManager& tables, const std::string& name);
// Pins the version, unless only its outline is wanted.
pb::TableView view_table(LeaderContext& context, TableManager& tables, const pb::OpenTable& request,
                         GroupSums* known = nullptr);
pb::TableView view_group(LeaderContext& context, TableManager& tables, const pb::OpenGroup& request);
pb::RemovalChunks locate_removals(LeaderContext& context, uint64_t job);
pb::RangeView locate_range(LeaderContext& context, TableManager& tables, const pb::Locate& request);
pb::SpreadView locate_spread_copy(LeaderContext& context, TableManager& tables, const pb::Locate& request);

}  // namespace prefixsort
