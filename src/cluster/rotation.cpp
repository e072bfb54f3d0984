#include "cluster/rotation.h"

#include <fmt/ranges.h>

#include <thread>

#include "base/clock.h"
#include "base/error.h"
#include "catalog/config/tokens.h"
#include "catalog/config/topology.h"
#include "catalog/etcd/etcd_client.h"
#include "cluster/approvals.h"
#include "cluster/secrets.h"

namespace prefixsort {
namespace {

constexpr int64_t kRestartsMs = 90'000;

// How far a rotation has come, which the secrets themselves show.
enum class Stage : uint8_t { kNone, kAnnounced, kOpen };

std::vector<std::string> token_names(const Secrets& secrets) {
  std::vector<std::string> names = {kTokenName};
  if (secrets.contains(kReadOnlyTokenName)) names.emplace_back(kReadOnlyTokenName);
  return names;
}

Stage stage_of(const Secrets& secrets) {
  const auto has = [&](const char* ending) {
    return std::ranges::any_of(token_names(secrets),
                               [&](const std::string& name) { return secrets.contains(name + ending); });
  };
  if (has(kNextEnding)) return Stage::kAnnounced;
  return has(kOldEnding) ? Stage::kOpen : Stage::kNone;
}

// Makes a new token valid. One that an earlier try announced stays so, since a node that is down may have
// gone on to it. It does not become the token, as it may have been stolen since.
void announce(Secrets& secrets, const std::string& name) {
  std::string& next = secrets[name + kNextEnding];
  if (!next.empty()) next.insert(0, kTokenSeparator);
  next.insert(0, create_token(identity_of(secrets.at(kTokenName))));
}

std::string last_announced(const Secrets& secrets, const std::string& name) {
  const std::string& next = secrets.at(name + kNextEnding);
  return next.substr(0, next.find(kTokenSeparator));
}

void switch_to_announced(Secrets& secrets, const std::string& name) {
  const std::string token = last_announced(secrets, name);
  const std::string earlier = secrets[name + kNextEnding].substr(token.size());
  secrets[name + kOldEnding] = std::exchange(secrets[name], token) + earlier;
  secrets.erase(name + kNextEnding);
}

void end_old_tokens(Secrets& secrets) {
  constexpr size_t kMostEndedBytes = 2048;  // a listener tries each on a stranger's hello
  if (const auto old = secrets.find(std::string(kTokenName) + kOldEnding); old != secrets.end()) {
    std::string& ended = secrets[kEndedTokensName];
    if (const size_t cut = ended.find(kTokenSeparator, kMostEndedBytes); cut != std::string::npos)
      ended.resize(cut);
    if (!ended.empty()) ended.insert(0, kTokenSeparator);
    ended.insert(0, old->second);
  }
  for (const std::string& name : token_names(secrets)) secrets.erase(name + kOldEnding);
}

// Nodes that run the new token answer only those who have it, even if this command is cut short.
void note_offered(const ClusterFile& cluster, std::string token) {
  const Path path = cluster.secrets / kOfferedTokensName;
  if (exists(path)) token.append(kTokenSeparator).append(read_file(path));
  write_for_owner(path, token);
}

Stage stage_in(const Path& cluster_path) {
  const ConfigFolder folder(cluster_path);
  return stage_of({folder.bundle().secrets().begin(), folder.bundle().secrets().end()});
}

// Notes in the folder that a command has yet to see all nodes at these secrets. That tells the command's
// repeat from a further one, which must fail.
class Unfinished {
 public:
  Unfinished(const ClusterFile& cluster, const char* name)
      : path_(cluster.secrets / name), token_file_(cluster.token_file()) {}

  void begin(const std::string& token) const { write_for_owner(path_, token); }
  bool is_begun() const { return exists(path_) && read_file(path_) == read_file(token_file_); }
  void end() const { remove(path_); }

