#include <charconv>

#include "client/table_read.h"
#include "client/tables.h"
#include "http/routes.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

void list(const ApiCall& call) { call.answer(tables_json(list_tables(call.client))); }

void list_parts(const ApiCall& call) {
  const Gateway::Slot turn = call.gateway.take_turn();
  OpenTable table(call.client, call.names[0]);
  call.answer(parts_json(table));
}

void remove(const ApiCall& call) {
  remove_table(call.client, call.names[0], false);
  call.answer({{"removed", call.names[0]}});
}

// The head waits for the first keys, so that a read that cannot start gets a status that says so.
void stream(const ApiCall& call, const Selection& selection) {
  const Gateway::Slot turn = call.gateway.take_turn();
  TableRead read(call.client, call.names[0], selection);
  const auto write = [&](std::string_view lines) {
    if (!call.connection.has_responded()) {
      call.connection.start_stream(
          {.content_type = "text/plain", .fields = {{"Prefixsort-Job", job_name(read.summary().job())}}});
    }
    call.connection.write_chunk(lines);
  };
  read.write_lines(write);
  write({});
  call.connection.end_stream();
}

void stream_part(const ApiCall& call) {
  const std::string_view text = call.names[1];
  uint64_t part = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), part);
  if (error != std::errc() || end != text.end()) fail(Fault::kUsage, "'{}' is not a part's number", text);
  stream(call, {.part = part});
}

void stream_keys(const ApiCall& call) {
  stream(call, {.prefix = call.target.text("prefix").value_or(""),
                .bounds = {call.target.text("from").value_or(""), call.target.text("to")}});
}

}  // namespace

std::vector<Route> table_routes() {
  return {{"GET", "/v1/tables", list},
          {"GET", "/v1/tables/*", list_parts},
          {"DELETE", "/v1/tables/*", remove},
          {"GET", "/v1/tables/*/parts/*", stream_part},
          {"GET", "/v1/tables/*/keys", stream_keys, {"prefix", "from", "to"}}};
}

}  // namespace prefixsort
