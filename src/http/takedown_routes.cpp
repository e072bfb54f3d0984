#include "client/takedowns.h"
#include "http/read_response.h"

namespace prefixsort {
namespace {

constexpr uint64_t kMaxJsonBytes = 256 << 10;

void list(const ApiCall& call) {
  serve_listing(
      call, [&] { return takedowns_json(list_takedowns(call.client, call.names[0], call.grant.tables)); });
}

Json take_down(const ApiCall& call, const std::string& fields) {
  call.await_leader();
  const Gateway::Slot turn = call.gateway.take_lookup_turn();
  const Json body = parse_fields(fields);
  NewTakedown takedown(call.client, call.names[0], call.grant.tables);
  std::string reason;
  for (const auto& [name, value] : body.items()) {
    if (name != "urls" && name != "prefixes" && name != "keys" && name != "reason")
      fail(Fault::kUsage, "'{}' is not a field of a takedown; give urls, prefixes, keys or reason", name);
    for (const Json& item : value.is_array() && name != "reason" ? value : Json::array({value})) {
      if (!item.is_string()) fail(Fault::kUsage, "'{}' takes only strings", name);
      const std::string text = item;
      if (name == "urls") takedown.add_urls(text);
      if (name == "prefixes") takedown.add_prefix(text);
      if (name == "keys") takedown.add_key(text);
      if (name == "reason") reason = text;
    }
  }
  Json answer = takedown_json(takedown.commit(reason));
  try {
    if (body.contains("urls"))
      answer["hidden_keys"] = takedown.count_under_prefixes(std::bind_front(&ApiCall::permit, &call));
  } catch (const Error&) {
    answer["hidden_keys"] = nullptr;
  }
  return answer;
}

void add(const ApiCall& call) { call.answer(take_down(call, call.read_text(kMaxJsonBytes)), 201); }

void lift(const ApiCall& call) {
  call.refuse_fields();
  call.answer(takedown_json(lift_takedown(call.client, call.names[0],
                                          parse_number("a takedown", call.names[1]), call.grant.tables)));
}

}  // namespace

std::vector<Route> takedown_routes() {
  return {{.method = "GET",
           .path = "/v1/tables/*/takedowns",
           .serve = list,
           .right = Right::kWrite,
           .permits_itself = true},
          {.method = "POST", .path = "/v1/tables/*/takedowns", .serve = add, .permits_itself = true},
          {.method = "POST", .path = "/v1/tables/*/takedowns/*/lift", .serve = lift, .permits_itself = true}};
}

}  // namespace prefixsort
