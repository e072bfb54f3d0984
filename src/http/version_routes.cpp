#include "client/reading/table_changes.h"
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

void stream_changes(const ApiCall& call) {
  const std::string& table = call.names[0];
  const std::optional<std::string> from = call.target.text("from");
  const std::optional<std::string> to = call.target.text("to");
  if (!from) fail(Fault::kUsage, "name the version to start from, as in from=1");
  const std::string before = table + "@" + *from;
  const std::string after = to ? table + "@" + *to : table;
  serve_read(call, ReadKind::kDownload, [&](ReadResponse& response) {
    TableChanges changes(call.client, before, after, response.watcher());
    changes.add_takedowns(call.grant.includes(Right::kWrite), call.grant.tables);
    response.start(changes.summary(), {.content_type = "text/plain"},
                   {changes.takedown_watches(), TableChanges::kKeyColumn});
    changes.write_lines(std::bind_front(&ReadResponse::write, &response),
                        std::bind_front(&ReadResponse::count_read, &response));
  });
}

}  // namespace

std::vector<Route> version_routes() {
  return {{"GET", "/v1/tables/*/versions", list},
          {"GET", "/v1/tables/*/changes", stream_changes, {"from", "to"}},
          {"POST", "/v1/tables/*/rollback", rollback, {"version", "discard_appended"}}};
}

}  // namespace prefixsort
