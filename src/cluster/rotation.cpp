#include "cluster/rotation.h"

#include <fmt/ranges.h>

#include "base/error.h"
#include "catalog/tokens.h"
#include "cluster/secrets.h"

namespace prefixsort {
namespace {

Path with_ending(const Path& token, const char* ending) { return token.string() + ending; }

std::vector<Path> token_files(const ClusterFile& cluster) {
  std::vector<Path> files = {cluster.token_file()};
  if (exists(cluster.read_only_token_file())) files.push_back(cluster.read_only_token_file());
  return files;
}

void require_no_refusal(const Edited& edited) {
  if (!edited.refusals.empty())
    fail(Fault::kFailed, "the old secrets are still valid, since {}: mend that, and run this again",
         edited.refusals[0]);
}

}  // namespace

// A node must accept the new token before any other shows it, so that takes a revision of its own.
Edited begin_rotation(const Path& cluster_path, const std::optional<Path>& authority_key) {
  require_no_refusal(edit_cluster(cluster_path, [&](const ClusterFile& cluster) {
    if (exists(with_ending(cluster.token_file(), kOldEnding)))
      fail(Fault::kFailed, "the last rotation is still open: run `prefixsort cluster rotate --finish` first");
    find_authority_key(cluster, authority_key);
    for (const Path& token : token_files(cluster)) create_token(with_ending(token, kNextEnding));
  }));
  return edit_cluster(cluster_path, [&](const ClusterFile& cluster) {
    renew_authority(cluster, find_authority_key(cluster, authority_key));
    for (const Path& token : token_files(cluster)) {
      write_file(with_ending(token, kOldEnding), read_file(token));
      publish_file(with_ending(token, kNextEnding), token);
    }
  });
}

Edited finish_rotation(const Path& cluster_path) {
  const ClusterFile before = pull_config(cluster_path);
  if (!exists(with_ending(before.token_file(), kOldEnding)))
    fail(Fault::kFailed, "no rotation is open: begin one with `prefixsort cluster rotate`");
  const Edited level = push_config(cluster_path);
  require_no_refusal(level);
  if (!level.absent.empty())
    fail(Fault::kFailed, "{} would be locked out: start them, or drain them if they are gone for good",
         fmt::join(level.absent, ", "));
  return edit_cluster(cluster_path, [](const ClusterFile& cluster) {
    drop_old_authorities(cluster);
    for (const Path& token : token_files(cluster)) remove(with_ending(token, kOldEnding));
  });
}

}  // namespace prefixsort
