#include "leader/tables/views.h"

#include "base/checksum.h"
#include "job/versions.h"
#include "leader/tables/table_changes.h"
#include "leader/tables/table_rights.h"
#include "leader/tables/takedown_limit.h"
#include "leader/tables/takedowns.h"
#include "protocol/names.h"

namespace prefixsort {
namespace {

constexpr int kMostTables = 32;  // a read holds a block or more of each

void check_is_free(const Records& records, const std::string& name) {
  if (records.tables().contains(name) || has_open_job(records, name))
    fail(Fault::kTaken, "{} is the name of a table; give the view another", name);
  if (records.has("view", checksum(name)))
    fail(Fault::kTaken, "there is a view named {0} already; first run `prefixsort view rm {0}`", name);
}

Records::Change creation(LeaderContext& context, const pb::View& view, const TableRights& rights) {
  const Records& records = context.records;
  rights.check(view);
  const auto earlier = find_view(records, view.name());
  if (earlier && std::ranges::equal(earlier->tables(), view.tables())) return {};
  check_name("view", view.name());
  if (view.tables().empty() || view.tables_size() > kMostTables)
    fail(Fault::kUsage, "a view needs from 1 to {} tables", kMostTables);
  if (earlier || records.tables().contains(view.name())) rights.check(view.name());
  check_is_free(records, view.name());
  // It takes over the takedowns of whatever had its name.
  for (const auto& [id, takedown] : records.takedowns(view.name())) rights.check(takedown->record);
  for (const std::string& table : view.tables()) {
    check_name("table", table);
    if (std::ranges::count(view.tables(), table) > 1) fail(Fault::kUsage, "table {} is named twice", table);
    if (find_view(records, table)) fail(Fault::kUsage, "{} is a view; name its tables in its place", table);
    records.table(table);  // throws if there is none
  }
  check_lists_fit(records, {view.tables().begin(), view.tables().end()},
                  lists_in_force(records, {view.name()}), context.host.cluster->memory_bytes);
  context.memory.check(view.ByteSizeLong());
  return Records::Change().put("view", checksum(view.name()), view);
}

}  // namespace

std::optional<pb::View> find_view(const Records& records, const std::string& name) {
  return records.views().contains(name) ? std::optional(records.views().at(name)) : std::nullopt;
}

std::vector<std::string> name_and_tables(const Records& records, const std::string& name) {
  std::vector<std::string> names = {name};
  if (const auto view = find_view(records, name))
    names.insert(names.end(), view->tables().begin(), view->tables().end());
  return names;
}

pb::ViewList serve_view(LeaderContext& context, const pb::ViewRequest& request) {
  Records& records = context.records;
  const TableRights rights(records, request.permitted());
  pb::ViewList list;
  if (request.has_create()) {
    write_once(records, request.create().id(), request.ticket(),
               [&] { return creation(context, request.create(), rights); });
    if (!records.takedowns(request.create().name()).empty()) extend_takedowns_to_tables(records);
  } else if (request.has_remove()) {
    const auto view = find_view(records, request.remove().name());
    if (!view || view->id() != request.remove().id()) return list;
    rights.check(*view);
    records.write(Records::Change().drop("view", checksum(view->name())), {});
  } else {
    for (const auto& [name, view] : records.views()) *list.add_views() = view;
  }
  return list;
}

// It hides even what a table has dropped, since the others may have those keys too.
std::optional<pb::TableView> open_view(const Records& records, const HiddenLists& hidden,
                                       const pb::OpenTable& request) {
  const std::optional<pb::View> view = find_view(records, request.name());
  if (!view) return std::nullopt;
  pb::TableView head;
  *head.mutable_tables() = view->tables();
  for (const std::string& table : view->tables()) {
    const pb::Table::Version current = current_version(records.table_or_empty(table));
    pb::Table::Version& named = *head.add_versions();
    named.set_number(current.number());
    named.set_job(current.job());
  }
  const Ids takedowns = takedowns_in_force(records, view->name());
  head.mutable_summary()->set_name(view->name());
  head.mutable_summary()->set_takedowns(hash_of_takedowns(records, view->name(), takedowns));
  *head.mutable_taken_down() =
      hidden.offer(view->name(), takedowns, Bounds::of_message(request.bounds()), {});
  return head;
}

}  // namespace prefixsort
