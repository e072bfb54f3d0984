#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace prefixsort {

// From kReadAndAppend on, each includes those before it. Only the cluster's own token has kAll.
enum class Right : uint8_t { kRead, kAppend, kReadAndAppend, kWrite, kAll };
std::string_view name_of(Right right);
// The least that includes all of these names, which have commas between them. Throws kUsage.
Right parse_right(std::string_view names);

// What a token may do over HTTP.
struct Grant {
  std::string name;
  Right right = Right::kRead;
  std::vector<std::string> tables{};  // empty for all
  int64_t created_unix_ms = 0;

  bool includes(Right wanted) const {
    return right == wanted || (right >= Right::kReadAndAppend && right > wanted);
  }
  bool covers(std::string_view table) const;  // which may have an @VERSION
  nlohmann::ordered_json to_json() const;
};

// Those of `prefixsort token create`, by the hashes of their tokens. They are one of the bundle's secrets, so
// the keepers agree on them, and the lease on secrets covers them.
using Grants = std::map<std::string, Grant>;
constexpr const char* kGrantsName = "grants.json";

std::string hash_of_token(std::string_view token);
Grants parse_grants(const std::string& text);  // which is empty if there are none
std::string format_grants(const Grants& grants);

}  // namespace prefixsort
