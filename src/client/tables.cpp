#include "client/tables.h"

#include <set>

#include "client/job_spec.h"
#include "client/table_cursor.h"
#include "exchange/parts.h"
#include "protocol/ids.h"
#include "sorter/crew.h"

namespace prefixsort {
namespace {

constexpr size_t kListingThreads = 8;

Json stored_json(const pb::TableSummary& summary) {
  return {{"name", summary.name()},
          {"job", job_name(summary.job())},
          {"keys", summary.totals().keys()},
          {"bytes", summary.totals().bytes()},
          {"stored_bytes", summary.stored_bytes()},
          {"committed_unix_ms", summary.committed_unix_ms()},
          {"at_risk", summary.ranges_at_risk()},
          {"unreadable", summary.ranges_unreadable()}};
}

Json part_json(const OpenTable& table, const Part& part) {
  const pb::RangeView range = table.range(part.slice.range);
  std::set<std::string> machines;
  Json nodes = Json::array();
  for (const NodeId node : range.holders()) {
    machines.insert(table.client().machine_name(node));
    nodes.push_back(table.client().node_name(node));
  }
  return {{"part", part.number},
          {"keys", part.slice.end - part.slice.begin},
          {"bytes", part.bytes},
          {"machines", machines},
          {"nodes", nodes},
          {"mirrored", machines.size() > 1},
          {"at_risk", range.at_risk()}};
}

// The sizes of some of a range's parts, from `first` on. Only segments list them, so if none answers, the
// keys are read from the spread copy and cut again.
pb::PartSizes fetch_part_sizes(OpenTable& table, size_t range, uint64_t first, NodeId holder) {
  constexpr uint64_t kKeysPerPoll = 4096;
  pb::PartSizes sizes;
  const auto accept = [&](const std::string& body) {
    sizes = parse<pb::PartSizes>(body);
    if (sizes.keys().empty() || sizes.keys_size() != sizes.bytes_size())
      fail(Fault::kCorrupt, "its list of parts is cut short");
  };
  pb::Request request;
  request.mutable_read_parts()->set_first(first);
  CopyCall call(table, range, request, holder);
  std::unique_lock cutting(table.cutting(), std::defer_lock);
  for (call.start_waiting(); !call.wants_spread_copy() || !cutting.try_lock();) {
    if (call.poll(accept)) return sizes;
  }

  pb::PartSizes cut;
  PartCutter cutter([&](const pb::PartSizes& some) { cut.MergeFrom(some); }, table.layout().part_bytes());
  TableCursor cursor(table, {.slices = {table.whole(range)}});
  for (uint64_t keys = 1; cursor.next(); ++keys) {
    cutter.add(cursor.entry().key.size() + 1, cursor.entry().count);
    if (keys % kKeysPerPoll == 0 && call.poll(accept, 0)) return sizes;
  }
  if (cutter.finish() <= first) fail(Fault::kCorrupt, "{} has too few keys", table.describe(range));
  cut.mutable_keys()->ExtractSubrange(0, static_cast<int>(first), nullptr);
  cut.mutable_bytes()->ExtractSubrange(0, static_cast<int>(first), nullptr);
  return cut;
}

}  // namespace

pb::TableList list_tables(ClusterClient& client) {
  pb::Request request;
  request.mutable_list_tables();
  return client.ask<pb::TableList>(request);
}

void remove_table(ClusterClient& client, const std::string& name, bool is_dataset,
                  std::optional<uint64_t> if_version) {
  check_name(is_dataset ? "dataset" : "table", name);
  pb::Request request;
  request.mutable_remove()->set_name(name);
  request.mutable_remove()->set_dataset(is_dataset);
  if (if_version) request.mutable_remove()->set_if_version(*if_version);
  request.mutable_remove()->set_request(random_id());
  client.ask(request);
}

std::vector<Part> read_parts(OpenTable& table, size_t range, NodeId holder) {
  const pb::RangeView view = table.range(range);
  // The manifest says all about a range of one part, even if no copy can be read.
  if (view.parts() == 1 && holder == kNoNode)
    return {{view.first_part(), table.whole(range), view.totals().bytes()}};
  std::vector<Part> parts;
  uint64_t keys = 0;
  uint64_t bytes = 0;
  while (parts.size() < view.parts()) {
    const pb::PartSizes sizes = fetch_part_sizes(table, range, parts.size(), holder);
    for (int at = 0; at < sizes.keys_size(); ++at) {
      parts.push_back(
          {view.first_part() + parts.size(), {range, keys, keys + sizes.keys(at)}, sizes.bytes(at)});
      keys += sizes.keys(at);
      bytes += sizes.bytes(at);
    }
  }
  if (parts.size() != view.parts() || keys != view.totals().keys() || bytes != view.totals().bytes()) {
    fail(Fault::kCorrupt, "the sizes of {} do not add up to what was committed", table.describe(range));
  }
  return parts;
}

std::vector<Part> read_parts(OpenTable& table) {
  std::vector<std::vector<Part>> by_range(table.ranges());
  Crew().share(table.ranges(), kListingThreads,
               [&](size_t range) { by_range[range] = read_parts(table, range); });
  std::vector<Part> parts;
  for (const std::vector<Part>& some : by_range) parts.insert(parts.end(), some.begin(), some.end());
  return parts;
}

Part find_part(OpenTable& table, uint64_t number) {
  for (size_t range = 0; range < table.ranges(); ++range) {
    const pb::RangeView view = table.range(range);
    if (number >= view.first_part() && number - view.first_part() < view.parts()) {
      return read_parts(table, range)[number - view.first_part()];
    }
  }
  fail(Fault::kMissing, "table {} has no part {}: it has {}, counted from 0", table.summary().name(), number,
       table.summary().parts());
}

Json table_json(const pb::TableSummary& summary) {
  Json json = stored_json(summary);
  json.update({{"version", summary.version()}, {"mirrored", summary.mirrored()}, {"parts", summary.parts()}});
  return json;
}

Json tables_json(const pb::TableList& list) {
  Json json = {{"tables", Json::array()}, {"datasets", Json::array()}};
  for (const pb::TableSummary& table : list.tables()) json["tables"].push_back(table_json(table));
  for (const pb::TableSummary& dataset : list.datasets()) json["datasets"].push_back(stored_json(dataset));
  return json;
}

Json parts_json(OpenTable& table) {
  Json parts = Json::array();
  for (const Part& part : read_parts(table)) parts.push_back(part_json(table, part));
  Json json = table_json(table.summary());
  json["parts"] = std::move(parts);
  return json;
}

}  // namespace prefixsort
