// In a node's data folder:
//
//   agreed/bundle     one RememberedConfig of membership.proto
//   agreed/claim      a ConfigClaim for which the host's folder had no room
//   agreed/identity   that of `agreed/bundle` (see file_identity.h), only if the host's folder is read-only
//   agreed/secrets/   the secrets as files, only if the host's folder is read-only
#include "catalog/config/agreed_config.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <future>

#include "base/checksum.h"
#include "base/error.h"
#include "base/log.h"
#include "catalog/boot_clock.h"
#include "catalog/config/reloading.h"
#include "catalog/config/tokens.h"
#include "catalog/file_identity.h"
#include "catalog/founding.h"
#include "catalog/keepers/record_log.h"
#include "catalog/number_file.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

constexpr const char* kMemoryName = "agreed/bundle";
constexpr const char* kSpareClaimName = "agreed/claim";
constexpr const char* kIdentityName = "agreed/identity";

uint64_t mark_of_token(const pb::ConfigBundle& bundle) {
  return checksum(tokens_in(bundle, kTokenName).at(0));
}

bool has_all_nodes_of(const ClusterFile& later, const ClusterFile& earlier) {
  return std::ranges::mismatch(earlier.nodes, later.nodes, {}, &NodeConfig::address, &NodeConfig::address)
             .in1 == earlier.nodes.end();
}

// Or each process would order the secrets anew, and have to write them again, even to a full disk.
std::string in_fixed_order(const pb::RememberedConfig& memory) {
  pb::RememberedConfig seal;
  *seal.mutable_bundle() = seal_for(memory.bundle());
  std::string bytes = seal.SerializeAsString();
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    google::protobuf::io::CodedOutputStream coded(&stream);
    coded.SetSerializationDeterministic(true);
    memory.SerializeToCodedStream(&coded);
  }
  return bytes + seal.SerializeAsString();
}

std::string stored_form(const pb::ConfigClaim& claim) {
  pb::ConfigClaim seal;
  if (claim.has_accepted()) *seal.mutable_accepted() = seal_for(claim.accepted());
  return seal.SerializeAsString() + claim.SerializeAsString() + seal.SerializeAsString();
}

bool has_secrets_of(const ClusterFile& cluster, const pb::ConfigBundle& bundle) try {
  return std::ranges::all_of(bundle.secrets(), [&](const auto& secret) {
    return read_file(cluster.secrets / secret.first) == secret.second;
  });
} catch (const Error&) {
  return false;
}

// The lists of created tokens and approvals are read only from the bundle.
bool has_secrets_for_etcd(const ClusterFile& cluster, pb::ConfigBundle bundle) {
  for (const char* name : {kGrantsName, kDoubtedGrantsName, kSupersededName, kApprovalsName})
    bundle.mutable_secrets()->erase(name);
  return has_secrets_of(cluster, bundle);
}

// The other folder has the bundle too, and so have the keepers.
bool try_storing(const std::function<void()>& store) try {
  store();
  return true;
} catch (const std::exception& error) {
  log("cluster_file_not_stored", "{}", error.what());
  return false;
}

// Whether the node must start again to go by `later`. One whose address has changed stops instead.
bool changes_start(const ClusterFile& earlier, const ClusterFile& later, NodeId self) {
  const auto settings = [&](const ClusterFile& file) {
    return std::tie(file.nodes.at(self).dir, file.nodes.at(self).http_address, file.memory_bytes,
                    file.input_roots, file.output_roots);
  };
  return earlier.nodes.at(self).address == later.nodes.at(self).address &&
         (settings(earlier) != settings(later) || (later.names_threads && earlier.threads != later.threads));
}

// Not of its folder, which a restore in place keeps. Each change makes a new file, but a restore may
// overwrite that, so its bytes count too.
std::string identity_text(const Path& data_folder) {
  const Path path = data_folder / kMemoryName;
  return number_file_text(file_identity(File::open(path)) ^ checksum(read_file(path)));
}

// As when a restore has overwritten it, and given it the backup's time.
bool predates_its_birth(const Path& path) {
  struct statx status{};
  return ::statx(AT_FDCWD, path.c_str(), 0, STATX_MTIME | STATX_BTIME, &status) == 0 &&
         (status.stx_mask & STATX_BTIME) != 0 && status.stx_mtime.tv_sec < status.stx_btime.tv_sec;
}

