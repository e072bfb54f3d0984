#include "cluster/granting.h"

#include "base/clock.h"
#include "catalog/config/agreed_config.h"
#include "catalog/config/tokens.h"
#include "cluster/edit.h"
#include "cluster/secrets.h"
#include "http/http_error.h"
#include "http/read_response.h"
#include "protocol/names.h"

namespace prefixsort {
namespace {

constexpr size_t kMostGrantsBytes = 64 << 10;  // every node holds several copies of the bundle

// Ends the doubted token of this name, so that the operator cannot vouch for it. Returns whether there was
// one.
bool end_doubted(Secrets& secrets, const std::string& name) {
  if (!secrets.contains(kDoubtedGrantsName)) return false;
  Grants doubted = parse_grants(secrets[kDoubtedGrantsName]);
  const size_t ended = std::erase_if(doubted, [&](const auto& entry) { return entry.second.name == name; });
  secrets[kDoubtedGrantsName] = format_grants(doubted);
  if (doubted.empty()) {
    secrets.erase(kDoubtedGrantsName);
    secrets.erase(kSupersededName);
  }
  return ended > 0;
}

// The client's token is judged by the very secrets that are changed, since a rotation may begin at any time.
Edited edit_grants(const ClusterFile& cluster, const std::optional<std::string>& shown,
                   const std::function<void(Grants&, Secrets&)>& change) {
  return edit_secrets(cluster, [&](Secrets& secrets) {
    pb::ConfigBundle base;
    base.mutable_secrets()->insert(secrets.begin(), secrets.end());
    if (shown && hash_of_token(*shown) != hash_of_token(latest_token(base)))
      throw HttpError(
          403, "this token is being rotated out, so it cannot create or revoke others: use the new one");
    Grants grants = parse_grants(secrets[kGrantsName]);
    const size_t count = grants.size();
    change(grants, secrets);
    secrets[kGrantsName] = format_grants(grants);
    if (grants.size() > count && secrets[kGrantsName].size() > kMostGrantsBytes)
      fail(Fault::kBadInput, "the list of tokens would pass {} bytes; revoke some first", kMostGrantsBytes);
  });
}

bool has_reached_all(const Edited& edited) {
  return edited.absent.empty() && edited.refusals.empty() && !edited.lacks_drained;
}

void create(const ApiCall& call) {
  constexpr uint64_t kMaxJsonBytes = 16 << 10;
  const Json body = parse_fields(call.read_text(kMaxJsonBytes));
  Grant grant;
  std::string right;
  for (const auto& [name, value] : body.items()) {
    if (name == "tables" && value.is_array() && !value.empty() &&
        std::ranges::all_of(value, &Json::is_string)) {
      grant.tables = value;
    } else if ((name == "name" || name == "allow") && value.is_string()) {
      (name == "name" ? grant.name : right) = value;
    } else {
      fail(Fault::kUsage,
           "'{}' is wrong; a token has the strings allow and name, and a list of one or more tables", name);
    }
  }
  grant.right = parse_right(right);
  const Gateway::Slot turn = call.gateway.take_turn();
  const std::string token = grant_token(call.client.cluster(), grant, call.connection.request().token());
  Json answer = grant.to_json();
  answer["token"] = token;
  call.answer(answer, 201);
}

void list(const ApiCall& call) {
  serve_listing(call, [&] { return list_tokens(call.client.cluster()); });
}

// It takes no turn, since the token's own transfers may have them all.
void revoke(const ApiCall& call) {
  call.refuse_fields();
  revoke_token(call.client.cluster(), call.names[0], call.connection.request().token());
  call.answer({{"revoked", call.names[0]}});
}

}  // namespace

std::string grant_token(const ClusterFile& cluster, Grant& grant, const std::optional<std::string>& shown) {
  std::string token = create_token(identity_of(tokens_of(cluster)().at(0)));
  token.pop_back();  // its LF
  const std::string hash = hash_of_token(token);
  if (grant.name.empty()) grant.name = fmt::format("{}-{:.8}", name_of(grant.right), hash);
  const auto is_printable = [](char byte) { return byte >= ' ' && byte <= '~' && byte != '/'; };
  if (grant.name.size() > 100 || !std::ranges::all_of(grant.name, is_printable))
    fail(Fault::kUsage, "a token's name may have up to 100 characters of printable ASCII, but no slash");
  for (const std::string& table : grant.tables) check_name("table", table);
  grant.created_unix_ms = unix_ms();
  edit_grants(cluster, shown, [&](Grants& grants, Secrets& secrets) {
    end_doubted(secrets, grant.name);
    if (secrets.contains(kDoubtedGrantsName)) secrets[kSupersededName] = "yes\n";
    grants.erase(hash);  // of an earlier try
    for (const auto& [other_hash, other] : grants)
      if (other.name == grant.name)
        fail(Fault::kTaken, "there is a token named {} already; revoke it, or give another name", grant.name);
    grants[hash] = grant;
  });
  return token;
}

void revoke_token(const ClusterFile& cluster, const std::string& name,
                  const std::optional<std::string>& shown) {
  bool was_there = false;
  const Edited edited = edit_grants(cluster, shown, [&](Grants& grants, Secrets& secrets) {
    was_there |= end_doubted(secrets, name);
    was_there |= std::erase_if(grants, [&](const auto& entry) { return entry.second.name == name; }) > 0;
  });
  if (!has_reached_all(edited)) outlast_leases(edited);
  if (!was_there)
    fail(Fault::kMissing, "there is no token named {}; `prefixsort token list` shows them", name);
}

Json list_tokens(const ClusterFile& cluster) {
  pb::ConfigBundle bundle = fetch_bundle(cluster);
  Json::array_t tokens;
  for (const auto& [hash, grant] : parse_grants((*bundle.mutable_secrets())[kGrantsName]))
    tokens.push_back(grant.to_json());
  std::ranges::sort(tokens, {}, [](const Json& one) { return one["name"].get<std::string>(); });
  return {{"tokens", std::move(tokens)}};
}

std::vector<Route> token_routes() {
  return {{.method = "GET", .path = "/v1/tokens", .serve = list, .right = Right::kAll},
          {.method = "POST", .path = "/v1/tokens", .serve = create, .right = Right::kAll},
          {.method = "DELETE", .path = "/v1/tokens/*", .serve = revoke, .right = Right::kAll}};
}

}  // namespace prefixsort
