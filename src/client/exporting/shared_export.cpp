#include "client/exporting/shared_export.h"

#include <fmt/ranges.h>

#include "base/checksum.h"
#include "client/exporting/output_roots.h"
#include "client/status.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

// It is the same exactly if the files would be.
uint64_t id_of(const pb::TableSummary& table, const pb::ExportStep& step,
               const std::vector<ReadOptions>& parts) {
  uint64_t id =
      checksum(fmt::format("{} {}", table.totals().digest(), step.format()), table.job() ^ table.takedowns());
  for (const ReadOptions& part : parts) {
    id = checksum("part" + part.bounds.from, id);
    for (const OrdinalSpan& slice : part.slices)
      id = checksum(fmt::format("{} {} {}", slice.range, slice.begin, slice.end), id);
  }
  return id;
}

// A view has no version to name, so its id also tells the tries of one command: see export/shared_draft.h.
// The root's identity stands for the cluster.
uint64_t with_command(uint64_t id, TableSet& view, const ExportOptions& options, const pb::OutputRoot& root) {
  const std::string command =
      fmt::format("{} {} {} {} {}", view.summary().name(), fmt::join(view.head().tables(), ","),
                  static_cast<int>(options.format), options.parts.value_or(0), root.identity());
  return checksum(command, view.summary().takedowns()) << 32U | id >> 32U;
}

pb::TableView describe_table(const OpenTable& table, const Slices& slices) {
  pb::TableView view;
  *view.mutable_summary() = table.summary();
  *view.mutable_layout() = table.layout();
  for (const OrdinalSpan& slice : slices) *view.add_ranges() = table.range(slice.range);
  return view;
}

pb::ExportStep::Part describe_part(TableSet& tables, const pb::Hiding& taken_down, uint64_t number,
                                   const ReadOptions& keys) {
  pb::ExportStep::Part part;
  part.set_number(number);
  *part.mutable_table() = describe_table(tables.head(), keys.slices);
  *part.mutable_table()->mutable_taken_down() = taken_down;
  for (const OrdinalSpan& slice : keys.slices) {
    pb::ExportStep::Span& span = *part.add_spans();
    span.set_begin(slice.begin);
    span.set_end(slice.end);
  }
  if (!tables.is_view()) return part;
  *part.mutable_bounds() = Bounds{keys.bounds.from, keys.bounds.to}.to_message();
  for (TableSet::Member* one : tables.members())
    *part.add_tables() = describe_table(one->table, one->seeker.ranges_within(keys.bounds));
  return part;
}

NodeId first_holder(const OpenTable& table, const Slices& slices) {
  if (slices.empty()) return kNoNode;
  const pb::RangeView& range = table.range(slices.front().range);
  return range.holders().empty() ? kNoNode : range.holders(0);
}

// The node holds the files back if the takedowns have changed since this client has looked them up. Returns
// its answer, or nothing if one of the keys has been taken down.
std::optional<pb::IdSet> publish_unless_hidden(TableSet& tables, NodeWork& work, pb::Request request) {
  pb::ExportStep& step = *request.mutable_export_step();
  while (!tables.has_newly_hidden_keys()) {
    *step.mutable_publish() = tables.summary();
    step.clear_checked();
    for (const std::shared_ptr<TakedownWatch>& watch : tables.takedown_watches()) {
      *step.add_checked() = watch->as_heard();
      if (watch->covers_its_tables()) break;
    }
    const std::string reply = work.run_one(request);
    if (!parse<pb::ExportHeldBack>(reply).by_takedowns()) return parse<pb::IdSet>(reply);
  }
  if (step.has_publish()) {
    step.mutable_withdraw();
    work.run_one(request);
  }
  return std::nullopt;
}

Exported write_and_publish(TableSet& tables, const ExportOptions& options,
                           const std::vector<ReadOptions>& parts, const pb::Hiding& taken_down,
                           unsigned slots_per_node) {
  pb::Request common;
  common.mutable_export_step()->set_target(options.dir);
  common.mutable_export_step()->set_format(static_cast<uint32_t>(options.format));
  common.mutable_export_step()->set_parts(parts.size());
  const uint64_t id = id_of(tables.summary(), common.export_step(), parts);
  NodeWork work(tables.head().client(), slots_per_node);
  const pb::OutputRoot root = admit_by_identity(work, options.dir);
  *common.mutable_export_step()->mutable_root() = root;
  common.mutable_export_step()->set_id(tables.is_view() ? with_command(id, tables, options, root) : id);

  pb::Request begin = common;
  begin.mutable_export_step()->mutable_begin();
  const Ids kept = to_ids(parse<pb::IdSet>(work.run_one(begin)));
  rule_out_copies(work, root, options.dir);
  std::map<uint64_t, NodeId> left;
  for (uint64_t number = 0; number < parts.size(); ++number) {
    if (!std::ranges::binary_search(kept, number))
      left[number] = first_holder(tables.head(), parts[number].slices);
  }
  const auto write_request = [&](uint64_t number) {
    pb::Request request = common;
    *request.mutable_export_step()->mutable_part() = describe_part(tables, taken_down, number, parts[number]);
    return request;
  };
  uint64_t done = kept.size();
  try {
    work.run(left, write_request, [&](const std::string&) {
      options.progress(tables.summary().totals().bytes() / parts.size() * ++done);
    });
    if (const auto reply = publish_unless_hidden(tables, work, common)) {
      if (!reply->stretches().empty()) return {.is_earlier_try = true};
      return {parts.size(), kept.size()};
    }
  } catch (const Error& error) {
    if (error.fault() == Fault::kBadInput) throw;
    fail(error.fault(), "{}. The same command resumes the export", error.what());
  }
  refuse_overtaken_export(tables);
}

}  // namespace

// A long takedown is only named, so that a node fetches it once for all of its parts. Once that is lifted,
// the leader forgets it. Each part must then bring its own copy, so a node takes one at a time.
Exported export_on_nodes(TableSet& tables, const ExportOptions& options) {
  const OpenTable& table = tables.head();
  const std::vector<ReadOptions> parts = plan_parts(tables, options.parts);
  ClusterFile cluster = table.client().cluster();
  cluster.threads = fetch_status(table.client()).threads();
  try {
    return write_and_publish(tables, options, parts, table.taken_down_offer(), export_slots(cluster));
  } catch (const Error& error) {
    if (error.fault() != Fault::kConflict) throw;
  }
  return write_and_publish(tables, options, parts, table.taken_down_message(), 1);
}

}  // namespace prefixsort
