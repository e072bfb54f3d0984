#include "client/reading/table_read.h"
#include "client/tables.h"
#include "http/preconditions.h"
#include "http/read_response.h"

namespace prefixsort {
namespace {

void list(const ApiCall& call) {
  serve_listing(call, [&] {
    pb::TableList list = list_tables(call.client);
    auto& tables = *list.mutable_tables();
    const auto is_barred = [&](const pb::TableSummary& table) { return !call.grant.covers(table.name()); };
    tables.erase(std::remove_if(tables.begin(), tables.end(), is_barred), tables.end());
    if (!call.grant.tables.empty()) list.clear_datasets();
    return tables_json(list);
  });
}

void list_parts(const ApiCall& call) {
  call.await_leader();
  serve_read(call, ReadKind::kLookup, [&](ReadResponse& response) {
    OpenTable table(call.client, call.names[0], KeyBounds{}, std::nullopt, response.watcher(),
                    OpenTable::Purpose::kInspect);
    response.start(table.summary(), {}, {{table.takedown_watch()}});
    write_parts_json(table, [&](std::string_view text) { response.write(text); });
  });
}

void remove(const ApiCall& call) {
  call.refuse_fields();
  remove_table(call.client, call.names[0], false, call.target.number("if_version"),
               conditions_of_change(call));
  call.answer({{"removed", call.names[0]}});
}

void stream(const ApiCall& call, const Selection& selection) {
  const bool is_narrow = !selection.prefix.empty() || !selection.bounds.from.empty() || selection.bounds.to ||
                         selection.limit != UINT64_MAX;
  // A HEAD ends at the first piece, so it is seldom more work than a look-up.
  const bool is_download = !is_narrow && call.connection.request().method != "HEAD";
  serve_read(call, is_download ? ReadKind::kDownload : ReadKind::kLookup, [&](ReadResponse& response) {
    TableRead read(call.client, call.names[0], selection,
                   {.watcher = response.watcher(), .permit = std::bind_front(&ApiCall::permit, &call)});
    response.start(read.summary(), {.content_type = "text/plain"}, {read.takedown_watches(), 0});
    if (is_download) response.count_read(read.most_bytes());
    read.write_lines([&](std::string_view lines) { response.write(lines); });
  });
}

void stream_part(const ApiCall& call) { stream(call, {.part = parse_number("a part", call.names[1])}); }

void stream_keys(const ApiCall& call) {
  stream(call, {.prefix = call.target.text("prefix").value_or(""),
                .bounds = {call.target.text("from").value_or(""), call.target.text("to")},
                .limit = call.target.number("limit").value_or(UINT64_MAX)});
}

}  // namespace

std::vector<Route> table_routes() {
  return {{.method = "GET", .path = "/v1/tables", .serve = list, .permits_itself = true},
          {"GET", "/v1/tables/*", list_parts},
          {"DELETE", "/v1/tables/*", remove, {"if_version"}},
          {"GET", "/v1/tables/*/parts/*", stream_part, {}, Right::kRead, true},
          {"GET", "/v1/tables/*/keys", stream_keys, {"prefix", "from", "to", "limit"}, Right::kRead, true}};
}

}  // namespace prefixsort
