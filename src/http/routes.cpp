#include "http/routes.h"

#include <set>

#include "base/clock.h"
#include "base/log.h"
#include "catalog/boot_clock.h"
#include "catalog/config/tokens.h"
#include "client/tables.h"
#include "http/cdx/cdx_routes.h"
#include "http/http_error.h"
#include "http/preconditions.h"
#include "http/status_page.h"

namespace prefixsort {

unsigned status_of(const std::exception& error) {
  if (const auto* refusal = dynamic_cast<const HttpError*>(&error)) return refusal->status();
  const auto* ours = dynamic_cast<const Error*>(&error);
  if (ours == nullptr) return 500;
  switch (ours->fault()) {
    case Fault::kUsage:
    case Fault::kBadInput:
      return 400;
    case Fault::kForbidden:
      return 403;
    case Fault::kMissing:
      return 404;
    case Fault::kTaken:
      return 409;
    case Fault::kConflict:
      return 412;
    case Fault::kCorrupt:
      return 500;
    default:
      return 503;
  }
}

void ApiCall::permit(const std::string& table) const {
  if (!grant.covers(table))
    throw HttpError(403, fmt::format("'{}' is not for table {}; `prefixsort token list` shows what is",
                                     grant.name, table));
}

std::function<void()> ApiCall::watch_client() const {
  // A look may send the client the first byte of its answer, which a short wait is not worth.
  constexpr int64_t kQuietMs = 2'000;
  return [this, end_ms = steady_ms() + kQuietMs] {
    if (steady_ms() > end_ms && connection.has_client_left()) throw ClientGone("it has hung up");
  };
}

void ApiCall::check_is_awaited() const {
  if (!connection.is_client_there()) throw ClientGone("it has hung up, or is cut off");
}

uint64_t ApiCall::await_leader() const {
  constexpr int64_t kShortStayMs = 1'000;
  Gateway::Slot stay;
  const auto check = [&, watch = watch_client(), end_ms = steady_ms() + kShortStayMs] {
    watch();
    if (!stay && steady_ms() > end_ms) stay = gateway.take_long_stay();
  };
  return take_ticket(client, {.check = check});
}

std::string ApiCall::read_text(uint64_t max_bytes) const {
  std::string text;
  connection.read_body(max_bytes, [&](std::string_view piece) { text += piece; });
  return text;
}

Json parse_fields(const std::string& text) {
  std::set<std::string> names;
  const auto check = [&](int depth, Json::parse_event_t event, Json& value) {
    if (depth > 2) fail(Fault::kUsage, "the fields are not nested");
    if (event == Json::parse_event_t::key && depth == 1 && !names.insert(value.get<std::string>()).second)
      fail(Fault::kUsage, "'{}' is given twice", value.get<std::string>());
    return true;
  };
  Json body = Json::parse(text, check, false);
  if (!body.is_object()) fail(Fault::kUsage, "the body must be a JSON object; see docs/http.md");
  return body;
}

void ApiCall::refuse_fields() const {
  constexpr uint64_t kMaxBytes = 16 << 10;
  if (connection.stated_body_bytes().value_or(0) == 0 && !connection.request().field("transfer-encoding"))
    return;
  const std::string text = read_text(kMaxBytes);
  if (!text.empty() && Json::parse(text, nullptr, false).dump() != "{}")
    fail(Fault::kUsage, "this request takes no body; give its parameters in the query");
}

namespace {

constexpr const char* kNoTokenMessage = "send the cluster's token as 'Authorization: Bearer TOKEN'";
constexpr int64_t kSteadyUs = 1'000'000;

void refuse(HttpConnection& connection, ResponseHead head, std::string_view message) {
  // It may quote the request, and JSON takes up to six bytes for each.
  constexpr size_t kMostMessageBytes = 8 << 10;
  message = message.substr(0, kMostMessageBytes);
  if (head.status == 401) head.fields["WWW-Authenticate"] = "Bearer";
  if (head.status == 503) head.fields["Retry-After"] = "1";
  if (head.status == 415) head.fields["Accept-Encoding"] = "gzip, zstd";
  connection.respond(head, to_text({{"error", message}}, -1));
}

void authorize(const Route& route, const ApiCall& call) {
  const Grant& grant = call.grant;
  const Right needed = route.right.value_or(route.method == "GET" ? Right::kRead : Right::kWrite);
  if (!grant.includes(needed)) {
    throw HttpError(
        403,
        fmt::format("'{}' may only {}; send the one in the file 'token'{}", grant.name, name_of(grant.right),
                    needed == Right::kAll ? "" : fmt::format(", or one that may {}", name_of(needed))));
  }
  if (route.permits_itself || grant.tables.empty()) return;
  if (!route.path.starts_with("/v1/tables/*") && !route.path.starts_with("/v1/views/*") &&
      !route.path.starts_with("/outback/*"))
    throw HttpError(403,
                    fmt::format("'{}' is only for some tables; send a token that is for all", grant.name));
  call.permit(call.names[0]);
}

void route(Gateway& gateway, const std::vector<Route>& routes, HttpConnection& connection,
           const Target& target, const Grant& grant) {
  const std::string_view method =
      connection.request().is_read() ? "GET" : connection.request().method.c_str();
  std::vector<std::string_view> allowed;
  for (const Route& route : routes) {
    auto names = target.match(route.path);
    if (!names) continue;
    allowed.push_back(route.method == "GET" ? "GET, HEAD" : route.method);
    if (route.method != method) continue;
    const std::shared_ptr<ClusterClient> client = gateway.client();
    const ApiCall call{gateway, *client, connection, target, std::move(*names), grant};
    authorize(route, call);
    target.allow_only(route.parameters);
    if (method != "GET" && is_conditional(connection.request()) &&
        std::ranges::count(route.parameters, "if_version") == 0)
      fail(Fault::kUsage, "this request takes neither If-Match nor If-None-Match; see docs/http.md");
    const ClusterClient::ActingFor acting(method == "GET" || grant.right == Right::kAll ? "" : grant.name);
    return route.serve(call);
  }
  if (allowed.empty()) fail(Fault::kMissing, "there is no such path; see docs/http.md");
  const std::string methods = fmt::to_string(fmt::join(allowed, ", "));
  refuse(connection, {.status = 405, .fields = {{"Allow", methods}}}, "this path takes " + methods);
}

// These change nothing, and most of them call a holder, whose reply checks the clock.
bool reads_table(const RequestHead& request) {
  return request.is_read() &&
         (request.target.starts_with("/v1/tables/") || request.target.starts_with("/outback/"));
}

// Lets `serve` respond, or fail, only if `is_sound` holds then. Otherwise it returns false, with nothing
// sent.
bool serve_if(HttpConnection& connection, const auto& is_sound, const auto& serve) {
  connection.before_response([&] {
    if (!is_sound()) fail(Fault::kStale, "this machine may have stood still");
  });
  try {
    serve();
  } catch (const std::exception&) {
    connection.before_response(nullptr);
    if (connection.has_responded() || is_sound()) throw;
    return false;
  }
  connection.before_response(nullptr);
  return true;
}

}  // namespace

std::vector<Route> routes_with(std::vector<Route> more) {
  std::vector<Route> all;
  for (const std::vector<Route>& routes :
       {table_routes(), cdx_routes(), outback_routes(), job_routes(), append_routes(), version_routes(),
        takedown_routes(), output_root_routes(), cluster_routes(), view_routes(), std::move(more)})
    all.insert(all.end(), routes.begin(), routes.end());
  return all;
}

void serve_request(Gateway& gateway, const std::vector<Route>& routes, HttpConnection& connection,
                   const std::function<void()>& on_authorized) {
  std::string_view target_text;
  try {
    const RequestHead& request = connection.read_head();
    target_text = request.target;
    const int64_t came_us = steady_us();
    const Target target(request.target);
    if (request.is_read() && serve_status_page(connection, target)) return;
    if (request.is_read() && target.match("/healthz")) return serve_health(gateway, connection);
    // These tell why there is no quorum, but not to a token that may have been revoked.
    const std::shared_ptr<const Grant> shown = gateway.access_of(request);
    const bool needs_lease =
        (shown && shown->created_unix_ms != 0) ||
        (!target.match("/v1/cluster") && !target.match("/metrics") && !target.match("/metrics/node"));
    const auto is_sure = [&gateway, needs_lease] { return !needs_lease || gateway.await_current_tokens(); };
    // A first check often finds doubt, so only a node with steady readers leaves it for later.
    const bool checks_later = reads_table(request) && gateway.has_checked_clock(came_us - kSteadyUs);
    if (shown && needs_lease && !checks_later) gateway.check_clock(came_us);
    const int64_t doubted_ms = clock_doubted_ms;
    if (shown && !is_sure()) throw HttpError(503, kNoLeaseMessage);
    const std::shared_ptr<const Grant> grant = gateway.access_of(request);
    if (!grant) throw HttpError(401, kNoTokenMessage);
    on_authorized();
    connection.go_on_while([&gateway, &request, is_sure] { return is_sure() && gateway.access_of(request); });
    const auto is_sound = [&] {
      gateway.check_clock(came_us);
      return clock_doubted_ms == doubted_ms;
    };
    const auto serve = [&] { route(gateway, routes, connection, target, *grant); };
    if (checks_later) {
      if (serve_if(connection, is_sound, serve)) return;
      if (!is_sure()) throw HttpError(503, kNoLeaseMessage);
      if (!gateway.access_of(request)) throw HttpError(401, kNoTokenMessage);
    }
    serve();
  } catch (const ClientGone&) {
    throw;
  } catch (const std::exception& error) {
    if (connection.has_responded()) return log("http_stream_broken", "{}", error.what());
    refuse(connection, {status_of(error, target_text)}, error.what());
  }
}

}  // namespace prefixsort
