#pragma once

#include "base/clock.h"
#include "client/json.h"
#include "http/gateway.h"
#include "http/http_connection.h"
#include "http/target.h"

namespace prefixsort {

// One request that has been routed and authorized.
struct ApiCall {
  Gateway& gateway;
  ClusterClient& client;
  HttpConnection& connection;
  const Target& target;
  std::vector<std::string> names;  // the variable steps of its path
  const Grant& grant;
  int64_t came_unix_ms = unix_ms();  // its answer's "now", so that the same answer can be made again

  // Throws unless the token is for this table.
  void permit(const std::string& table) const;
  // Returns a ticket once a leader answers. Call it before taking a turn, which other requests could use
  // without a leader.
  uint64_t await_leader() const;
  // For a long wait: the result throws once the client has left.
  std::function<void()> watch_client() const;
  // Throws ClientGone if the client may have hung up, and may since have sent the request again and then
  // others.
  void check_is_awaited() const;
  std::string read_text(uint64_t max_bytes) const;
  // For a change that takes no body. One that was ignored might have held a guard.
  void refuse_fields() const;
  void answer(const Json& json, unsigned status = 200) const {
    connection.respond({status}, to_text(json, -1));
  }
};

// A JSON object whose fields are plain values, or arrays of them.
Json parse_fields(const std::string& text);

struct Route {
  std::string_view method;  // a GET also serves HEAD
  std::string_view path;    // a star stands for one step
  void (*serve)(const ApiCall&);
  std::vector<std::string_view> parameters;
  std::optional<Right> right{};  // that it needs; by default, to read for a GET and otherwise to write
  // Unless it calls `permit` itself, a token must be for the table in its path, or else for all tables.
  bool permits_itself = false;
};

// docs/openapi.yaml describes them all.
std::vector<Route> job_routes();
std::vector<Route> append_routes();
std::vector<Route> table_routes();
std::vector<Route> version_routes();
std::vector<Route> view_routes();
std::vector<Route> takedown_routes();
std::vector<Route> output_root_routes();
std::vector<Route> cdx_routes();
std::vector<Route> outback_routes();
std::vector<Route> cluster_routes();
// All those, and some more.
std::vector<Route> routes_with(std::vector<Route> more);

// Needs no token, so it says no more than whether a leader answers this node.
void serve_health(Gateway& gateway, HttpConnection& connection);

unsigned status_of(const std::exception& error);

// Reads one request and answers it. `on_authorized` is called once it has shown the token.
void serve_request(Gateway& gateway, const std::vector<Route>& routes, HttpConnection& connection,
                   const std::function<void()>& on_authorized);

}  // namespace prefixsort
