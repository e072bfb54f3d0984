#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/node_id.h"

namespace prefixsort {

constexpr size_t kLeastMachines = 3;
constexpr uint64_t kLeastNodeMemoryBytes = uint64_t{64} << 20;

// The files in the folder of secrets.
constexpr const char* kAuthorityName = "ca.pem";
constexpr const char* kCertificateName = "cert.pem";
constexpr const char* kKeyName = "key.pem";
constexpr const char* kTokenName = "token";
constexpr const char* kReadOnlyTokenName = "read-only-token";

class AgreedConfig;

struct NodeConfig {
  std::string name;
  std::string machine;       // the failure domain
  std::string address;       // host:port
  std::string http_address;  // host:port
  Path dir;
  bool drained = false;             // takes no new data, and its copies move elsewhere
  std::string rack{};               // machines that may fail together; empty if none was given
  bool retired = false;             // drained, and its own files are no longer input
  bool dir_is_relative = false;     // as written, so on each host it counts from that host's folder
  bool retired_while_down = false;  // by a release up to 0.8.0, which did so unasked

  bool operator==(const NodeConfig&) const = default;
};

struct EtcdConfig {
  std::string machine;
  std::string address;       // host:port for clients
  std::string peer_address;  // host:port
  Path dir;
  std::string beacon_address;   // host:port; open only while the member has no disk to vote from
  uint64_t since_revision = 0;  // of the file, if it has replaced another member
  bool dir_is_relative = false;
  std::string node{};  // that runs it; empty for the machine's first

  bool operator==(const EtcdConfig&) const = default;
};

// The cluster file, the same on every host. Nodes are only ever appended, because ids are positions.
struct ClusterFile {
  Path path;
  uint64_t revision = 0;  // rises with each change that a command makes
  std::vector<NodeConfig> nodes;
  std::vector<EtcdConfig> etcd;
  std::vector<NodeId> keepers;     // the nodes that record the catalogue on their data disks
  std::vector<Path> input_roots;   // folders, or s3:// URLs
  std::vector<Path> output_roots;  // likewise, for exports
  uint64_t memory_bytes = uint64_t{1} << 30;
  unsigned threads = 1;
  bool names_threads = true;  // otherwise `threads` is a node's share of the cores where the file is read
  Path secrets;               // the folder with the token and, for TLS, the certificates
  bool tls = false;           // always on if any address is off loopback
  // True if `cluster up` starts and stops the processes. Otherwise etcd runs under the nodes.
  bool local = false;
  std::set<Path> relative_paths;  // those of the roots and `secrets` that are written as relative ones
  // In a node's process, where later revisions and the tokens come from. Others read them from the folder.
  const AgreedConfig* agreed = nullptr;

  bool operator==(const ClusterFile&) const = default;

  // Checks everything, at least three machines included. Relative paths count from the file's folder.
  static ClusterFile load(const Path& path);
  static ClusterFile parse(const Path& path, const std::string& text);
  bool follows(const ClusterFile& earlier) const;        // false if it drops or reorders nodes
  void check_follows(const ClusterFile& earlier) const;  // throws kUsage then
  void check() const;                                    // what `load` checks; throws kUsage
  std::string text() const;                              // as it is stored; throws what `check` does
  void save();                                           // as the next revision
  // A list for `select_nodes` that also leaves out the retired nodes, unless it names those that it wants.
  // Throws if that would leave out a node which is `retired_while_down`.
  std::string without_retired(std::string list) const;
  NodeId find_node(const std::string& name) const;  // throws kUsage

  std::optional<size_t> find_member(const std::string& machine) const;
  NodeId node_of(const EtcdConfig& member) const;

  // PEM files. One certificate serves etcd, its clients and the nodes' HTTPS.
  Path authority_file() const { return secrets / kAuthorityName; }
  Path certificate_file() const { return secrets / kCertificateName; }
  Path key_file() const { return secrets / kKeyName; }
  Path token_file() const { return secrets / kTokenName; }
  Path read_only_token_file() const { return secrets / kReadOnlyTokenName; }
};

// Waits for the folder's lock, which is held until the result is destroyed.
File lock_folder(const Path& folder);
// Like `write_file`, but what root writes belongs to the file's last owner, or else to its folder's.
void write_for_owner(const Path& path, std::string_view bytes, unsigned mode = 0600);

}  // namespace prefixsort
