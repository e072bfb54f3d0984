// The cluster file is one JSON object; docs/cluster.md describes each field.
//
//   {"version": 1, "local": false, "tls": true, "secrets": "secrets",
//    "memory_bytes": 1073741824, "threads": 1, "input_roots": ["/data"], "keepers": ["n0", "n1", "n2"],
//    "etcd":  [{"machine": "m0", "address": "a:7002", "peer_address": "a:7003",
//               "beacon_address": "a:7004", "dir": "..."}, ...],
//    "nodes": [{"name": "n0", "machine": "m0", "address": "a:7000", "http_address": "a:7001",
//               "dir": "...", "drained": false}, ...]}
#include "catalog/config/cluster_file.h"

#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

#include "base/error.h"
#include "catalog/config/host_port.h"
#include "catalog/config/topology.h"
#include "s3/url.h"
#include "sorter/machine.h"

namespace prefixsort {
namespace {

using Json = nlohmann::ordered_json;

constexpr uint64_t kVersion = 1;
constexpr size_t kLongestName = 63;
constexpr unsigned kMostThreads = 1024;

// Nodes that are each bound to some of their machine's cores have their shares already.
size_t share_of_cores(const ClusterFile& cluster) {
  std::set<std::string_view> machines;
  for (const NodeConfig& node : cluster.nodes) machines.insert(node.machine);
  const size_t nodes_per_machine = machines.empty() ? 1 : cluster.nodes.size() / machines.size();
  const auto cores = static_cast<size_t>(::sysconf(_SC_NPROCESSORS_ONLN));
  return std::clamp<size_t>(cores / nodes_per_machine, 1, std::min<size_t>(usable_cores(), kMostThreads));
}

// Names end up in paths, patterns and etcd's options.
void check_name(const std::string& name) {
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_';
  };
  if (name.empty() || name.size() > kLongestName || std::isalnum(static_cast<unsigned char>(name[0])) == 0 ||
      !std::ranges::all_of(name, allowed))
    fail(Fault::kUsage, "'{}' is not a name: use up to {} letters, digits and . - _, a letter or digit first",
         name, kLongestName);
}

void check_unique(std::set<std::string>& seen, const std::string& value, std::string_view what) {
  if (!seen.insert(value).second) fail(Fault::kUsage, "the {} '{}' is used twice: change one", what, value);
}

std::vector<std::string> addresses_of(const ClusterFile& cluster) {
  std::vector<std::string> all;
  for (const NodeConfig& node : cluster.nodes) {
    all.push_back(node.address);
    if (!node.http_address.empty()) all.push_back(node.http_address);
  }
  for (const EtcdConfig& member : cluster.etcd)
    all.insert(all.end(), {member.address, member.peer_address, member.beacon_address});
  return all;
}

void check_machines(const ClusterFile& cluster) {
  std::map<std::string, std::string> machines;  // with their racks
  for (const NodeConfig& node : cluster.nodes)
    if (machines.emplace(node.machine, node.rack).first->second != node.rack)
      fail(Fault::kUsage, "the nodes of machine '{}' are in different racks: give them the same",
           node.machine);
  if (machines.size() < kLeastMachines)
    fail(Fault::kUsage, "a cluster needs at least three machines, and this one has {}: add more",
         machines.size());
  if (cluster.etcd.size() != 3 && cluster.etcd.size() != 5)
    fail(Fault::kUsage, "\"etcd\" must list 3 or 5 members, not {}", cluster.etcd.size());
  std::set<std::string> taken;
  for (const EtcdConfig& member : cluster.etcd) {
    check_unique(taken, member.machine, "etcd machine");
    if (!machines.contains(member.machine))
      fail(Fault::kUsage, "the etcd machine '{}' has no node: name one that has", member.machine);
    if (cluster.nodes[cluster.node_of(member)].machine != member.machine)
      fail(Fault::kUsage, "the etcd of '{}' names a node of another machine: name one of its own",
           member.machine);
  }
}

void check_keepers(const ClusterFile& cluster) {
  if (cluster.keepers.size() < kLeastMachines)
    fail(Fault::kUsage, "\"keepers\" must name three nodes or more");
  std::set<std::string> taken;
  for (const NodeId keeper : cluster.keepers)
    check_unique(taken, cluster.nodes.at(keeper).machine, "keeper machine");
}

// A value in the file, which knows where it stands, so that a message can say so.
class Field {
 public:
  explicit Field(const Json& json, std::string place = "") : json_(json), place_(std::move(place)) {}

  Field operator[](const char* name) const {
    const std::string place = place_.empty() ? name : place_ + "." + name;
    if (!has(name)) fail(Fault::kUsage, "\"{}\" is missing", place);
    return Field(json_[name], place);
  }
  bool has(const char* name) const {
    require(json_.is_object(), "an object, in { }");
    return json_.contains(name);
  }
  std::vector<Field> items() const {
    std::vector<Field> all;
    for (const Json& item : json_) all.emplace_back(item, fmt::format("{}[{}]", place_, all.size()));
    return all;
  }