 private:
  Path path_;
  Path token_file_;
};

void require_no_refusal(const Edited& edited) {
  if (!edited.refusals.empty())
    fail(Fault::kFailed, "the old secrets are still valid, since {}: mend that, and run this again",
         edited.refusals[0]);
}

void require_all_nodes(const Edited& edited, std::string_view harm) {
  require_no_refusal(edited);
  if (!edited.absent.empty())
    fail(Fault::kFailed, "{} {}: start them, or drain them if they are gone for good, and run this again",
         fmt::join(edited.absent, ", "), harm);
}

void require_open(Stage stage) {
  if (stage == Stage::kNone)
    fail(Fault::kFailed, "no rotation is open: begin one with `prefixsort cluster rotate`");
  if (stage == Stage::kAnnounced)
    fail(Fault::kFailed, "the last rotation was cut short: run `prefixsort cluster rotate` again first");
}

// Each member has to restart, which it does only while the others serve.
void require_all_members(const ClusterFile& cluster) {
  EtcdAccess access(cluster, nullptr);
  for (size_t member = 0; member < cluster.etcd.size(); ++member)
    if (!EtcdClient(access).member_serves_after_election(member))
      fail(Fault::kFailed,
           "the old secrets are still valid, since the etcd member of {} is down: start it, or run "
           "`prefixsort "
           "cluster replace {}`, and run this again",
           cluster.etcd[member].machine, cluster.nodes[etcd_nodes(cluster)[member]].name);
}

void await_distrust(const ClusterFile& cluster) {
  const int64_t deadline_ms = steady_ms() + kRestartsMs;
  EtcdAccess access(cluster, nullptr);
  for (size_t member = 0; member < cluster.etcd.size(); ++member) {
    while (!EtcdClient(access).member_serves_without_old_authorities(member)) {
      if (steady_ms() > deadline_ms)
        fail(Fault::kFailed,
             "the old certificate may still be valid, since the etcd member of {} has not restarted: see "
             "`prefixsort cluster status` and its node's log, and run this again",
             cluster.etcd[member].machine);
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
  }
}

}  // namespace

// A node must accept the new token before any other shows it, so that takes a revision of its own.
Edited begin_rotation(const Path& cluster_path, const std::optional<Path>& authority_key) {
  const std::string next = std::string(kTokenName) + kNextEnding;
  const Unfinished unfinished(pull_config(cluster_path), "rotating");
  const auto conclude = [&](Edited edited) {
    require_no_refusal(edited);
    unfinished.end();
    remove(edited.cluster.secrets / kOfferedTokensName);
    return edited;
  };
  if (stage_in(cluster_path) == Stage::kOpen && unfinished.is_begun())
    return conclude(push_config(cluster_path));
  Secrets announced;
  const auto announce_all = [&](const ClusterFile& cluster, Secrets& secrets) {
    if (stage_of(secrets) == Stage::kOpen)
      fail(Fault::kFailed, "the last rotation is still open: run `prefixsort cluster rotate --finish` first");
    check_hosts_are_named(cluster, secrets, find_authority_key(cluster, authority_key));
    require_approval(cluster, secrets, find_authority_key(cluster, authority_key));
    for (const std::string& name : token_names(secrets)) announce(secrets, name);
    note_offered(cluster, last_announced(secrets, kTokenName));
    announced = secrets;
  };
  require_no_refusal(edit_cluster(cluster_path, announce_all, Consent::kOfQuorum, authority_key));
  unfinished.begin(last_announced(announced, kTokenName));
  const auto switch_all = [&](const ClusterFile& cluster, Secrets& secrets) {
    if (!secrets.contains(next) || secrets[next] != announced[next])
      fail(Fault::kFailed, "another `prefixsort cluster rotate` has taken over from this one");
    renew_authority(cluster, secrets, find_authority_key(cluster, authority_key));
    for (const std::string& name : token_names(secrets)) switch_to_announced(secrets, name);
  };
  return conclude(edit_cluster(cluster_path, switch_all, Consent::kOfQuorum, authority_key));
}

Edited finish_rotation(const Path& cluster_path) {
  const Unfinished unfinished(pull_config(cluster_path), "finishing");
  const Stage stage = stage_in(cluster_path);
  if (stage != Stage::kNone || !unfinished.is_begun()) require_open(stage);
  Edited edited = push_config(cluster_path);
  if (stage == Stage::kOpen) {
    require_all_nodes(edited, "would be locked out");
    require_all_members(edited.cluster);
    const std::string token = read_file(edited.cluster.token_file());
    unfinished.begin(token);
    edited = edit_cluster(cluster_path, [&](const ClusterFile&, Secrets& secrets) {
      if (secrets[kTokenName] != token || stage_of(secrets) == Stage::kAnnounced)
        fail(Fault::kFailed, "another rotation has begun meanwhile");
      drop_old_authorities(secrets);
      end_old_tokens(secrets);
    });
  }
  if (stage_of({edited.bundle.secrets().begin(), edited.bundle.secrets().end()}) != Stage::kNone)
    fail(Fault::kFailed,
         "a rotation is still open, since another command has changed the secrets meanwhile: run this again");
  require_all_nodes(edited, "may still accept the old tokens");
  if (edited.lacks_drained) outlast_leases(edited);
  await_distrust(edited.cluster);
  unfinished.end();
  return edited;
}

}  // namespace prefixsort
