#pragma once

#include "client/cluster_client.h"
#include "client/json.h"

namespace prefixsort {

// Making the same view again changes nothing. `permitted` has the tables of a token that is not for all.
pb::View create_view(ClusterClient& client, const std::string& name, const std::vector<std::string>& tables,
                     const std::vector<std::string>& permitted = {});
void remove_view(ClusterClient& client, const std::string& name,
                 const std::vector<std::string>& permitted = {});
pb::ViewList list_views(ClusterClient& client);

Json view_json(const pb::View& view);

}  // namespace prefixsort
