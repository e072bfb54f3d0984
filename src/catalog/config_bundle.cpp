#include "catalog/config_bundle.h"

#include "base/checksum.h"
#include "base/error.h"
#include "catalog/tokens.h"

namespace prefixsort {
namespace {

// In an order in which no token that stays valid is ever missing.
std::vector<Path> shared_secrets(const ClusterFile& cluster) {
  std::vector<Path> paths = {cluster.authority_file(), cluster.key_file(), cluster.certificate_file()};
  for (const Path& token : {cluster.token_file(), cluster.read_only_token_file()})
    paths.insert(paths.end(), {token.string() + kOldEnding, token, token.string() + kNextEnding});
  return paths;
}

Path pending_file(const ClusterFile& cluster) { return cluster.secrets / "pending"; }

void unpack(const ClusterFile& cluster, const pb::ConfigBundle& bundle) {
  for (const Path& path : shared_secrets(cluster)) {
    const auto found = bundle.secrets().find(path.filename().string());
    if (found == bundle.secrets().end()) {
      remove(path);
    } else if (!exists(path) || read_file(path) != found->second) {
      write_file(path, found->second);
    }
  }
  write_file(cluster.path, bundle.cluster_file(), 0644);
  remove(pending_file(cluster));
}

}  // namespace

pb::ConfigBundle read_bundle(const Path& cluster_path, uint64_t known_revision) {
  const File lock = lock_folder(cluster_path.parent_path());
  const std::string text = read_file(cluster_path);
  const ClusterFile cluster = ClusterFile::parse(cluster_path, text);
  pb::ConfigBundle bundle;
  bundle.set_revision(cluster.revision);
  bundle.set_checksum(checksum(text));
  if (cluster.revision <= known_revision) return bundle;
  bundle.set_cluster_file(text);
  for (const Path& path : shared_secrets(cluster))
    if (exists(path)) (*bundle.mutable_secrets())[path.filename().string()] = read_file(path);
  return bundle;
}

void install_bundle(const Path& cluster_path, const pb::ConfigBundle& bundle) {
  if (bundle.cluster_file().empty()) return;
  const File lock = lock_folder(cluster_path.parent_path());
  const ClusterFile cluster = ClusterFile::load(cluster_path);
  if (bundle.revision() <= cluster.revision) return;
  ClusterFile::parse(cluster_path, bundle.cluster_file()).check_follows(cluster);
  for (const Path& path :
       {cluster.token_file(), cluster.authority_file(), cluster.key_file(), cluster.certificate_file()})
    if (!bundle.secrets().contains(path.filename().string()))
      fail(Fault::kMissing, "the sender has no {}: run this where all the secrets are",
           path.filename().string());
  write_file(pending_file(cluster), bundle.SerializeAsString());
  unpack(cluster, bundle);
}

void finish_install(const ClusterFile& cluster) {
  if (!exists(pending_file(cluster))) return;
  const File lock = lock_folder(cluster.path.parent_path());
  pb::ConfigBundle bundle;
  if (exists(pending_file(cluster)) && bundle.ParseFromString(read_file(pending_file(cluster))) &&
      bundle.revision() > ClusterFile::load(cluster.path).revision)
    unpack(cluster, bundle);
}

}  // namespace prefixsort
