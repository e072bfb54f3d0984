// The secret `approvals` has a line for each approved opening: a MAC of its text under the authority's key.
#include "cluster/approvals.h"

#include <fmt/ranges.h>

#include <boost/algorithm/hex.hpp>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/error.h"
#include "catalog/config/agreed_config.h"
#include "cluster/secrets.h"
#include "net/hmac.h"

namespace prefixsort {
namespace {

std::string line_for(const std::string& key, const std::string& opening) {
  constexpr size_t kMacBytes = 16;
  return boost::algorithm::hex_lower(hmac_sha256(key, opening).substr(0, kMacBytes)) + "\n";
}

std::string secret_or_empty(const Secrets& secrets, const char* name) {
  return secrets.contains(name) ? secrets.at(name) : "";
}

}  // namespace

Openings openings_of(const ClusterFile& cluster, const Secrets& secrets) {
  // Paths as they are written, since a relative one differs from folder to folder.
  const nlohmann::json file = nlohmann::json::parse(cluster.text());
  Openings openings;
  const auto add = [&](const std::string& name, const std::string& rest = "") {
    openings[fmt::format("{}\n{}", name, rest)] = name;
  };
  add("the folder of secrets " + file.at("secrets").dump());
  for (const char* kind : {"input", "output"})
    for (const auto& root : file.value(fmt::format("{}_roots", kind), nlohmann::json::array()))
      add(fmt::format("the {} root {}", kind, root.dump()));
  for (const auto& node : file.at("nodes"))
    add(fmt::format("node {} at {} in {}", node.at("name").dump(), node.at("address").dump(),
                    node.at("dir").dump()),
        node.at("http_address").dump());
  for (const char* list : {kGrantsName, kDoubtedGrantsName})
    for (const auto& [hash, grant] : parse_grants(secret_or_empty(secrets, list)))
      add("token " + nlohmann::json(grant.name).dump(), hash + grant.to_json().dump());
  return openings;
}

std::vector<std::string> approve_all(const ClusterFile& cluster, Secrets& secrets,
                                     const Path& authority_key) {
  const std::string key = read_authority_key(secrets, authority_key);
  const std::string had = std::exchange(secrets[kApprovalsName], "");
  std::vector<std::string> names;
  for (const auto& [opening, name] : openings_of(cluster, secrets)) {
    const std::string line = line_for(key, opening);
    if (had.find(line) == std::string::npos) names.push_back(name);
    secrets[kApprovalsName] += line;
  }
  return names;
}

void approve_change(const Openings& before, const Secrets& earlier, const ClusterFile& cluster,
                    Secrets& secrets, const std::optional<Path>& authority_key) try {
  if (!has_authority_key(cluster, authority_key)) return;
  const Path key_file = find_authority_key(cluster, authority_key);
  // A rotation changes it.
  const std::string old_key = read_authority_key(earlier, key_file);
  const std::string key = read_authority_key(secrets, key_file);
  const std::string had = secret_or_empty(secrets, kApprovalsName);
  std::string lines;
  for (const std::string& opening : std::views::keys(openings_of(cluster, secrets)))
    if (!before.contains(opening) || had.find(line_for(old_key, opening)) != std::string::npos)
      lines += line_for(key, opening);
  secrets[kApprovalsName] = lines;
} catch (const Error&) {
  // A key that is wrong or cannot be read approves nothing, and only a rotation needs that.
}

void require_approval(const ClusterFile& cluster, Secrets secrets, const Path& authority_key) {
  if (const std::vector<std::string> names = approve_all(cluster, secrets, authority_key); !names.empty())
    fail(Fault::kFailed,
         "nothing has changed, since these would outlast the rotation, and the authority's key has not "
         "approved them: {}. Revoke or edit any that are not yours, and approve the rest with `prefixsort "
         "cluster sync --authority-key FILE`",
         fmt::join(names, ", "));
}

}  // namespace prefixsort