  std::string text() const {
    require(json_.is_string(), "text, in quotes");
    return json_;
  }
  std::string text_or_empty(const char* name) const { return has(name) ? (*this)[name].text() : ""; }
  uint64_t whole_number() const {
    require(json_.is_number_unsigned(), "a whole number");
    return json_;
  }
  uint64_t number_or_zero(const char* name) const { return has(name) ? (*this)[name].whole_number() : 0; }
  // False if it is left out.
  bool flag(const char* name) const {
    if (!has(name)) return false;
    const Field value = (*this)[name];
    value.require(value.json_.is_boolean(), "true or false");
    return value.json_;
  }
  Path path_from(const Path& folder) const {
    require(!text().empty(), "a folder");
    return (folder / text()).lexically_normal();
  }

  bool is_relative_path() const { return !is_s3_url(text()) && Path(text()).is_relative(); }
  Path root_from(const Path& folder) const {
    return is_s3_url(text()) ? Path(S3Url::parse_folder(text()).text()) : path_from(folder);
  }

 private:
  void require(bool holds, std::string_view kind) const {
    if (holds) return;
    fail(Fault::kUsage, "{} must be {}, not {}", place_.empty() ? "it" : '"' + place_ + '"', kind,
         json_.is_structured() ? fmt::format("an {}", json_.type_name()) : json_.dump());
  }

  const Json& json_;
  std::string place_;
};

bool leaves_loopback(const ClusterFile& cluster) {
  const auto is_remote = [](const std::string& address) { return !HostPort::parse(address).is_loopback(); };
  return std::ranges::any_of(addresses_of(cluster), is_remote);
}

// Releases up to 0.6.0 did not say why a node was retired.
bool may_be_retired_while_down(const Field& node) {
  return node.flag(node.has("retired_while_down") ? "retired_while_down" : "retired");
}

void read_fields(const Field& file, ClusterFile& cluster) {
  if (const uint64_t version = file["version"].whole_number(); version != kVersion)
    fail(Fault::kUsage, "it has version {}, and this program reads version {}: use the program that wrote it",
         version, kVersion);
  cluster.revision = file.number_or_zero("revision");
  const Path folder = cluster.path.parent_path();
  for (const Field& node : file["nodes"].items())
    cluster.nodes.push_back({node["name"].text(), node["machine"].text(), node["address"].text(),
                             node.text_or_empty("http_address"), node["dir"].path_from(folder),
                             node.flag("drained"), node.text_or_empty("rack"), node.flag("retired"),
                             node["dir"].is_relative_path(), may_be_retired_while_down(node)});
  for (const Field& member : file["etcd"].items())
    cluster.etcd.push_back({member["machine"].text(), member["address"].text(), member["peer_address"].text(),
                            member["dir"].path_from(folder), member["beacon_address"].text(),
                            member.number_or_zero("since_revision"), member["dir"].is_relative_path(),
                            member.text_or_empty("node")});
  for (const Field& name : file["keepers"].items()) cluster.keepers.push_back(cluster.find_node(name.text()));
  const auto note = [&](const Field& field, const Path& path) {
    if (field.is_relative_path()) cluster.relative_paths.insert(path);
    return path;
  };
  for (const Field& root : file["input_roots"].items())
    cluster.input_roots.push_back(note(root, root.root_from(folder)));
  if (file.has("output_roots")) {
    for (const Field& root : file["output_roots"].items())
      cluster.output_roots.push_back(note(root, root.root_from(folder)));
  }
  cluster.memory_bytes = file["memory_bytes"].whole_number();
  cluster.names_threads = file.has("threads");
  cluster.threads = static_cast<unsigned>(std::min<uint64_t>(
      cluster.names_threads ? file["threads"].whole_number() : share_of_cores(cluster), UINT32_MAX));
  cluster.secrets = note(file["secrets"], file["secrets"].path_from(folder));
  cluster.local = file.flag("local");
  cluster.tls = file.flag("tls") || leaves_loopback(cluster);
}

}  // namespace

ClusterFile ClusterFile::load(const Path& path) {
  const Path whole_path = std::filesystem::absolute(path).lexically_normal();
  return parse(whole_path, read_file(whole_path));
}

ClusterFile ClusterFile::parse(const Path& path, const std::string& text) {
  ClusterFile cluster;
  cluster.path = path;
  try {
    read_fields(Field(Json::parse(text)), cluster);
    cluster.check();
    even_out_keepers(cluster);
  } catch (const std::exception& error) {
    fail(Fault::kFailed, "the cluster file {} is not valid: {}", cluster.path.string(), error.what());
  }
  return cluster;
}

void ClusterFile::check() const {
  std::set<std::string> names;
  for (const NodeConfig& node : nodes) {
    check_name(node.name);
    check_name(node.machine);
    if (!node.rack.empty()) check_name(node.rack);
    check_unique(names, node.name, "node name");
  }
  check_machines(*this);
  check_keepers(*this);
  std::set<std::string> addresses;
  for (const std::string& address : addresses_of(*this))
    check_unique(addresses, HostPort::parse(address).text(), "address");
  if (memory_bytes < kLeastNodeMemoryBytes) fail(Fault::kUsage, "a node needs 64M of memory or more");
  if (threads == 0 || threads > kMostThreads)
    fail(Fault::kUsage, "a node needs 1 to {} threads", kMostThreads);
}

