#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "base/workers.h"
#include "catalog/config/config_bundle.h"
#include "catalog/config/grants.h"

namespace prefixsort {

// Among a bundle's secrets, but never a file: the created tokens that nodes have put in doubt. They are
// refused until the operator vouches for them.
constexpr const char* kDoubtedGrantsName = "doubted-grants";
// Likewise, and there only once a token has been created since. The old ones may then be meant to stay ended.
constexpr const char* kSupersededName = "doubted-grants-superseded";

// What a node runs: the last bundle that it has from the keepers, and a lease that shows it to be current.
// An edit of the host's cluster file changes neither (journal/agreed-configuration.md). Thread-safe, and the
// public const methods never touch a disk.
//
// The nodes of a local cluster share one folder, so there its record is the agreement.
class AgreedConfig {
 public:
  struct State {
    pb::ConfigBundle bundle;
    ClusterFile cluster;
    std::vector<std::string> tokens;  // the one to show comes first
    std::vector<std::string> read_only_tokens;
    std::vector<std::string> ended_tokens;
    Grants grants;
  };

  // Begins with what the node's data folder remembers, unless the host's folder proves to be later, or
  // another cluster's. `file` is the cluster file as it is on disk.
  AgreedConfig(ClusterFile file, NodeId self);

  std::shared_ptr<const State> get() const;
  std::shared_ptr<const ClusterFile> cluster() const;

  // Runs this bundle from now on, and stores it in both folders. Throws if neither has room, or if new
  // secrets cannot be stored where etcd reads them, but runs it even then. Callers take turns, also with the
  // next.
  void take(const pb::ConfigBundle& bundle);
  // Records the claim, unless another command has claimed that revision or a later one. The last accepted
  // bundle stays unless the claim has one. Returns the claim that stands.
  pb::ConfigClaim grant_claim(const pb::ConfigClaim& wanted);
  // For a local cluster: reads the folder again if it has changed. Logs and ignores a wrong one. Renews the
  // lease unless it cannot be read.
  void follow_files();
  // From now on a bundle that drops nodes is only stored, since their ids are in use. On real hosts the roots
  // stay as they are, too.
  void pin_nodes() { has_pinned_nodes_ = true; }
  // After such a bundle, or if the node proves to have started with outdated settings. It then has no lease.
  bool needs_restart() const { return needs_restart_; }

  // What is left of the lease.
  int64_t current_ms() const;
  bool is_current() const { return current_ms() > 0; }
  // Whether it was last renewed before the clock may have stood still.
  bool is_in_doubt() const;
  void extend_lease(int64_t asked_boot_ms, int64_t lease_ms);
  // A peer has proved that a rotation has ended this token. If it is the node's, the cluster has gone on
  // without it, so it has no lease, whoever else has missed that too.
  void note_ended(const std::string& token);
  bool is_shut_out() const { return is_shut_out_; }
  // Whether this is a full token, and known not to have ended.
  bool accepts(const std::string& token) const;

 private:
  pb::ConfigBundle choose_first();
  void follow(const pb::ConfigBundle& bundle);
  void cache(const pb::ConfigBundle& bundle) const;
  // These return whether the data folder has it.
  bool remember(const pb::ConfigBundle& bundle);
  bool store_in_time(const std::function<void()>& write);
  bool is_folder_read_only() const { return secrets_ != file_.secrets; }

  const ClusterFile file_;
  const NodeId self_;
  const Path data_folder_;
  const Path secrets_;  // where etcd and HTTPS read the certificates
  std::set<uint64_t> known_tokens_;
  bool has_foreign_folder_ = false;
  pb::ConfigClaim spare_claim_;  // as in the data folder
  std::atomic<bool> has_pinned_nodes_ = false;
  std::atomic<bool> needs_restart_ = false;
  std::atomic<int64_t> lease_end_ms_ = 0;
  std::atomic<int64_t> renewed_ms_ = 0;
  std::atomic<bool> is_shut_out_ = false;
  std::mutex files_mutex_;
  std::vector<uint64_t> file_versions_;    // that were last read
  std::vector<uint64_t> failed_versions_;  // that were last logged
  mutable std::mutex mutex_;
  std::shared_ptr<const State> state_;
  Workers writer_{1};
};

}  // namespace prefixsort
