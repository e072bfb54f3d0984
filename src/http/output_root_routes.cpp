#include "client/exporting/output_roots.h"
#include "http/read_response.h"

namespace prefixsort {
namespace {

void list(const ApiCall& call) {
  serve_listing(call, [&] { return output_roots_json(list_output_roots(call.client)); });
}

std::pair<std::string, std::string> read_root_and_node(const ApiCall& call) {
  constexpr uint64_t kMaxJsonBytes = 8 << 10;
  const Json body = parse_fields(call.read_text(kMaxJsonBytes));
  for (const auto& [name, value] : body.items()) {
    if (name != "root" && name != "node")
      fail(Fault::kUsage, "'{}' is not a field of an output root; give root, and perhaps node", name);
    if (!value.is_string() || value.get<std::string>().empty())
      fail(Fault::kUsage, "'{}' takes a string that is not empty", name);
  }
  return {body.value("root", ""), body.value("node", "")};
}

void set(const ApiCall& call) {
  const auto [path, node] = read_root_and_node(call);
  const Gateway::Slot place = call.gateway.take_polling_place();  // a mount may hang
  const NamedRoot named = set_output_root(call.client, path, node);
  Json json = output_root_json(named.root);
  json["nodes"] = named.nodes;
  call.answer(json);
}

}  // namespace

std::vector<Route> output_root_routes() {
  return {{"GET", "/v1/output-roots", list}, {"POST", "/v1/output-roots", set, {}, Right::kAll}};
}

}  // namespace prefixsort
