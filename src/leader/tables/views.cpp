#include "leader/tables/views.h"

#include "base/checksum.h"
#include "leader/tables/takedowns.h"
#include "protocol/names.h"

namespace prefixsort {
namespace {

constexpr int kMostTables = 32;  // a read holds a block or more of each

void check_is_free(const Records& records, const std::string& name) {
  const auto will_make_it = [&](const auto& entry) {
    const pb::JobRecord& job = entry.second;
    return job.state() <= pb::JOB_RUNNING && (job.spec().table() == name || job.loading_for() == name);
  };
  if (records.tables().contains(name) || std::ranges::any_of(records.jobs(), will_make_it))
    fail(Fault::kTaken, "{} is the name of a table; give the view another", name);
  if (records.has("view", checksum(name)))
    fail(Fault::kTaken, "there is a view named {0} already; first run `prefixsort view rm {0}`", name);
}

void create(LeaderContext& context, const pb::View& view) {
  Records& records = context.records;
  const auto earlier = find_view(records, view.name());
  if (earlier && std::ranges::equal(earlier->tables(), view.tables())) return;
  check_name("view", view.name());
  if (view.tables().empty() || view.tables_size() > kMostTables)
    fail(Fault::kUsage, "a view needs from 1 to {} tables", kMostTables);
  check_is_free(records, view.name());
  uint64_t listed_bytes = listed_bytes_in_force(records, view.name());
  for (const std::string& table : view.tables()) {
    check_name("table", table);
    if (std::ranges::count(view.tables(), table) > 1) fail(Fault::kUsage, "table {} is named twice", table);
    if (find_view(records, table)) fail(Fault::kUsage, "{} is a view; name its tables in its place", table);
    records.table(table);  // throws if there is none
    listed_bytes += listed_bytes_in_force(records, table);
  }
  check_hidden_bytes(listed_bytes, context.host.cluster->memory_bytes);
  context.memory.check(view.ByteSizeLong());
  records.write(Records::Change().put("view", checksum(view.name()), view), {});
}

}  // namespace

std::optional<pb::View> find_view(const Records& records, const std::string& name) {
  auto view = records.get<pb::View>("view", checksum(name));
  return view && view->name() == name ? view : std::nullopt;
}

pb::ViewList list_views(const Records& records) {
  pb::ViewList list;
  for (const uint64_t hash : records.jobs_with("view"))
    *list.add_views() = records.get<pb::View>("view", hash).value_or(pb::View());
  std::ranges::sort(*list.mutable_views(), {}, &pb::View::name);
  return list;
}

pb::ViewList serve_view(LeaderContext& context, const pb::ViewRequest& request) {
  if (request.has_create()) create(context, request.create());
  if (const auto view = find_view(context.records, request.remove().name());
      view && view->id() == request.remove().id())
    context.records.write(Records::Change().drop("view", checksum(view->name())), {});
  return list_views(context.records);
}

// It hides even what a table has dropped, since the others may have those keys too.
std::optional<pb::TableView> open_view(const Records& records, const HiddenLists& hidden,
                                       const pb::OpenTable& request) {
  const std::optional<pb::View> view = find_view(records, request.name());
  if (!view) return std::nullopt;
  pb::TableView head;
  *head.mutable_tables() = view->tables();
  const Ids takedowns = takedowns_in_force(records, view->name());
  head.mutable_summary()->set_name(view->name());
  head.mutable_summary()->set_takedowns(hash_of_takedowns(records, view->name(), takedowns));
  *head.mutable_taken_down() =
      hidden.offer(view->name(), takedowns, Bounds::of_message(request.bounds()), {});
  return head;
}

}  // namespace prefixsort
