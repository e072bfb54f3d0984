// Beside the secrets, each as one message of membership.proto:
//
//   installed   the ConfigBundle that was last installed
//   pending     the ConfigBundle that is being installed
//   claim       the highest ConfigClaim that a keeper has granted, with the bundle that it last accepted
#include "catalog/config/config_bundle.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/error.h"
#include "catalog/config/grants.h"
#include "catalog/config/tokens.h"

namespace prefixsort {
namespace {

constexpr int kMostAncestors = 256;

// In an order in which no token that stays valid is ever missing.
std::vector<Path> shared_secrets(const Path& folder) {
  std::vector<Path> paths = {folder / kAuthorityName, folder / kKeyName,         folder / kCertificateName,
                             folder / kGrantsName,    folder / kEndedTokensName, folder / kApprovalsName};
  for (const Path& token : {folder / kTokenName, folder / kReadOnlyTokenName})
    paths.insert(paths.end(), {token.string() + kOldEnding, token, token.string() + kNextEnding});
  return paths;
}

Path record_file(const ClusterFile& cluster) { return cluster.secrets / "installed"; }
Path pending_file(const ClusterFile& cluster) { return cluster.secrets / "pending"; }
Path unsent_file(const ClusterFile& cluster) { return cluster.path.string() + ".unsent"; }

template <typename Message>
std::optional<Message> read_message(const Path& path) {
  if (!exists(path)) return std::nullopt;
  Message message;
  if (!message.ParseFromString(read_file(path)))
    fail(Fault::kCorrupt, "{} is damaged: delete it, and run `prefixsort cluster sync`", path.string());
  return message;
}

void fill(pb::ConfigBundle& bundle, uint64_t revision, const std::string& text, const Secrets& secrets) {
  std::string all = text;
  for (const auto& [name, bytes] : secrets) all += fmt::format("{} {} {}", name, bytes.size(), bytes);
  bundle.set_revision(revision);
  bundle.set_checksum(checksum(all));
  bundle.set_cluster_file(text);
  bundle.mutable_secrets()->insert(secrets.begin(), secrets.end());
}

uint64_t seal_of(const pb::ConfigBundle& bundle) {
  return checksum(fmt::format("{} {} {} {} {} {} {}", bundle.revision(), bundle.checksum(),
                              bundle.confirmed(), bundle.confirmed_checksum(), bundle.ancestors(),
                              bundle.former_keepers(), bundle.lineage()));
}

// Of the bundle itself, or of the last one before it that was confirmed. 0 if that is not known.
uint64_t last_confirmed_checksum(const pb::ConfigBundle& bundle) {
  return bundle.confirmed() == bundle.revision() ? bundle.checksum() : bundle.confirmed_checksum();
}

bool has_token_of(const ClusterFile& cluster, const pb::ConfigBundle& record) {
  const auto bare = [](const std::string& text) {
    return text.substr(0, text.find_last_not_of(" \r\n") + 1);
  };
  const auto found = record.secrets().find(kTokenName);
  return found != record.secrets().end() &&
         (!exists(cluster.token_file()) || bare(read_file(cluster.token_file())) == bare(found->second));
}

bool is_record_of(const ClusterFile& cluster, const pb::ConfigBundle& record) {
  // Up to release 0.7.0, `cluster up` changed the file without a record, and no command confirmed a local
  // one.
  if (cluster.local && record.confirmed() == 0 && record.revision() <= cluster.revision) return false;
  // There, deleting this file ends its token.
  if (cluster.local && record.secrets().contains(kReadOnlyTokenName) &&
      !exists(cluster.read_only_token_file()))
    return false;
  // Another cluster's files may have been copied here without their record.
  return has_token_of(cluster, record) && is_intact(record) &&
         ClusterFile::parse(cluster.path, record.cluster_file()).revision == record.revision();
}

pb::ConfigBundle read_bundle(const ClusterFile& cluster, const std::string& text) {
  Secrets secrets;
  for (const Path& path : shared_secrets(cluster.secrets))
    if (exists(path)) secrets[path.filename()] = read_file(path);
  pb::ConfigBundle bundle;
  fill(bundle, ClusterFile::parse(cluster.path, text).revision, text, secrets);
  return bundle;
}

// The grants and the further tokens of a rotation that are on disk, although the record has none of that
// name.
std::vector<Path> find_strays(const ClusterFile& cluster, const pb::ConfigBundle& record) {
  std::vector<Path> paths = shared_secrets(cluster.secrets);
  std::erase_if(paths, [&](const Path& path) {
    return (path.extension() != kOldEnding && path.extension() != kNextEnding &&
            path.filename() != kGrantsName && path.filename() != kEndedTokensName) ||
           record.secrets().contains(path.filename().string()) || !exists(path);
  });
  return paths;
}

}  // namespace

void write_if_changed(const Path& path, const std::string& bytes, unsigned mode) {
  if (::access(path.c_str(), R_OK) != 0 || read_file(path) != bytes) write_for_owner(path, bytes, mode);
}

void write_secrets(const Path& folder, const pb::ConfigBundle& bundle) {
  if (!exists(folder)) {
    make_folder(folder);
    permissions(folder, std::filesystem::perms::owner_all);
  }
  for (const Path& path : shared_secrets(folder)) {
    const auto found = bundle.secrets().find(path.filename().string());
    if (found != bundle.secrets().end()) {
      write_if_changed(path, found->second);
    } else if (remove(path)) {
      sync_folder(folder);
    }
  }
}

bool is_intact(const pb::ConfigBundle& bundle) {
  pb::ConfigBundle again;
  fill(again, bundle.revision(), bundle.cluster_file(), {bundle.secrets().begin(), bundle.secrets().end()});
  return again.checksum() == bundle.checksum() && bundle.confirmed() <= bundle.revision() &&
         (bundle.seal() == 0 || bundle.seal() == seal_of(bundle));
}

pb::ConfigBundle seal_for(const pb::ConfigBundle& bundle) {
  pb::ConfigBundle seal;
  seal.set_seal(seal_of(bundle));
  return seal;
}

std::string stored_form(const pb::ConfigBundle& bundle) {
  const std::string seal = seal_for(bundle).SerializeAsString();
  return seal + bundle.SerializeAsString() + seal;
}

void require_whole(const pb::ConfigBundle& bundle) {
  if (!is_intact(bundle)) fail(Fault::kCorrupt, "the sender's cluster file or secrets are damaged");
  for (const char* name : {kTokenName, kAuthorityName, kKeyName, kCertificateName})
    if (!bundle.secrets().contains(name))
      fail(Fault::kMissing, "the sender has no {}: run this where all the secrets are", name);
}

bool is_from_command(const pb::ConfigBundle& bundle) { return !bundle.ancestors().empty(); }

bool outranks(const pb::ConfigBundle& one, const pb::ConfigBundle& other) {
  return std::pair(one.confirmed(), one.revision()) > std::pair(other.confirmed(), other.revision());
}

// A lineage is cut short. But if it reaches back to an ancestor of `own`, it has all that came after that.
bool lacks_confirmed_change(const pb::ConfigBundle& bundle, const pb::ConfigBundle& own) {
  const auto has = [&](uint64_t earlier) {
    return bundle.checksum() == earlier || std::ranges::count(bundle.lineage(), earlier) > 0;
  };
  const uint64_t confirmed = last_confirmed_checksum(own);
  const bool is_after_gap = bundle.revision() >= own.revision() + (kRevisionsInGap / 2);
  return !bundle.cluster_file().empty() && !is_after_gap && confirmed != 0 && !has(confirmed) &&
         std::ranges::any_of(own.lineage(), has);
}

bool replaces(const pb::ConfigBundle& bundle, const pb::ConfigBundle& own) {
  // Changes that no keeper has agreed to count only if they were made on top of what the node has.
  const bool is_from_stale_copy = bundle.confirmed() == 0 && !is_from_command(own) &&
                                  !bundle.cluster_file().empty() && !own.cluster_file().empty() &&
                                  !includes(bundle, own.cluster_file()) &&
                                  bundle.revision() < own.revision() + bundle.ancestors_size();
  return is_from_command(bundle) && outranks(bundle, own) && !is_from_stale_copy &&
         !lacks_confirmed_change(bundle, own);
}

bool are_of_two_histories(const pb::ConfigBundle& one, const pb::ConfigBundle& other) {
  return (!outranks(other, one) && lacks_confirmed_change(one, other)) ||
         (!outranks(one, other) && lacks_confirmed_change(other, one));
}

std::string describe_two_histories(std::string_view some, std::string_view others) {
  return fmt::format(
      "{} and {} have two histories of the cluster file and secrets, as after machines have gone back in "
      "time. Stop the nodes whose changes you give up, run `prefixsort cluster recover --without NODES "
      "--accept-loss`, and start them again. Then repeat those changes, above all revocations",
      some, others);
}

bool includes(const pb::ConfigBundle& bundle, std::string_view cluster_file) {
  return bundle.cluster_file() == cluster_file ||
         std::ranges::count(bundle.ancestors(), checksum(cluster_file)) > 0;
}

bool descends_from(const pb::ConfigBundle& bundle, const pb::ConfigBundle& earlier) {
  return bundle.checksum() == earlier.checksum() ||
         std::ranges::count(bundle.lineage(), earlier.checksum()) > 0;
}

pb::ConfigBundle next_bundle(const pb::ConfigBundle& base, std::string_view edited,
                             const ClusterFile& cluster, const Secrets& secrets) {
  pb::ConfigBundle next;
  fill(next, cluster.revision, cluster.text(), secrets);
  require_whole(next);
  next.set_confirmed(base.confirmed());
  next.set_confirmed_checksum(last_confirmed_checksum(base));
  next.mutable_ancestors()->Add(base.ancestors().end() - std::min(base.ancestors_size(), kMostAncestors),
                                base.ancestors().end());
  next.add_ancestors(checksum(base.cluster_file()));
  if (edited != base.cluster_file()) next.add_ancestors(checksum(edited));
  next.mutable_lineage()->Add(base.lineage().end() - std::min(base.lineage_size(), kMostAncestors),
                              base.lineage().end());
  next.add_lineage(base.checksum());
  return next;
}

pb::ConfigBundle summary_of(const pb::ConfigBundle& bundle) {
  pb::ConfigBundle summary;
  summary.set_revision(bundle.revision());
  summary.set_checksum(bundle.checksum());
  summary.set_confirmed(bundle.confirmed());
  if (is_from_command(bundle)) summary.add_ancestors(*bundle.ancestors().rbegin());
  if (bundle.confirmed() != bundle.revision()) summary.set_confirmed_checksum(bundle.confirmed_checksum());
  // From before any likely fork, yet not so old that a later bundle has dropped it.
  if (!bundle.lineage().empty())
    summary.add_lineage(bundle.lineage(std::max(0, bundle.lineage_size() - (kMostAncestors / 2))));
  return summary;
}

pb::ConfigBundle installed_bundle(const ClusterFile& cluster) {
  const std::string text = read_file(cluster.path);
  const auto record = read_message<pb::ConfigBundle>(record_file(cluster));
  return record && is_record_of(ClusterFile::parse(cluster.path, text), *record) ? *record
                                                                                 : read_bundle(cluster, text);
}

ConfigFolder::ConfigFolder(const Path& cluster_path) : lock_(lock_folder(cluster_path.parent_path())) {
  cluster_.path = cluster_path;
  read();
  if (const auto pending = read_message<pb::ConfigBundle>(pending_file(cluster_))) {
    if (is_intact(*pending) && (pending->revision() >= cluster_.revision || outranks(*pending, bundle_)))
      unpack(*pending);
    remove(pending_file(cluster_));
  }
  if (!strays_.empty()) {
    for (const Path& path : strays_) remove(path);
    read();
  }
  // As when an editor has saved what it had opened before the last change came.
  if (is_edited() &&
      (cluster_.revision < bundle_.revision() ||
       cluster_.nodes.size() < ClusterFile::parse(cluster_path, bundle_.cluster_file()).nodes.size()))
    install(pb::ConfigBundle(bundle_));
}

void ConfigFolder::read() {
  text_ = read_file(cluster_.path);
  cluster_ = ClusterFile::parse(cluster_.path, text_);
  auto record = read_message<pb::ConfigBundle>(record_file(cluster_));
  has_record_ = record && is_record_of(cluster_, *record);
  const bool is_new = record && record->cluster_file().empty() && cluster_.revision <= 1;
  is_as_created_ = is_new && includes(*record, text_);
  is_first_edit_ = is_new && !is_as_created_;
  strays_ = has_record_ || is_new ? find_strays(cluster_, *record) : std::vector<Path>();
  bundle_ = has_record_ ? *record : read_bundle(cluster_, text_);
}

pb::ConfigBundle ConfigFolder::as_earlier_releases_ran_it() const {
  if (cluster_.revision <= bundle_.revision()) return bundle_;
  pb::ConfigBundle bundle = read_bundle(cluster_, text_);
  bundle.set_confirmed(bundle_.confirmed());
  return bundle;
}

std::optional<Path> ConfigFolder::find_edited_secret() const {
  for (const Path& path : shared_secrets(cluster_.secrets)) {
    const auto found = bundle_.secrets().find(path.filename().string());
    if (path == cluster_.token_file()) continue;  // the nodes judge that one
    if (found != bundle_.secrets().end() && exists(path) && read_file(path) != found->second) return path;
  }
  return std::nullopt;
}

void ConfigFolder::install(const pb::ConfigBundle& bundle) {
  require_whole(bundle);
  ClusterFile::parse(cluster_.path, bundle.cluster_file());
  if ((is_first_edit_ || !includes(bundle_, text_)) && !includes(bundle, text_)) set_edit_aside();
  const Path pending = pending_file(cluster_);
  write_for_owner(pending, stored_form(bundle));
  unpack(bundle);
  remove(pending);
  sync_folder(pending.parent_path());
}

void ConfigFolder::unpack(const pb::ConfigBundle& bundle) {
  const ClusterFile next = ClusterFile::parse(cluster_.path, bundle.cluster_file());
  write_secrets(next.secrets, bundle);
  write_for_owner(record_file(next), stored_form(bundle));
  write_if_changed(next.path, bundle.cluster_file(), 0644);
  read();
}

void ConfigFolder::cache(const pb::ConfigBundle& bundle) {
  // If no command has changed either, it is this folder's file that was edited.
  const bool are_both_first =
      !has_record_ && !is_as_created_ && cluster_.revision <= 1 && bundle.revision() == cluster_.revision;
  if (bundle.checksum() != bundle_.checksum() && !are_both_first) {
    if (!has_record_ && !is_as_created_ && cluster_.revision >= bundle.revision() && !includes(bundle, text_))
      set_edit_aside();
    return install(bundle);
  }
  require_whole(bundle);
  write_secrets(cluster_.secrets, bundle);
  if (has_record_ && !outranks(bundle, bundle_)) return;
  write_for_owner(record_file(cluster_), stored_form(bundle));
  read();
}

void ConfigFolder::set_edit_aside() const { write_for_owner(unsent_file(cluster_), text_, 0644); }

std::optional<Path> ConfigFolder::take_unsent_edit() const {
  if (!exists(unsent_file(cluster_))) return std::nullopt;
  Path kept = cluster_.path.string() + ".rejected";
  publish_file(unsent_file(cluster_), kept);
  return kept;
}

void record_creation(const ClusterFile& cluster) {
  pb::ConfigBundle record;
  if (cluster.local) {
    record = read_bundle(cluster, read_file(cluster.path));
    record.set_confirmed(record.revision());
  }
  record.add_ancestors(checksum(read_file(cluster.path)));
  write_for_owner(record_file(cluster), record.SerializeAsString());
}

std::vector<Path> bundle_files(const ClusterFile& cluster) {
  std::vector<Path> paths = shared_secrets(cluster.secrets);
  paths.insert(paths.end(), {record_file(cluster), cluster.path});
  return paths;
}

bool finish_install(const ClusterFile& cluster) try {
  if (::access(pending_file(cluster).c_str(), R_OK) != 0) return false;
  const ConfigFolder folder(cluster.path);
  return true;
} catch (const Error& error) {
  // A full disk must not stop the `rm` that makes room. Commands that change the folder try again, and fail.
  if (error.fault() != Fault::kDisk) throw;
  return false;
}

void sync_config(const ClusterFile& cluster) {
  const Path folder = cluster.path.parent_path();
  std::vector<Path> paths = bundle_files(cluster);
  paths.insert(paths.end(), {cluster.secrets, folder, folder.parent_path()});
  for (const Path& path : paths)
    if (::access(path.c_str(), R_OK) == 0) File::open(path).sync();
}

void check_secrets(const ClusterFile& cluster) {
  for (const Path& path : shared_secrets(cluster.secrets))
    if (::access(path.c_str(), R_OK) != 0 && errno != ENOENT)
      fail(Fault::kFailed, "cannot read {}: {}; give the cluster's folder to the account that runs the node",
           path.string(), describe_errno(errno));
  check_tokens(cluster);
}

}  // namespace prefixsort
