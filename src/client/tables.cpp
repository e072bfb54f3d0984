#include "client/tables.h"

#include <set>
#include <utility>

#include "client/job_spec.h"
#include "client/reading/table_cursor.h"
#include "exchange/owner/parts.h"
#include "protocol/ids.h"
#include "sorter/crew.h"

namespace prefixsort {
namespace {

constexpr size_t kListingThreads = 8;
constexpr uint64_t kPartsHeld = 8192;

Json stored_json(const pb::TableSummary& summary) {
  return {{"name", summary.name()},
          {"job", job_name(summary.job())},
          {"keys", summary.totals().keys()},
          {"bytes", summary.totals().bytes()},
          {"stored_bytes", summary.stored_bytes()},
          {"committed_unix_ms", summary.committed_unix_ms()},
          {"rack_safe", summary.has_rack_safe() ? Json(summary.rack_safe()) : Json()},
          {"at_risk", summary.ranges_at_risk()},
          {"unreadable", summary.ranges_unreadable()}};
}

Json part_json(const OpenTable& table, const Part& part) {
  const pb::RangeView& range = table.range(part.slice.range);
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

// Numbers a range's parts as their sizes come, and hands each on once.
class PartLister {
 public:
  PartLister(OpenTable& table, size_t range, NodeId holder, const PartVisitor& visit)
      : table_(table), range_(range), view_(table.range(range)), holder_(holder), visit_(visit) {}

  void run() {
    while (listed_ < view_.parts()) fetch();
  }

 private:
  // Only segments list the sizes, so if none answers, the keys are read from the spread copy and cut again.
  void fetch() {
    constexpr uint64_t kKeysPerPoll = 4096;
    const uint64_t first = listed_;
    pb::PartSizes sizes;
    const auto accept = [&](const std::string& body) {
      sizes = parse<pb::PartSizes>(body);
      if (sizes.keys().empty() || sizes.keys_size() != sizes.bytes_size())
        fail(Fault::kCorrupt, "its list of parts is cut short");
    };
    pb::Request request;
    request.mutable_read_parts()->set_first(first);
    CopyCall call(table_, range_, request, holder_);
    std::unique_lock cutting(table_.cutting(), std::defer_lock);
    for (call.start_waiting(); !call.wants_spread_copy() || !cutting.try_lock();) {
      table_.note_step(range_);
      if (call.poll(accept)) return take(first, sizes);
    }

    uint64_t cut = 0;
    const auto take_cut = [&](const pb::PartSizes& some) {
      take(std::exchange(cut, cut + some.keys_size()), some);
    };
    PartCutter cutter(take_cut, table_.layout().part_bytes());
    TableCursor cursor(table_, {.slices = {table_.whole(range_)}, .as_stored = true});
    for (uint64_t keys = 1; cursor.next(); ++keys) {
      cutter.add(cursor.entry().key.size() + 1, cursor.entry().count);
      if (keys % kKeysPerPoll == 0 && call.poll(accept, 0)) return take(first, sizes);
    }
    if (cutter.finish() < view_.parts())
      fail(Fault::kCorrupt, "{} has too few keys", table_.describe(range_));
  }

  // The sizes start at the range's part `first`.
  void take(uint64_t first, const pb::PartSizes& sizes) {
    for (uint64_t at = listed_ - first; std::cmp_less(at, sizes.keys_size()); ++at) {
      const Part part{view_.first_part() + listed_++,
                      {range_, keys_, keys_ + sizes.keys(static_cast<int>(at))},
                      sizes.bytes(static_cast<int>(at))};
      keys_ = part.slice.end;
      bytes_ += part.bytes;
      const bool is_whole = keys_ == view_.totals().keys() && bytes_ == view_.totals().bytes();
      if (listed_ > view_.parts() || is_whole != (listed_ == view_.parts())) {
        fail(Fault::kCorrupt, "the sizes of {} do not add up to what was committed", table_.describe(range_));
      }
      visit_(part);
    }
  }

  OpenTable& table_;
  size_t range_;
  pb::RangeView view_;
  NodeId holder_;
  const PartVisitor& visit_;
  uint64_t listed_ = 0;
  uint64_t keys_ = 0;
  uint64_t bytes_ = 0;
};

void visit_range(OpenTable& table, size_t range, NodeId holder, const PartVisitor& visit) {
  const pb::RangeView view = table.range(range);
  // The manifest says all about a range of one part, even if no copy can be read.
  if (view.parts() == 1 && holder == kNoNode)
    return visit({view.first_part(), table.whole(range), view.totals().bytes()});
  PartLister(table, range, holder, visit).run();
}

}  // namespace

pb::TableList list_tables(ClusterClient& client) {
  pb::Request request;
  request.mutable_list_tables();
  return client.ask<pb::TableList>(request);
}

uint64_t take_ticket(ClusterClient& client, const AskOptions& options) {
  pb::Request request;
  request.mutable_get_ticket();
  return client.ask<pb::Ticket>(request, options).number();
}

void remove_table(ClusterClient& client, const std::string& name, bool is_dataset,
                  std::optional<uint64_t> if_version, const pb::Conditions& conditions) {
  check_name(is_dataset ? "dataset" : "table", name);
  pb::Request request;
  request.mutable_remove()->set_name(name);
  request.mutable_remove()->set_dataset(is_dataset);
  if (if_version) request.mutable_remove()->set_if_version(*if_version);
  *request.mutable_remove()->mutable_conditions() = conditions;
  request.mutable_remove()->set_request(random_id());
  request.mutable_remove()->set_ticket(take_ticket(client));
  client.ask(request);
}

std::vector<Part> read_parts(OpenTable& table, size_t range, NodeId holder) {
  std::vector<Part> parts;
  visit_range(table, range, holder, [&](const Part& part) { parts.push_back(part); });
  return parts;
}

// Small ranges are fetched several at a time. A large one is visited as it comes.
void visit_parts(OpenTable& table, const PartVisitor& visit) {
  for (size_t first = 0; first < table.ranges();) {
    size_t end = first;
    for (uint64_t parts = 0; end < table.ranges() && (parts += table.range(end).parts()) <= kPartsHeld;)
      ++end;
    if (end == first) {
      visit_range(table, first++, kNoNode, visit);
      continue;
    }
    std::vector<std::vector<Part>> by_range(end - first);
    Crew().share(by_range.size(), kListingThreads,
                 [&](size_t at) { by_range[at] = read_parts(table, first + at); });
    for (const std::vector<Part>& parts : by_range) std::ranges::for_each(parts, std::cref(visit));
    first = end;
  }
}

std::vector<Part> read_parts(OpenTable& table) {
  std::vector<Part> parts;
  visit_parts(table, [&](const Part& part) { parts.push_back(part); });
  return parts;
}

Part find_part(OpenTable& table, uint64_t number) {
  for (size_t range = 0; range < table.ranges(); ++range) {
    const pb::RangeView view = table.range(range);
    if (number < view.first_part() || number - view.first_part() >= view.parts()) continue;
    Part found;
    visit_range(table, range, kNoNode, [&](const Part& part) {
      if (part.number == number) found = part;
    });
    return found;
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
  Json json = {{"tables", Json::array()},
               {"datasets", Json::array()},
               {"oldest_check_age_seconds", list.oldest_check_age_s()}};
  for (const pb::TableSummary& table : list.tables()) {
    Json& others = json["tables"].emplace_back(table_json(table))["other_versions"] = Json::array();
    for (const pb::TableSummary& other : table.other_versions()) {
      others.push_back({{"version", other.version()},
                        {"at_risk", other.ranges_at_risk()},
                        {"unreadable", other.ranges_unreadable()}});
    }
  }
  for (const pb::TableSummary& dataset : list.datasets()) json["datasets"].push_back(stored_json(dataset));
  return json;
}

Json parts_json(OpenTable& table) {
  Json parts = Json::array();
  visit_parts(table, [&](const Part& part) { parts.push_back(part_json(table, part)); });
  Json json = table_json(table.summary());
  json["parts"] = std::move(parts);
  return json;
}

void write_parts_json(OpenTable& table, const std::function<void(std::string_view)>& write) {
  Json head = table_json(table.summary());
  head.erase("parts");
  const std::string text = head.dump();
  write(text.substr(0, text.size() - 1) + R"(,"parts":[)");
  visit_parts(table, [&](const Part& part) {
    if (part.number > 0) write(",");
    write(part_json(table, part).dump());
  });
  write("]}\n");
}

}  // namespace prefixsort
