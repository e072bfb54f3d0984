#include "catalog/config/tokens.h"

#include <algorithm>

#include "base/error.h"
#include "catalog/config/agreed_config.h"
#include "catalog/config/reloading.h"
#include "net/hmac.h"

namespace prefixsort {
namespace {

constexpr size_t kShortestToken = 16;

bool is_open_to_others(const Path& path) {
  using std::filesystem::perms;
  return exists(path) && (std::filesystem::status(path).permissions() &
                          (perms::group_all | perms::others_all)) != perms::none;
}

void require_private(const Path& path, const std::string& token) {
  // The records of the last change hold the tokens too.
  for (const Path& holder : {path, path.parent_path() / "installed", path.parent_path() / "claim"})
    if (is_open_to_others(holder) && read_file(holder).find(token) != std::string::npos)
      fail(Fault::kFailed, "other users may read {}: run chmod -R go-rwx on its folder", holder.string());
}

void add_tokens(const Path& path, std::string_view text, std::vector<std::string>& tokens) {
  for (size_t at = 0, end = 0; end != std::string::npos; at = end + kTokenSeparator.size()) {
    end = text.find(kTokenSeparator, at);
    std::string& token = tokens.emplace_back(text.substr(at, end - at));
    token.erase(token.find_last_not_of(" \r\n") + 1);
    if (token.size() < kShortestToken)
      fail(Fault::kFailed, "the token in {} is too short: copy the cluster's secrets again", path.string());
  }
}

std::string proof_of(const std::string& token) { return hmac_sha256(token, "(has this token)"); }

}  // namespace

TokenSource watch_tokens(const Path& file, bool required) {
  const std::vector<Path> paths = {file, file.string() + kNextEnding, file.string() + kOldEnding};
  const auto watched = std::make_shared<Reloading<std::vector<std::string>>>(paths, [=] {
    auto tokens = std::make_shared<std::vector<std::string>>();
    for (const Path& path : paths) {
      if (!(required && path == file) && !exists(path)) continue;
      add_tokens(path, read_file(path), *tokens);
      require_private(path, tokens->back());
    }
    return tokens;
  });
  return [watched] { return *watched->get(); };
}

void check_tokens(const ClusterFile& cluster) {
  watch_tokens(cluster.token_file());
  watch_tokens(cluster.read_only_token_file(), false);
}

TokenSource tokens_of(const ClusterFile& cluster) {
  if (cluster.agreed == nullptr) return watch_tokens(cluster.token_file());
  return [agreed = cluster.agreed] { return agreed->get()->tokens; };
}

std::vector<std::string> tokens_in(const pb::ConfigBundle& bundle, const std::string& name) {
  std::vector<std::string> tokens;
  for (const char* ending : {"", kNextEnding, kOldEnding})
    if (const auto found = bundle.secrets().find(name + ending); found != bundle.secrets().end())
      add_tokens(found->first, found->second, tokens);
  return tokens;
}

std::string identity_of(std::string_view token) {
  return std::string(token.starts_with(kIdentityMark) ? token.substr(0, token.rfind('_') + 1) : "");
}

std::string identity_of(const pb::ConfigBundle& bundle) { return identity_of(latest_token(bundle)); }

std::string latest_token(const pb::ConfigBundle& bundle) {
  const bool is_announced = bundle.secrets().contains(std::string(kTokenName) + kNextEnding);
  return tokens_in(bundle, kTokenName).at(is_announced ? 1 : 0);
}

pb::ConfigExchange with_proofs(pb::ConfigExchange offer, const std::vector<std::string>& tokens) {
  for (const std::string& token : tokens) offer.add_token_proofs(proof_of(token));
  return offer;
}

// Digests are compared, so that the time taken says nothing of the proof.
bool proves_any(const pb::ConfigExchange& offer, const std::vector<std::string>& tokens) {
  return std::ranges::any_of(tokens, [&](const std::string& token) {
    return std::ranges::count(offer.token_proofs(), proof_of(proof_of(token)), proof_of) > 0;
  });
}

}  // namespace prefixsort
