#include "http/append_routes.h"

#include "http/streamed_body.h"

namespace prefixsort {
namespace {

void append(const ApiCall& call) {
  const std::optional<std::string> id = call.target.text("request_id");
  if (id == "") fail(Fault::kUsage, "'request_id' is empty; give it a value, or leave it out");
  const Appended appended = append_body(call, {.table = call.names[0], .request_id = id.value_or("")});
  call.answer({{"added", appended.lines}, {"version", appended.version}});
}

}  // namespace

Appended append_body(const ApiCall& call, AppendRequest request,
                     const std::function<LineBatches(LineBatches)>& convert,
                     const std::function<void(std::string_view)>& take_long_line) {
  constexpr uint64_t kMostBytesWithoutTurn = 64 << 10;
  constexpr int64_t kPatienceMs = 60'000;
  request.patience_ms = kPatienceMs;
  request.check = call.watch_client();
  // Opening may wait for a leader, so it counts towards a limit too. There are too few turns for all writers
  // to wait with one.
  const bool is_large = call.connection.stated_body_bytes().value_or(UINT64_MAX) > kMostBytesWithoutTurn;
  Gateway::Slot place = is_large ? call.gateway.take_turn() : call.gateway.take_polling_place();
  OpenPost post(call.client, request.table, request.request_id, kPatienceMs, call.connection.began_ms());
  const UploadOptions options{.scratch = call.gateway.scratch(), .threads = 2, .runs_on_node = true};
  Appended appended;
  const auto take = [&](InputPieces body, uint64_t /*bytes*/) {
    LineBatches batches = read_batches(
        std::move(body), {.take_long_line = take_long_line, .max_window_bytes = kMaxBodyWindowBytes});
    appended = append_lines(call.client, request, post, convert(std::move(batches)), options);
  };
  if (is_large) {
    request.stored = [&] { place = Gateway::only_place_of(place); };
    stream_body(call.connection, kMaxUploadBytes, take);
    return appended;
  }
  const std::string text = call.read_text(kMostBytesWithoutTurn);
  const Gateway::Slot turn =
      detect_compression(text) == Compression::kNone ? nullptr : call.gateway.take_turn();
  take(open_text(text, "the request's body"), text.size());
  return appended;
}

std::vector<Route> append_routes() {
  return {{"POST", "/v1/tables/*/append", append, {"request_id"}, Right::kAppend}};
}

}  // namespace prefixsort
