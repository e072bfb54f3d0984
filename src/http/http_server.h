#pragma once

#include <memory>

#include "catalog/config/cluster_file.h"
#include "http/routes.h"

namespace prefixsort {

// A node's HTTP API, metrics and status page. It is just another client of the cluster. While nobody
// calls, it is one sleeping thread.
class HttpServer {
 public:
  // Does nothing if the node has no `http_address`, and throws if that is taken. The file must be an agreed
  // one.
  HttpServer(const ClusterFile& cluster, const HostNode& host, std::vector<Route> more_routes);
  ~HttpServer();  // breaks off open requests

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace prefixsort
