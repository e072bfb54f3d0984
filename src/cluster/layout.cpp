#include "cluster/layout.h"

#include <sched.h>

#include <algorithm>
#include <set>

#include "catalog/host_port.h"
#include "cluster/host_names.h"
#include "cluster/local_files.h"
#include "cluster/ports.h"
#include "cluster/secrets.h"

namespace prefixsort {
namespace {

constexpr size_t kEtcdMembers = 3;
constexpr size_t kPortsPerMember = 3;
constexpr size_t kPortsPerNode = 2;
constexpr size_t kMostKeepers = 6;

ClusterFile blank_cluster(const Path& folder) {
  ClusterFile cluster;
  cluster.path = folder / "cluster.json";
  cluster.secrets = folder / "secrets";
  cluster.input_roots = {std::filesystem::current_path()};
  return cluster;
}

void apply(const NodeSettings& settings, ClusterFile& cluster) {
  cluster.memory_bytes = settings.memory_bytes.value_or(cluster.memory_bytes);
  cluster.threads = settings.threads.value_or(cluster.threads);
  if (!settings.input_roots.empty()) cluster.input_roots.clear();
  for (const Path& root : settings.input_roots)
    cluster.input_roots.push_back(absolute(root).lexically_normal());
}

unsigned count_cores() {
  cpu_set_t cores{};
  return ::sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

void require_three_machines(size_t machines, std::string_view remedy) {
  if (machines < kLeastMachines)
    fail(Fault::kUsage, "a cluster needs at least three machines, and this one would have {}: {}", machines,
         remedy);
}

std::vector<NodeId> first_node_of_each_machine(const ClusterFile& cluster) {
  std::set<std::string> machines;
  std::vector<NodeId> firsts;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node)
    if (machines.insert(cluster.nodes[node].machine).second) firsts.push_back(node);
  return firsts;
}

void choose_keepers(ClusterFile& cluster) {
  cluster.keepers = first_node_of_each_machine(cluster);
  cluster.keepers.resize(std::min(cluster.keepers.size(), kMostKeepers));
}

// `next_address` gives an unused address on the node's host.
template <typename NextAddress>
void add_node(ClusterFile& cluster, const std::string& machine, const Path& parent,
              NextAddress next_address) {
  const std::string name = fmt::format("n{}", cluster.nodes.size());
  cluster.nodes.push_back({name, machine, next_address(), next_address(), parent / name});
}

template <typename NextAddress>
void add_member(ClusterFile& cluster, const std::string& machine, const Path& parent,
                NextAddress next_address) {
  cluster.etcd.push_back(
      {machine, next_address(), next_address(), parent / ("etcd-" + machine), next_address()});
}

void grow_local_cluster(ClusterFile& cluster, size_t nodes, std::optional<size_t> machines) {
  const Path folder = cluster.path.parent_path();
  const size_t new_members = cluster.etcd.empty() ? kEtcdMembers : 0;
  const std::vector<uint16_t> ports =
      reserve_ports((nodes - cluster.nodes.size()) * kPortsPerNode + new_members * kPortsPerMember, folder);
  auto port = ports.begin();
  const auto next_address = [&] { return fmt::format("127.0.0.1:{}", *port++); };
  while (cluster.nodes.size() < nodes)
    add_node(cluster, fmt::format("m{}", cluster.nodes.size() % machines.value_or(nodes)), folder,
             next_address);
  for (size_t member = 0; member < new_members; ++member)
    add_member(cluster, cluster.nodes[member].machine, folder, next_address);
}

// The first port from `port` up that nothing in the cluster has on this host.
std::string unused_address(const ClusterFile& cluster, const std::string& host, unsigned& port) {
  for (; port <= UINT16_MAX; ++port) {
    const std::string address = HostPort{host, static_cast<uint16_t>(port)}.text();
    const auto in_node = [&](const NodeConfig& node) {
      return node.address == address || node.http_address == address;
    };
    const auto in_member = [&](const EtcdConfig& member) {
      return member.address == address || member.peer_address == address || member.beacon_address == address;
    };
    if (std::ranges::any_of(cluster.nodes, in_node) || std::ranges::any_of(cluster.etcd, in_member)) continue;
    ++port;
    return address;
  }
  fail(Fault::kUsage, "{} has run out of ports: give a lower --port", host);
}

void add_node_on_host(ClusterFile& cluster, const std::string& host, unsigned port, const Path& parent) {
  const auto neighbour = std::ranges::find_if(
      cluster.nodes, [&](const NodeConfig& node) { return HostPort::parse(node.address).host == host; });
  const std::string machine = neighbour != cluster.nodes.end()
                                  ? neighbour->machine
                                  : fmt::format("m{}", first_node_of_each_machine(cluster).size());
  add_node(cluster, machine, parent, [&] { return unused_address(cluster, host, port); });
}

ClusterFile create(ClusterFile& cluster) {
  choose_keepers(cluster);
  cluster.check();
  create_secrets(cluster);
  cluster.save();
  return ClusterFile::load(cluster.path);
}

ClusterFile update_local_cluster(const Path& path, const LocalRequest& request) {
  ClusterFile cluster = ClusterFile::load(path);
  if (!cluster.local)
    fail(Fault::kUsage, "{} is for real hosts: start `prefixsort node` on each, or give another --dir",
         path.string());
  const size_t nodes = request.nodes.value_or(cluster.nodes.size());
  if (nodes < cluster.nodes.size())
    fail(Fault::kUsage,
         "the cluster in {} has {} nodes, so --nodes cannot be less: use `prefixsort cluster drain`",
         request.folder.string(), cluster.nodes.size());
  const ClusterFile before = cluster;
  apply(request.settings, cluster);
  cluster.check();
  if (nodes > cluster.nodes.size()) grow_local_cluster(cluster, nodes, request.machines);
  if (cluster != before) cluster.save();
  return cluster;
}

}  // namespace

ClusterFile lay_out_local_cluster(const LocalRequest& request) {
  if (request.nodes) require_three_machines(*request.nodes, "raise --nodes");
  if (request.machines) require_three_machines(*request.machines, "raise --machines");
  if (request.nodes && request.machines > request.nodes)
    fail(Fault::kUsage, "--machines cannot be more than --nodes");
  for (const Path& root : request.settings.input_roots)
    if (!is_directory(root))
      fail(Fault::kUsage, "--input-root {} is not a folder: create it first", root.string());
  ClusterFile cluster =
      blank_cluster(weakly_canonical(absolute(request.folder) / "cluster.json").parent_path());
  if (!request.nodes && !exists(cluster.path)) fail(Fault::kUsage, "a new cluster needs --nodes N");
  make_folder(cluster.path.parent_path());
  const File lock = lock_folder(cluster.path.parent_path());
  if (exists(cluster.path)) return update_local_cluster(cluster.path, request);
  cluster.local = true;
  cluster.threads = std::max<size_t>(1, count_cores() / *request.nodes);
  apply(request.settings, cluster);
  grow_local_cluster(cluster, *request.nodes, request.machines);
  return create(cluster);
}

ClusterFile lay_out_hosts(const HostsRequest& request) {
  ClusterFile cluster = blank_cluster(absolute(request.folder).lexically_normal());
  if (exists(cluster.path))
    fail(Fault::kFailed, "{} exists already: use `prefixsort cluster add`, or give another --dir",
         cluster.path.string());
  cluster.threads = count_cores();
  apply(request.settings, cluster);
  const Path parent = absolute(request.data_folder).lexically_normal();
  for (const std::string& host : unify_hosts(request.hosts))
    add_node_on_host(cluster, host, request.first_port, parent);
  const std::vector<NodeId> firsts = first_node_of_each_machine(cluster);
  require_three_machines(firsts.size(), "name more --hosts (two names of one host are one machine)");
  for (size_t member = 0; member < kEtcdMembers; ++member) {
    const NodeConfig& node = cluster.nodes[firsts[member]];
    unsigned port = request.first_port;
    add_member(cluster, node.machine, parent,
               [&] { return unused_address(cluster, HostPort::parse(node.address).host, port); });
  }
  return create(cluster);
}

void add_host(ClusterFile& cluster, const std::string& host) {
  if (cluster.local)
    fail(Fault::kUsage, "this cluster is local: grow it with `prefixsort cluster up --nodes N`");
  const NodeConfig first = cluster.nodes[0];
  std::vector<std::string> hosts;
  for (const NodeConfig& node : cluster.nodes) hosts.push_back(HostPort::parse(node.address).host);
  hosts.push_back(host);
  // A machine that is in the file keeps the spelling that it has there.
  const std::vector<std::string> unified = unify_hosts(hosts);
  hosts.back() = unified.back();
  const std::string spelling = hosts[std::ranges::find(unified, unified.back()) - unified.begin()];
  add_node_on_host(cluster, spelling, HostPort::parse(first.address).port, first.dir.parent_path());
  if (!cluster.tls && !HostPort::parse(cluster.nodes.back().address).is_loopback())
    fail(Fault::kUsage, "the other nodes are on loopback, where {} cannot reach them: make a new cluster",
         host);
  cluster.check();
  issue_certificate(cluster);
  cluster.save();
}

}  // namespace prefixsort