// Whether it is neither empty nor a copy. Release 0.8.0 noted no identity, so there only a keeper can tell.
bool is_original(const Path& data_folder) {
  const Path path = data_folder / kIdentityName;
  return exists(path) ? exists(data_folder / kMemoryName) && read_file(path) == identity_text(data_folder)
                      : !predates_its_birth(data_folder / kMemoryName) &&
                            RecordLog::is_original(data_folder / "catalog" / RecordLog::kKeepersName);
}

// Neither a backup nor a read-only folder can know which tokens have been revoked since. The result is the
// same on all nodes, and ranks just below the original, so any host that has kept that one, or a later one,
// brings its tokens back.
pb::ConfigBundle without_grants(const pb::ConfigBundle& restored, const Path& cluster_path) {
  Secrets secrets(restored.secrets().begin(), restored.secrets().end());
  if (restored.confirmed() == 0 || parse_grants(secrets[kGrantsName]).empty()) return restored;
  log("tokens_in_doubt",
      "the data folder is a copy or was empty, and {} is read-only, so created tokens are valid only if "
      "another host has kept their list: otherwise run `prefixsort cluster sync` where the authority's key "
      "is, or "
      "create them again",
      cluster_path.parent_path().string());
  secrets[kDoubtedGrantsName] = std::exchange(secrets[kGrantsName], format_grants({}));
  secrets.erase(kSupersededName);
  pb::ConfigBundle bundle = next_bundle(restored, restored.cluster_file(),
                                        ClusterFile::parse(cluster_path, restored.cluster_file()), secrets);
  bundle.set_confirmed(restored.confirmed() - 1);
  *bundle.mutable_former_keepers() = restored.former_keepers();
  return bundle;
}

// Only the cluster's own token may make any of these.
std::string describe_change(const auto& before, const auto& after) {
  std::string text = fmt::format("made revision {} of the cluster's settings", after.bundle.revision());
  for (const auto& [hash, grant] : after.grants)
    if (!before.grants.contains(hash)) text += ", and created token " + grant.name;
  for (const auto& [hash, grant] : before.grants)
    if (!after.grants.contains(hash)) text += ", and revoked token " + grant.name;
  if (before.tokens != after.tokens) text += ", and changed its own secrets";
  return text;
}

}  // namespace

AgreedConfig::AgreedConfig(ClusterFile file, NodeId self)
    : file_(std::move(file)),
      self_(self),
      data_folder_(file_.nodes.at(self).dir),
      secrets_(file_.local || ::access(file_.secrets.c_str(), W_OK) == 0 ? file_.secrets
                                                                         : data_folder_ / "agreed/secrets") {
  check_tokens(file_);
  if (file_.local) {
    follow(installed_bundle(file_));
    follow_files();
    return;
  }
  if (const Path path = data_folder_ / kSpareClaimName;
      exists(path) && !spare_claim_.ParseFromString(read_file(path)))
    spare_claim_.Clear();
  pb::ConfigBundle first = choose_first();
  if (is_folder_read_only() && !is_original(data_folder_)) first = without_grants(first, file_.path);
  follow(first);
  remember(first);
  try_storing([&] { cache(first); });
}

pb::ConfigBundle AgreedConfig::choose_first() {
  const std::string token_on_host = watch_tokens(file_.token_file())().at(0);
  const std::string identity = identity_of(token_on_host);
  pb::RememberedConfig memory;
  const bool has_memory = exists(data_folder_ / kMemoryName);
  if (!has_memory || !memory.ParseFromString(read_file(data_folder_ / kMemoryName)) ||
      !is_intact(memory.bundle()) || identity_of(memory.bundle()) != identity) {
    const Founding served = read_founding(served_file(file_));
    has_foreign_folder_ =
        has_memory && served != kNoFounding && !may_join(read_founding(founding_file(data_folder_)), served);
    const ConfigFolder folder(file_.path);
    const bool is_upgrade = !has_memory && exists(data_folder_ / "data");
    return is_upgrade ? folder.as_earlier_releases_ran_it() : folder.bundle();
  }
  known_tokens_.insert(memory.known_tokens().begin(), memory.known_tokens().end());
  try {
    const ConfigFolder folder(file_.path);
    if (replaces(folder.bundle(), memory.bundle()) && !descends_from(memory.bundle(), folder.bundle()))
      return folder.bundle();
  } catch (const std::exception& error) {
    log("cluster_file_ignored", "{}", error.what());
  }
  // Clusters of earlier releases have no identity, so it takes something else in common.
  if (identity.empty() && !known_tokens_.contains(checksum(token_on_host)) &&
      !has_all_nodes_of(ClusterFile::parse(file_.path, memory.bundle().cluster_file()), file_))
    fail(Fault::kFailed,
         "{} has other secrets and addresses than {} remembers, and is not later: copy the cluster's current "
         "folder here, or if this is it, delete that file",
         file_.path.parent_path().string(), (data_folder_ / kMemoryName).string());
  return memory.bundle();
}

