#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/node_id.h"

namespace prefixsort {

struct NodeConfig {
  std::string name;
  std::string machine;       // the failure domain
  std::string address;       // host:port
  std::string http_address;  // host:port
  Path dir;
  bool drained = false;  // takes no new data, and its copies move elsewhere
};

struct EtcdConfig {
  std::string machine;
  std::string address;       // host:port for clients
  std::string peer_address;  // host:port
  Path dir;
};

// The cluster file, the same on every host. Nodes are only ever appended, because ids are positions.
struct ClusterFile {
  Path path;
  std::vector<NodeConfig> nodes;
  std::vector<EtcdConfig> etcd;
  std::vector<Path> input_roots;
  uint64_t memory_bytes = uint64_t{1} << 30;
  unsigned threads = 1;
  Path secrets;      // the folder with the token and, for TLS, the certificates
  bool tls = false;  // always on if any address is off loopback

  // Checks everything, at least three machines included. Relative paths count from the file's folder.
  static ClusterFile load(const Path& path);
  void save() const;
  std::string token() const;
  NodeId find_node(const std::string& name) const;  // throws kUsage
};

}  // namespace prefixsort
