#include "client/versions.h"
#include "http/read_response.h"
#include "protocol/names.h"

namespace prefixsort {
namespace {

void list(const ApiCall& call) {
  serve_listing(call, [&] { return versions_json(list_versions(call.client, call.names[0])); });
}

void rollback(const ApiCall& call) {
  call.refuse_fields();
  const std::optional<std::string> number = call.target.text("version");
  const uint64_t version = number ? VersionName::parse(call.names[0] + "@" + *number).number : 0;
  call.answer(
      versions_json(roll_back(call.client, call.names[0], version, call.target.flag("discard_appended"))));
}

}  // namespace

std::vector<Route> version_routes() {
  return {{"GET", "/v1/tables/*/versions", list},
          {"POST", "/v1/tables/*/rollback", rollback, {"version", "discard_appended"}}};
}

}  // namespace prefixsort
