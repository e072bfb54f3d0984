#include "cluster/layout.h"

#include <algorithm>
#include <map>
#include <set>

#include "catalog/config/host_port.h"
#include "catalog/config/topology.h"
#include "catalog/founding.h"
#include "cluster/edit.h"
#include "cluster/host_names.h"
#include "cluster/local_files.h"
#include "cluster/ports.h"
#include "cluster/replace.h"
#include "cluster/secrets.h"
#include "s3/url.h"
#include "sorter/machine.h"

namespace prefixsort {
namespace {

constexpr size_t kEtcdMembers = 3;
constexpr size_t kPortsPerMember = 3;
constexpr size_t kPortsPerNode = 2;

ClusterFile blank_cluster(const Path& folder) {
  ClusterFile cluster;
  cluster.path = folder / "cluster.json";
  cluster.secrets = folder / "secrets";
  cluster.relative_paths = {cluster.secrets};
  cluster.input_roots = {std::filesystem::current_path()};
  return cluster;
}

void replace_roots(const std::vector<Path>& given, std::vector<Path>& roots) {
  if (!given.empty()) roots.clear();
  for (const Path& root : given)
    roots.push_back(is_s3_url(root.native()) ? Path(S3Url::parse_folder(root.native()).text())
                                             : absolute(root).lexically_normal());
}

void apply(const NodeSettings& settings, ClusterFile& cluster) {
  cluster.memory_bytes = settings.memory_bytes.value_or(cluster.memory_bytes);
  cluster.threads = settings.threads.value_or(cluster.threads);
  replace_roots(settings.input_roots, cluster.input_roots);
  replace_roots(settings.output_roots, cluster.output_roots);
}

void require_three_machines(size_t machines, std::string_view remedy) {
  if (machines < kLeastMachines)
    fail(Fault::kUsage, "a cluster needs at least three machines, and this one would have {}: {}", machines,
         remedy);
}

// `next_address` gives an unused address on the node's host.
template <typename NextAddress>
void add_node(ClusterFile& cluster, const std::string& machine, const Path& parent,
              NextAddress next_address) {
  const std::string name = fmt::format("n{}", cluster.nodes.size());
  cluster.nodes.push_back({name, machine, next_address(), next_address(), parent / name});
  // A local cluster's folder can be moved whole. On real hosts a data folder is where the first node's is.
  cluster.nodes.back().dir_is_relative = cluster.local || cluster.nodes[0].dir_is_relative;
}

std::string loopback_address(uint16_t port) { return fmt::format("127.0.0.1:{}", port); }

void grow_local_cluster(ClusterFile& cluster, size_t nodes, std::optional<size_t> machines) {
  const Path folder = cluster.path.parent_path();
  const std::vector<uint16_t> ports = reserve_ports((nodes - cluster.nodes.size()) * kPortsPerNode, folder);
  auto port = ports.begin();
  while (cluster.nodes.size() < nodes)
    add_node(cluster, fmt::format("m{}", cluster.nodes.size() % machines.value_or(nodes)), folder,
             [&] { return loopback_address(*port++); });
}

size_t count_racks(const ClusterFile& cluster) {
  std::set<std::string> racks;
  for (const NodeConfig& node : cluster.nodes)
    if (!node.rack.empty()) racks.insert(node.rack);
  return racks.size();
}

void deal_to_racks(ClusterFile& cluster, size_t racks) {
  std::map<std::string, size_t> machines;
  for (NodeConfig& node : cluster.nodes)
    node.rack = fmt::format("r{}", machines.emplace(node.machine, machines.size()).first->second % racks);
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

std::string unused_machine(const ClusterFile& cluster) {
  for (size_t number = first_node_of_each_machine(cluster).size();; ++number)
    if (std::string name = fmt::format("m{}", number);
        std::ranges::count(cluster.nodes, name, &NodeConfig::machine) == 0)
      return name;
}

std::vector<std::string> hosts_of(const ClusterFile& cluster) {
  std::vector<std::string> hosts;
  hosts.reserve(cluster.nodes.size());
  for (const NodeConfig& node : cluster.nodes) hosts.push_back(HostPort::parse(node.address).host);
  return hosts;
}

void add_node_on_host(ClusterFile& cluster, const Host& host, unsigned port, const Path& parent) {
  const auto neighbour = std::ranges::find_if(
      cluster.nodes, [&](const NodeConfig& node) { return HostPort::parse(node.address).host == host.name; });
  const bool is_new = neighbour == cluster.nodes.end();
  const std::string machine = is_new ? unused_machine(cluster) : neighbour->machine;
  const std::string rack = is_new ? host.rack : neighbour->rack;
  if (!host.rack.empty() && !rack.empty() && host.rack != rack)
    fail(Fault::kUsage, "{} is in rack {} and in rack {}: keep one", host.name, rack, host.rack);
  if (!cluster.nodes.empty() && (rack.empty() && host.rack.empty()) != cluster.nodes[0].rack.empty())
    fail(Fault::kUsage, "only one of {} and {} has a rack: give every host one, or none",
         HostPort::parse(cluster.nodes[0].address).host, host.name);
  add_node(cluster, machine, parent, [&] { return unused_address(cluster, host.name, port); });
  cluster.nodes.back().rack = rack;
}

ClusterFile create(ClusterFile& cluster, const std::optional<Path>& authority_key) {
  cluster.keepers = choose_keepers(cluster);
  for (const NodeId node : spread_machines(cluster, kEtcdMembers)) {
    cluster.etcd.push_back(lay_out_member(cluster, node));
    cluster.etcd.back().since_revision = 0;
  }
  cluster.check();
  create_secrets(cluster, authority_key);
  cluster.save();
  record_creation(cluster);
  return ClusterFile::load(cluster.path);
}

void apply(const LocalRequest& request, ClusterFile& cluster) {
  const size_t nodes = request.nodes.value_or(cluster.nodes.size());
  if (nodes < cluster.nodes.size())
    fail(Fault::kUsage,
         "the cluster in {} has {} nodes, so --nodes cannot be less: use `prefixsort cluster drain`",
         request.folder.string(), cluster.nodes.size());
  const ClusterFile before = cluster;
  apply(request.settings, cluster);
  cluster.check();
  if (nodes > cluster.nodes.size()) grow_local_cluster(cluster, nodes, request.machines);
  const size_t racks = request.racks.value_or(count_racks(before));
  if (racks > 0 && (request.racks || nodes > before.nodes.size())) deal_to_racks(cluster, racks);
  if (cluster.nodes != before.nodes) top_up_keepers(cluster);
}

LocalLayout update_local_cluster(const Path& path, const LocalRequest& request) {
  if (!ClusterFile::load(path).local)
    fail(Fault::kUsage, "{} is for real hosts: start `prefixsort node` on each, or give another --dir",
         path.string());
  ClusterFile wanted = pull_config(path);
  const pb::ConfigBundle installed = installed_bundle(wanted);
  const ClusterFile agreed = ClusterFile::parse(path, installed.cluster_file());
  apply(request.settings, wanted);
  if (request.racks) deal_to_racks(wanted, *request.racks);
  // A mere restart writes nothing, since the disk may be full.
  if (wanted == agreed && request.nodes.value_or(agreed.nodes.size()) == agreed.nodes.size() &&
      installed.confirmed() != 0)
    return {agreed};
  edit_local_cluster(path, [&](ClusterFile& cluster, Secrets&) {
    apply(request, cluster);
    cluster.memory_bytes = std::max(cluster.memory_bytes, agreed.memory_bytes);
  });
  return {ClusterFile::load(path),
          wanted.memory_bytes < agreed.memory_bytes ? std::optional(wanted.memory_bytes) : std::nullopt};
}

}  // namespace

LocalLayout lay_out_local_cluster(const LocalRequest& request) {
  if (request.nodes) require_three_machines(*request.nodes, "raise --nodes");
  if (request.machines) require_three_machines(*request.machines, "raise --machines");
  if (request.nodes && request.machines > request.nodes)
    fail(Fault::kUsage, "--machines cannot be more than --nodes");
  if (request.nodes && request.racks > request.machines.value_or(*request.nodes))
    fail(Fault::kUsage, "--racks cannot be more than the machines");
  for (const Path& root : request.settings.input_roots)
    if (!is_s3_url(root.native()) && !is_directory(root))
      fail(Fault::kUsage, "--input-root {} is not a folder: create it first", root.string());
  ClusterFile cluster =
      blank_cluster(weakly_canonical(absolute(request.folder) / "cluster.json").parent_path());
  if (!request.nodes && !exists(cluster.path)) fail(Fault::kUsage, "a new cluster needs --nodes N");
  make_folder(cluster.path.parent_path());
  std::optional lock = lock_folder(cluster.path.parent_path());
  if (exists(cluster.path)) {
    lock.reset();
    return update_local_cluster(cluster.path, request);
  }
  cluster.local = true;
  cluster.threads = std::max<size_t>(1, usable_cores() / *request.nodes);
  apply(request.settings, cluster);
  grow_local_cluster(cluster, *request.nodes, request.machines);
  if (request.racks) deal_to_racks(cluster, *request.racks);
  return {create(cluster, {})};
}

ClusterFile lay_out_hosts(const HostsRequest& request) {
  ClusterFile cluster = blank_cluster(absolute(request.folder).lexically_normal());
  if (exists(cluster.path))
    fail(Fault::kFailed, "{} exists already: use `prefixsort cluster add`, or give another --dir",
         cluster.path.string());
  cluster.names_threads = request.settings.threads.has_value();
  apply(request.settings, cluster);
  const Path parent = absolute(request.data_folder).lexically_normal();
  std::vector<std::string> names(request.hosts.size());
  std::ranges::transform(request.hosts, names.begin(), &Host::name);
  names = unify_hosts(names);
  for (size_t at = 0; at < names.size(); ++at)
    add_node_on_host(cluster, {names[at], request.hosts[at].rack}, request.first_port, parent);
  require_three_machines(first_node_of_each_machine(cluster).size(),
                         "name more --hosts (two names of one host are one machine)");
  return create(cluster, request.authority_key);
}

EtcdConfig lay_out_member(const ClusterFile& cluster, NodeId node) {
  const NodeConfig& beside = cluster.nodes[node];
  const HostPort place = HostPort::parse(beside.address);
  std::vector<std::string> addresses;
  if (cluster.local) {
    for (const uint16_t port : reserve_ports(kPortsPerMember, cluster.path.parent_path()))
      addresses.push_back(loopback_address(port));
  } else {
    for (unsigned port = place.port; addresses.size() < kPortsPerMember;)
      addresses.push_back(unused_address(cluster, place.host, port));
  }
  // Another node of the machine may have run the last member, and keeps its folder.
  const bool is_first = &*std::ranges::find(cluster.nodes, beside.machine, &NodeConfig::machine) == &beside;
  return {.machine = beside.machine,
          .address = addresses[0],
          .peer_address = addresses[1],
          .dir = beside.dir.parent_path() / ("etcd-" + beside.machine + (is_first ? "" : "-" + beside.name)),
          .beacon_address = addresses[2],
          .since_revision = cluster.revision + 1,
          .dir_is_relative = beside.dir_is_relative,
          .node = is_first ? "" : beside.name};
}

void move_members_with_nodes(const ClusterFile& before, ClusterFile& cluster) {
  if (cluster.local) return;  // its members do not run under the nodes
  for (EtcdConfig& member : cluster.etcd) {
    const std::optional<size_t> was = before.find_member(member.machine);
    const NodeId node = cluster.node_of(member);
    if (!was || before.node_of(before.etcd[*was]) != node) continue;
    const std::string old_host = HostPort::parse(before.nodes[node].address).host;
    const std::string new_host = HostPort::parse(cluster.nodes[node].address).host;
    for (std::string* address : {&member.address, &member.peer_address, &member.beacon_address})
      if (const HostPort place = HostPort::parse(*address); place.host == old_host && new_host != old_host)
        *address = HostPort{new_host, place.port}.text();
    if (member.peer_address != before.etcd[*was].peer_address) member.since_revision = cluster.revision;
  }
}

void check_moved_nodes(const ClusterFile& before, const ClusterFile& cluster, std::optional<NodeId> only) {
  if (cluster.local) return;
  const std::vector<std::string> old_hosts = hosts_of(before);
  std::vector<std::string> hosts = hosts_of(cluster);
  const auto machine = [&](NodeId node) -> const std::string& { return cluster.nodes[node].machine; };
  std::vector<NodeId> moved;
  for (NodeId node = 0; node < hosts.size(); ++node)
    if (only.value_or(node) == node && (node >= old_hosts.size() || hosts[node] != old_hosts[node] ||
                                        machine(node) != before.nodes[node].machine))
      moved.push_back(node);
  if (moved.empty()) return;
  // Earlier releases allowed it, as for machines behind one address.
  const auto was_so = [&](NodeId one, NodeId other) {
    return std::max(one, other) < old_hosts.size() && old_hosts[one] == old_hosts[other] &&
           before.nodes[one].machine != before.nodes[other].machine;
  };
  // Or each node of a new cluster would look up every other at each start, and not only at its first.
  std::error_code unknown;
  if (!old_hosts.empty() || !only || !exists(founding_file(cluster.nodes[*only].dir), unknown))
    hosts = unify_hosts(hosts);
  for (const NodeId node : moved)
    for (NodeId other = 0; other < hosts.size(); ++other)
      if (hosts[node] == hosts[other] && machine(node) != machine(other) && !was_so(node, other))
        fail(
            Fault::kUsage,
            "the edit of {0} puts {1} on the host of {2}, which could then hold both copies of a range: give "
            "{1} the \"machine\" and \"rack\" of {2}. If {1} is a keeper or runs etcd, take the edit back, "
            "and "
            "first run `prefixsort cluster replace {1}`",
            cluster.path.string(), cluster.nodes[node].name, cluster.nodes[other].name);
}

void add_host(ClusterFile& cluster, Secrets& secrets, const Host& host,
              const std::optional<Path>& authority_key) {
  if (cluster.local)
    fail(Fault::kUsage, "this cluster is local: grow it with `prefixsort cluster up --nodes N`");
  const ClusterFile before = cluster;
  const NodeConfig& first = before.nodes[0];
  std::vector<std::string> hosts = hosts_of(cluster);
  hosts.push_back(host.name);
  // A machine that is in the file keeps the spelling that it has there.
  const std::vector<std::string> unified = unify_hosts(hosts);
  hosts.back() = unified.back();
  const std::string spelling = hosts[std::ranges::find(unified, unified.back()) - unified.begin()];
  add_node_on_host(cluster, {spelling, host.rack}, HostPort::parse(first.address).port,
                   first.dir.parent_path());
  if (!cluster.tls && !HostPort::parse(cluster.nodes.back().address).is_loopback())
    fail(Fault::kUsage, "the other nodes are on loopback, where {} cannot reach them: make a new cluster",
         host.name);
  cluster.check();
  top_up_keepers_with(cluster, static_cast<NodeId>(cluster.nodes.size() - 1));
  issue_certificate(before, cluster, secrets, find_authority_key(cluster, authority_key));
}

}  // namespace prefixsort
