#pragma once

#include <optional>

#include "catalog/config/config_bundle.h"

namespace prefixsort {

// What the user may set for all nodes. What is left out keeps its value, or gets its default.
struct NodeSettings {
  std::optional<uint64_t> memory_bytes;
  std::optional<unsigned> threads;
  std::vector<Path> input_roots;
  std::vector<Path> output_roots;
};

struct LocalRequest {
  Path folder;
  std::optional<size_t> nodes;
  std::optional<size_t> machines;
  std::optional<size_t> racks;
  NodeSettings settings;
};

struct LocalLayout {
  ClusterFile cluster;
  std::optional<uint64_t>
      lower_memory_bytes{};  // asked for, but left out, since only a leader can check that
};

// Writes the file and secrets of a cluster on loopback, or applies the request and any edit to an existing
// one.
LocalLayout lay_out_local_cluster(const LocalRequest& request);

struct Host {
  std::string name;
  std::string rack{};  // empty if none was given
};

struct HostsRequest {
  Path folder;
  std::vector<Host> hosts;  // a host that is named again gets a further node, on the same machine
  unsigned first_port = 7400;
  Path data_folder = "/var/lib/prefixsort";
  std::optional<Path> authority_key;
  NodeSettings settings;
};

// Writes the file and secrets of a cluster on real hosts. Never replaces an existing one.
ClusterFile lay_out_hosts(const HostsRequest& request);
// Appends a node on that host, with ports and a folder like the first node's, and names it in the
// certificate.
void add_host(ClusterFile& cluster, Secrets& secrets, const Host& host,
              const std::optional<Path>& authority_key);
// An etcd member beside that node, with ports and a folder of its own.
EtcdConfig lay_out_member(const ClusterFile& cluster, NodeId node);
// Where a node has been given another host since `before`, so is its etcd member.
void move_members_with_nodes(const ClusterFile& before, ClusterFile& cluster);
// Throws if an edit has put a node, or the `only` one, on another's host, but not on its machine.
void check_moved_nodes(const ClusterFile& before, const ClusterFile& cluster,
                       std::optional<NodeId> only = {});

}  // namespace prefixsort
