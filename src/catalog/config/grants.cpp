// grants.json: {HASH: {"name": "crawler", "allow": "append", "tables": ["live"], "created_unix_ms": 0}}
#include "catalog/config/grants.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/hex.hpp>
#include <nlohmann/json.hpp>

#include "base/ascii.h"
#include "base/error.h"
#include "net/hmac.h"

namespace prefixsort {
namespace {

using Json = nlohmann::ordered_json;
constexpr std::array<std::string_view, 4> kRightNames = {"read", "append", "read,append", "write"};

}  // namespace

std::string_view name_of(Right right) { return kRightNames.at(static_cast<size_t>(right)); }

Right parse_right(std::string_view names) {
  const std::vector<std::string_view> each = split(names, ',');
  const auto has = [&](std::string_view name) { return std::ranges::count(each, name); };
  if (each.empty() || has("read") + has("append") + has("write") != std::ssize(each))
    fail(Fault::kUsage, "allow must be read, append or write, or read,append, not '{}'", names);
  if (has("write") > 0) return Right::kWrite;
  if (has("append") == 0) return Right::kRead;
  return has("read") > 0 ? Right::kReadAndAppend : Right::kAppend;
}

bool Grant::covers(std::string_view table) const {
  return tables.empty() || std::ranges::count(tables, table.substr(0, table.find('@'))) > 0;
}

Json Grant::to_json() const {
  return {
      {"name", name}, {"allow", name_of(right)}, {"tables", tables}, {"created_unix_ms", created_unix_ms}};
}

// A token has 256 random bits, so it needs no salt and no slow hash.
std::string hash_of_token(std::string_view token) {
  return boost::algorithm::hex_lower(hmac_sha256("(names a grant)", token));
}

Grants parse_grants(const std::string& text) try {
  Grants grants;
  const Json all = Json::parse(text.empty() ? "{}" : text);
  for (const auto& [hash, one] : all.items())
    grants[hash] = {one.at("name"), parse_right(one.at("allow").get<std::string>()), one.at("tables"),
                    one.at("created_unix_ms")};
  return grants;
} catch (const Json::exception&) {
  fail(Fault::kCorrupt, "{} is damaged: copy the cluster's secrets again", kGrantsName);
}

std::string format_grants(const Grants& grants) {
  Json all = Json::object();
  for (const auto& [hash, grant] : grants) all[hash] = grant.to_json();
  return all.dump() + "\n";
}

}  // namespace prefixsort
