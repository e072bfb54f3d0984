#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <string>

#include "base/error.h"
#include "catalog/config/config_bundle.h"
#include "client/cluster_client.h"

namespace prefixsort {

// Gives the command `--cluster FILE`. Call the result in the command's callback to load that file.
inline std::function<ClusterFile()> add_cluster_option(CLI::App& command) {
  auto path = std::make_shared<std::string>();
  command.add_option("--cluster", *path, "The cluster file")
      ->envname("PREFIXSORT_CLUSTER")
      ->type_name("FILE");
  return [path] {
    if (path->empty())
      fail(Fault::kUsage,
           "no cluster is named: pass --cluster FILE or set PREFIXSORT_CLUSTER "
           "(`prefixsort cluster up` makes a local one)");
    const ClusterFile cluster = ClusterFile::load(*path);
    return finish_install(cluster) ? ClusterFile::load(*path) : cluster;
  };
}

// Makes `action` the command's work, with a client of that cluster.
inline void run_with_client(CLI::App& command, std::function<void(ClusterClient&)> action) {
  command.callback([action = std::move(action), load_cluster = add_cluster_option(command)] {
    ClusterClient client(load_cluster());
    action(client);
  });
}

}  // namespace prefixsort
