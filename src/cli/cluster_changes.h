#pragma once

#include <CLI/CLI.hpp>

#include "catalog/config/cluster_file.h"

namespace prefixsort {

// The subcommands of `cluster` that change one that exists.
void define_cluster_changes(CLI::App& parent);

void add_authority_option(CLI::App& command, std::optional<Path>& path);
// Moves etcd's members out of a fatal rack, and warns if one is left.
void spread_over_racks(const Path& path);
// Says so if the loss of one rack would stop the catalogue.
void warn_of_fatal_rack(const ClusterFile& cluster);

}  // namespace prefixsort
