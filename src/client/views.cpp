#include "client/views.h"

#include "client/tables.h"
#include "protocol/ids.h"

namespace prefixsort {

pb::View create_view(ClusterClient& client, const std::string& name, const std::vector<std::string>& tables,
                     const std::vector<std::string>& permitted) {
  pb::Request request;
  request.mutable_view()->set_ticket(take_ticket(client));
  request.mutable_view()->mutable_permitted()->Assign(permitted.begin(), permitted.end());
  pb::View& view = *request.mutable_view()->mutable_create();
  view.set_name(name);
  view.mutable_tables()->Assign(tables.begin(), tables.end());
  view.set_id(random_id());
  client.ask<pb::ViewList>(request);
  return view;
}

void remove_view(ClusterClient& client, const std::string& name, const std::vector<std::string>& permitted) {
  const pb::ViewList list = list_views(client);
  const auto found = std::ranges::find(list.views(), name, &pb::View::name);
  if (found == list.views().end())
    fail(Fault::kMissing, "there is no view named {}; `prefixsort view list` shows them", name);
  pb::Request request;
  request.mutable_view()->mutable_remove()->set_name(name);
  request.mutable_view()->mutable_remove()->set_id(found->id());
  request.mutable_view()->mutable_permitted()->Assign(permitted.begin(), permitted.end());
  client.ask<pb::ViewList>(request);
}

pb::ViewList list_views(ClusterClient& client) {
  pb::Request request;
  request.mutable_view();
  return client.ask<pb::ViewList>(request);
}

Json view_json(const pb::View& view) {
  return {{"name", view.name()}, {"tables", std::vector(view.tables().begin(), view.tables().end())}};
}

}  // namespace prefixsort