bool ClusterFile::follows(const ClusterFile& earlier) const {
  return std::ranges::mismatch(earlier.nodes, nodes, {}, &NodeConfig::name, &NodeConfig::name).in1 ==
         earlier.nodes.end();
}

void ClusterFile::check_follows(const ClusterFile& earlier) const {
  if (!follows(earlier))
    fail(Fault::kUsage, "the new {} drops or reorders nodes; drain them instead", path.string());
}

void ClusterFile::save() {
  check();
  even_out_keepers(*this);
  ++revision;
  write_for_owner(path, text(), 0644);
}

std::string ClusterFile::text() const {
  check();
  const auto spell = [&](const Path& place, bool is_relative) {
    return (is_relative ? place.lexically_relative(path.parent_path()) : place).string();
  };
  const auto as_written = [&](const Path& place) { return spell(place, relative_paths.contains(place)); };
  Json json = {{"version", kVersion},
               {"revision", revision},
               {"local", local},
               {"tls", tls || leaves_loopback(*this)},
               {"secrets", as_written(secrets)},
               {"memory_bytes", memory_bytes},
               {"input_roots", Json::array()}};
  if (names_threads) json["threads"] = threads;
  for (const Path& root : input_roots) json["input_roots"].push_back(as_written(root));
  for (const Path& root : output_roots) json["output_roots"].push_back(as_written(root));
  for (const NodeId keeper : keepers) json["keepers"].push_back(nodes[keeper].name);
  for (const EtcdConfig& member : etcd) {
    json["etcd"].push_back({{"machine", member.machine},
                            {"address", member.address},
                            {"peer_address", member.peer_address},
                            {"beacon_address", member.beacon_address},
                            {"dir", spell(member.dir, member.dir_is_relative)},
                            {"since_revision", member.since_revision}});
    if (!member.node.empty()) json["etcd"].back()["node"] = member.node;
  }
  for (const NodeConfig& node : nodes) {
    json["nodes"].push_back({{"name", node.name},
                             {"machine", node.machine},
                             {"rack", node.rack},
                             {"address", node.address},
                             {"http_address", node.http_address},
                             {"dir", spell(node.dir, node.dir_is_relative)},
                             {"drained", node.drained},
                             {"retired", node.retired}});
    if (node.retired) json["nodes"].back()["retired_while_down"] = node.retired_while_down;
  }
  return json.dump(2) + "\n";
}

std::string ClusterFile::without_retired(std::string list) const {
  for (const auto name : std::views::split(list, ','))
    if (name.empty() || name.front() != '^') return list;
  for (const NodeConfig& node : nodes) {
    if (!node.retired) continue;
    const bool is_named =
        fmt::format(",{},", list).find(fmt::format(",^{},", node.name)) != std::string::npos;
    if (node.retired_while_down && !is_named) {
      fail(
          Fault::kFailed,
          "an earlier release may have retired {0} only because it was down: to read its files again, run "
          "`prefixsort cluster drain {0} --undo`; to leave them out, `prefixsort cluster drain {0} --retire`",
          node.name);
    }
    list += (list.empty() ? "^" : ",^") + node.name;
  }
  return list;
}

NodeId ClusterFile::find_node(const std::string& name) const {
  const auto found = std::ranges::find(nodes, name, &NodeConfig::name);
  if (found == nodes.end())
    fail(Fault::kUsage, "{} has no node '{}': `prefixsort cluster status` lists them", path.string(), name);
  return static_cast<NodeId>(found - nodes.begin());
}

std::optional<size_t> ClusterFile::find_member(const std::string& machine) const {
  const auto member = std::ranges::find(etcd, machine, &EtcdConfig::machine);
  return member == etcd.end() ? std::nullopt : std::optional<size_t>(member - etcd.begin());
}

NodeId ClusterFile::node_of(const EtcdConfig& member) const {
  if (!member.node.empty()) return find_node(member.node);
  return static_cast<NodeId>(std::ranges::find(nodes, member.machine, &NodeConfig::machine) - nodes.begin());
}

File lock_folder(const Path& folder) {
  File file = File::open(folder);
  if (::flock(file.descriptor(), LOCK_EX) != 0)
    fail(Fault::kDisk, "cannot lock {}: {}", folder.string(), describe_errno(errno));
  return file;
}

void write_for_owner(const Path& path, std::string_view bytes, unsigned mode) {
  struct stat owner{};
  const bool hands_over = ::geteuid() == 0 && (::stat(path.c_str(), &owner) == 0 ||
                                               ::stat(path.parent_path().c_str(), &owner) == 0);
  write_file(path, bytes, mode, hands_over ? std::optional(Owner{owner.st_uid, owner.st_gid}) : std::nullopt);
}

}  // namespace prefixsort