std::shared_ptr<const AgreedConfig::State> AgreedConfig::get() const {
  const std::lock_guard lock(mutex_);
  return state_;
}

std::shared_ptr<const ClusterFile> AgreedConfig::cluster() const {
  const auto state = get();
  return {state, &state->cluster};
}

void AgreedConfig::follow(const pb::ConfigBundle& bundle) {
  State next{
      .bundle = bundle,
      .cluster = ClusterFile::parse(file_.path, bundle.cluster_file()),
      .tokens = tokens_in(bundle, kTokenName),
      .read_only_tokens = tokens_in(bundle, kReadOnlyTokenName),
      .ended_tokens = tokens_in(bundle, kEndedTokensName),
      .grants = parse_grants(bundle.secrets().contains(kGrantsName) ? bundle.secrets().at(kGrantsName) : "")};
  if (next.tokens.empty()) fail(Fault::kMissing, "{} is missing", file_.token_file().string());
  next.cluster.secrets = secrets_;
  next.cluster.agreed = this;
  if (has_pinned_nodes_ && !next.cluster.follows(*cluster())) {
    needs_restart_ = !file_.local;
    fail(Fault::kFailed, "revision {} of {} drops nodes, so it counts only once the node is restarted",
         bundle.revision(), file_.path.string());
  }
  if (has_pinned_nodes_ && !file_.local) {
    // Until its first lease, nothing has shown that the node began on the agreed file.
    if (lease_end_ms_ == 0 && changes_start(*cluster(), next.cluster, self_)) needs_restart_ = true;
    next.cluster.input_roots = cluster()->input_roots;
    next.cluster.output_roots = cluster()->output_roots;
  }
  if (const auto before = get();
      before && has_pinned_nodes_ && before->bundle.checksum() != bundle.checksum())
    log("change", "{}: {}", kTokenName, describe_change(*before, next));
  const std::lock_guard lock(mutex_);
  if (state_ && state_->tokens[0] != next.tokens[0]) is_shut_out_ = false;
  state_ = std::make_shared<const State>(std::move(next));
}

void AgreedConfig::cache(const pb::ConfigBundle& bundle) const {
  if (is_folder_read_only()) return;
  // A command or another node may use the same folder, and be ahead of this one.
  if (ConfigFolder folder(file_.path); !replaces(folder.bundle(), bundle)) folder.cache(bundle);
}

bool AgreedConfig::remember(const pb::ConfigBundle& bundle) {
  invariant(is_intact(bundle), "only a whole bundle is remembered");
  known_tokens_.insert(mark_of_token(bundle));
  pb::RememberedConfig memory;
  *memory.mutable_bundle() = bundle;
  memory.mutable_bundle()->clear_seal();
  memory.mutable_known_tokens()->Assign(known_tokens_.begin(), known_tokens_.end());
  const auto write = [path = data_folder_ / kMemoryName, bytes = in_fixed_order(memory)] {
    make_folder(path.parent_path());
    write_if_changed(path, bytes);
  };
  if (!is_folder_read_only()) return store_in_time(write);
  write();
  try_storing([&] { write_if_changed(data_folder_ / kIdentityName, identity_text(data_folder_)); });
  write_secrets(secrets_, bundle);
  return true;
}

// A data disk that hangs or has failed must not keep the node from being drained.
bool AgreedConfig::store_in_time(const std::function<void()>& write) {
  constexpr std::chrono::seconds kDiskPatience{2};
  if (has_foreign_folder_) return false;
  const auto task = std::make_shared<std::packaged_task<bool()>>([write] {
    // This thread is older than the one that waits for the node's signals.
    sigset_t all;
    sigfillset(&all);
    ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
    return try_storing(write);
  });
  std::future<bool> done = task->get_future();
  writer_.post([task] { (*task)(); });
  return done.wait_for(kDiskPatience) == std::future_status::ready && done.get();
}

void AgreedConfig::take(const pb::ConfigBundle& bundle) {
  invariant(!file_.local, "a local cluster's nodes only read their folder");
  require_whole(bundle);
  try {
    cache(bundle);
  } catch (const std::exception& error) {
    follow(bundle);
    if (!remember(bundle) || fault_of(error) != Fault::kDisk || !has_secrets_for_etcd(file_, bundle)) throw;
    return log("cluster_file_not_stored", "{}", error.what());
  }
  follow(bundle);
  remember(bundle);
}

