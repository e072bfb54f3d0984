#pragma once

#include "client/cluster_client.h"
#include "client/json.h"

namespace prefixsort {

pb::VersionList list_versions(ClusterClient& client, const std::string& table);
// Makes a kept version current again: `version`, or for 0 the one before.
pb::VersionList roll_back(ClusterClient& client, const std::string& table, uint64_t version,
                          bool discard_appended);
Json versions_json(const pb::VersionList& list);

}  // namespace prefixsort
