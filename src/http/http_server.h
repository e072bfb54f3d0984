#pragma once

#include <functional>
#include <memory>

#include "catalog/config/cluster_file.h"

namespace prefixsort {

// The cluster file that the node runs with. It is newer than the one on disk if that could not be replaced.
using CurrentCluster = std::function<std::shared_ptr<const ClusterFile>()>;

// A node's HTTP API, metrics and status page. It is just another client of the cluster. While nobody
// calls, it is one sleeping thread.
class HttpServer {
 public:
  // Does nothing if the node has no `http_address`, and throws if that is taken.
  HttpServer(const ClusterFile& cluster, NodeId self, CurrentCluster current);
  ~HttpServer();  // breaks off open requests

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace prefixsort
