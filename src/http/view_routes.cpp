#include "client/views.h"
#include "http/read_response.h"

namespace prefixsort {
namespace {

void list(const ApiCall& call) {
  serve_listing(call, [&] {
    Json::array_t views;
    for (const pb::ViewList all = list_views(call.client); const pb::View& view : all.views())
      if (std::ranges::all_of(view.tables(), std::bind_front(&Grant::covers, &call.grant)))
        views.push_back(view_json(view));
    return Json{{"views", views}};
  });
}

void create(const ApiCall& call) {
  constexpr uint64_t kMaxJsonBytes = 16 << 10;
  Json body = parse_fields(call.read_text(kMaxJsonBytes));
  if (!body["tables"].is_array() || body.size() > 1 || !std::ranges::all_of(body["tables"], &Json::is_string))
    fail(Fault::kUsage, "a view has just the field 'tables', which is a list of names");
  const std::vector<std::string> tables = body["tables"];
  // A free name may be that of someone else's table, which was removed or is yet to be made.
  if (!call.grant.covers(call.names[0]) &&
      std::ranges::count(list_views(call.client).views(), call.names[0], &pb::View::name) == 0)
    call.permit(call.names[0]);
  call.answer(view_json(create_view(call.client, call.names[0], tables, call.grant.tables)), 201);
}

void remove(const ApiCall& call) {
  call.refuse_fields();
  try {
    remove_view(call.client, call.names[0], call.grant.tables);
  } catch (const Error& error) {
    // Whoever may not touch a name does not learn whether it exists.
    if (error.fault() == Fault::kMissing || error.fault() == Fault::kForbidden) call.permit(call.names[0]);
    throw;
  }
  call.answer({{"removed", call.names[0]}});
}

}  // namespace

std::vector<Route> view_routes() {
  return {{.method = "GET", .path = "/v1/views", .serve = list, .permits_itself = true},
          {.method = "PUT", .path = "/v1/views/*", .serve = create, .permits_itself = true},
          {.method = "DELETE", .path = "/v1/views/*", .serve = remove, .permits_itself = true}};
}

}  // namespace prefixsort
