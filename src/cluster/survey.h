#pragma once

#include <nlohmann/json.hpp>

#include "catalog/config/cluster_file.h"

namespace prefixsort {

// The state of every node and etcd member, as `cluster status --json` prints it. It takes a few seconds
// at most, even if nothing answers.
nlohmann::ordered_json survey_cluster(const ClusterFile& cluster);

}  // namespace prefixsort
