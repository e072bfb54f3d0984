#pragma once

#include "client/cluster_client.h"
#include "client/json.h"

namespace prefixsort {

// Making the same view again changes nothing.
pb::View create_view(ClusterClient& client, const std::string& name, const std::vector<std::string>& tables);
void remove_view(ClusterClient& client, const std::string& name);
pb::ViewList list_views(ClusterClient& client);

Json view_json(const pb::View& view);

}  // namespace prefixsort