pb::ConfigClaim AgreedConfig::grant_claim(const pb::ConfigClaim& wanted) {
  const File lock = lock_folder(file_.path.parent_path());
  const Path path = secrets_ / "claim";
  pb::ConfigClaim granted;
  if (exists(path) && !granted.ParseFromString(read_file(path)))
    fail(Fault::kCorrupt, "{} is damaged: delete it, and run `prefixsort cluster sync`", path.string());
  // Commands would build on it, and give the damage a sound checksum.
  for (pb::ConfigClaim* claim : {&granted, &spare_claim_})
    if (claim->has_accepted() && !is_intact(claim->accepted())) claim->clear_accepted();
  const auto age = [](const pb::ConfigClaim& claim) {
    return std::pair(claim.revision(), claim.accepted().revision());
  };
  if (age(spare_claim_) > age(granted)) granted = spare_claim_;
  const bool accepts = wanted.has_accepted() && wanted.command() == granted.command();
  if (wanted.revision() <= granted.revision() && !accepts) return granted;
  granted.set_revision(wanted.revision());
  granted.set_command(wanted.command());
  if (wanted.has_accepted()) *granted.mutable_accepted() = wanted.accepted();
  try {
    write_for_owner(path, stored_form(granted));
  } catch (const Error& error) {
    // New secrets are of no use in the data folder alone.
    if (error.fault() != Fault::kDisk ||
        (wanted.has_accepted() && !has_secrets_for_etcd(file_, wanted.accepted())) ||
        !store_in_time([spare = data_folder_ / kSpareClaimName, bytes = stored_form(granted)] {
          write_for_owner(spare, bytes);
        }))
      throw;
    spare_claim_ = granted;
  }
  return granted;
}

void AgreedConfig::follow_files() {
  const std::lock_guard lock(files_mutex_);
  const int64_t began_ms = boot_ms();
  const std::vector<uint64_t> versions = file_versions(bundle_files(file_));
  bool is_reading = false;
  const auto read = [&](const auto& reader, const auto& what) {
    is_reading = true;
    auto contents = reader(what);
    is_reading = false;
    return contents;
  };
  try {
    if (file_versions_ != versions) {
      ClusterFile::parse(file_.path, read(read_file, file_.path));
      const pb::ConfigBundle bundle = read(installed_bundle, file_);
      if (bundle.revision() < get()->bundle.revision())
        fail(Fault::kStale, "{} has gone back to revision {}", file_.path.string(), bundle.revision());
      if (bundle.checksum() != get()->bundle.checksum()) follow(bundle);
    }
  } catch (const Error& problem) {
    if (std::exchange(failed_versions_, versions) != versions)
      log("cluster_file_ignored", "{}", problem.what());
    if (is_reading && !has_secrets_of(file_, get()->bundle)) return;  // the files may end a token
  }
  if (!is_reading) file_versions_ = versions;
  extend_lease(began_ms, secrets_lease_ms(cluster()->nodes.size()));
}

int64_t AgreedConfig::current_ms() const {
  return is_shut_out_ || needs_restart_ ? 0 : std::max<int64_t>(0, lease_end_ms_ - boot_ms());
}

bool AgreedConfig::is_in_doubt() const { return renewed_ms_ <= clock_doubted_ms; }

void AgreedConfig::extend_lease(int64_t asked_boot_ms, int64_t lease_ms) {
  if (lease_ms <= 0) return;
  const std::lock_guard lock(mutex_);
  lease_end_ms_ = std::max<int64_t>(lease_end_ms_, asked_boot_ms + lease_ms);
  renewed_ms_ = std::max<int64_t>(renewed_ms_, asked_boot_ms);
}

void AgreedConfig::note_ended(const std::string& token) {
  {
    const std::lock_guard lock(mutex_);
    if (state_->tokens[0] != token || is_shut_out_.exchange(true)) return;
  }
  log("secrets_ended",
      "this node has missed a rotation, so it serves nothing: copy the cluster's current folder to {}",
      file_.path.parent_path().string());
}

// In this order, since a lease is extended only after the bundle that it is for has been taken.
bool AgreedConfig::accepts(const std::string& token) const {
  return is_current() && std::ranges::count(get()->tokens, token) > 0;
}

}  // namespace prefixsort
