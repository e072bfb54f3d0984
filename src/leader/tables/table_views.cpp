#include "leader/tables/table_views.h"

#include "exchange/planning/plan.h"
#include "job/planning/listed_keys.h"
#include "job/versions.h"
#include "leader/tables/takedown_limit.h"
#include "leader/tables/takedowns.h"
#include "leader/tables/version_view.h"
#include "leader/tables/views.h"
#include "protocol/disk_refusal.h"

namespace prefixsort {
namespace {

// The files of its own job, and of all that it rests on. What versions share counts for each of them.
uint64_t stored_bytes(LeaderContext& context, const StoredVersion& version) {
  const auto& held = context.files.jobs();
  uint64_t bytes = 0;
  const auto& records = context.records.jobs();
  for (uint64_t job = version.record.id(); records.contains(job); job = records.at(job).base_job()) {
    if (const auto found = held.find(job); found != held.end()) bytes += found->second.stored_bytes;
  }
  return bytes;
}

pb::TableSummary summarize(LeaderContext& context, KeptVersion& kept, const std::string& name,
                           uint64_t version = 0) {
  const StoredVersion& subject = kept.subject();
  pb::TableSummary summary;
  summary.set_parts(subject.manifest.sums().parts);
  summary.set_version(version);
  summary.set_name(name);
  summary.set_job(subject.record.id());
  *summary.mutable_totals() = to_message(subject.sum);
  summary.set_mirrored(kept.mirrored());
  if (context.world.copy_sets.has_racks()) summary.set_rack_safe(kept.health().not_apart == 0);
  summary.set_ranges_at_risk(kept.health().at_risk);
  summary.set_ranges_unreadable(kept.health().unreadable);
  *summary.mutable_refusal() = kept.refusal();
  summary.set_committed_unix_ms(subject.record.ended_unix_ms());
  summary.set_stored_bytes(stored_bytes(context, subject));
  summary.set_takedowns(hash_of_takedowns_since(context.records, subject.record));
  return summary;
}

pb::TableSummary summarize_dataset(LeaderContext& context, TableManager& tables, uint64_t job,
                                   const std::string& name) {
  pb::TableSummary all = summarize(context, tables.version(job), name);
  Totals totals = to_totals(all.totals());
  for (const uint64_t load : context.records.job(job).earlier_loads()) {
    const pb::TableSummary one = summarize(context, tables.version(load), name);
    totals += to_totals(one.totals());
    all.set_mirrored(all.mirrored() && one.mirrored());
    if (all.has_rack_safe()) all.set_rack_safe(all.rack_safe() && one.rack_safe());
    all.set_ranges_at_risk(all.ranges_at_risk() + one.ranges_at_risk());
    all.set_ranges_unreadable(all.ranges_unreadable() + one.ranges_unreadable());
    keep_longer(*all.mutable_refusal(), one.refusal());
    all.set_stored_bytes(all.stored_bytes() + one.stored_bytes());
  }
  *all.mutable_totals() = to_message(totals);
  return all;
}

const pb::Manifest::Range& range_of(const StoredVersion& table, uint32_t number) {
  if (number >= static_cast<uint32_t>(table.manifest.ranges_size()))
    fail(Fault::kUsage, "the table has no such range");
  return table.manifest.ranges(static_cast<int>(number));
}

void place(LeaderContext& context, KeptVersion& kept, pb::RangeView& view) {
  const Safety safety = kept.assess(view.range()).safety;
  view.set_unreadable(safety == Safety::kLost);
  view.set_at_risk(safety >= Safety::kExposed);
  const auto& attempts = context.files.of_job(view.segment().job()).attempts;
  const auto found = attempts.find(view.segment().id());
  if (found == attempts.end()) return;
  for (const NodeId node : found->second.copies) {
    // A disk may hang only for writes, as a frozen one does.
    const bool is_last_hope = safety == Safety::kLost && context.world.nodes[node].disk_hangs;
    if (context.world.up(node) || is_last_hope) view.add_holders(node);
  }
  for (const JobFiles::RecoveryFile& recovery : found->second.recovery_files) {
    if (context.world.up(recovery.node)) view.add_recovery_holders(recovery.node);
  }
}

VersionView view_of(LeaderContext& context, KeptVersion& kept) {
  return {kept.subject(), [&](pb::RangeView& view) { place(context, kept, view); }, context.world.version};
}

}  // namespace

pb::TableList list_tables(LeaderContext& context, TableManager& tables) {
  pb::TableList list;
  for (const NodeView& node : context.world.nodes) {
    if (node.keeps())
      list.set_oldest_check_age_s(std::max(list.oldest_check_age_s(), node.oldest_check_age_s));
  }
  for (const auto& [name, table] : context.records.tables()) {
    const pb::Table::Version current = current_version(table);
    pb::TableSummary& summary = *list.add_tables() =
        summarize(context, tables.version(current.job()), name, current.number());
    for (const pb::Table::Version& version : table.versions()) {
      if (version.number() != current.number())
        *summary.add_other_versions() =
            summarize(context, tables.version(version.job()), name, version.number());
    }
  }
  for (const auto& [name, job] : context.records.datasets())
    *list.add_datasets() = summarize_dataset(context, tables, job, name);
  for (const auto& [job, record] : context.records.jobs()) {
    if (record.state() > pb::JOB_RUNNING) continue;
    for (KeptVersion* input : tables.inputs_of(record)) {
      pb::TableSummary& summary = *list.add_job_inputs();
      summary.set_job(job);
      summary.set_ranges_at_risk(input->health().at_risk);
      summary.set_ranges_unreadable(input->health().unreadable);
      *summary.mutable_refusal() = input->refusal();
    }
  }
  return list;
}

pb::StatusReply view_status(LeaderContext& context) {
  pb::StatusReply status = context.registry.status();
  status.set_leader(context.host.self);
  status.set_threads(context.host.cluster->threads);
  status.set_least_memory_bytes(
      std::max(context.memory.least_memory_bytes(), least_memory_for_takedowns(context.records)));
  for (NodeId node = 0; node < context.world.nodes.size(); ++node) {
    if (!context.world.nodes[node].drained) continue;
    status.mutable_nodes(static_cast<int>(node))->set_drained(true);
    status.mutable_nodes(static_cast<int>(node))
        ->set_unknown_files(std::ranges::count_if(context.files.files(node), [&](const auto& file) {
          return !context.records.jobs().contains(std::get<0>(file.first));
        }));
  }
  return status;
}

pb::VersionList list_versions(LeaderContext& context, TableManager& tables, const std::string& name) {
  const pb::Table& table = context.records.table(name);
  std::map<uint64_t, uint64_t> jobs;
  for (const pb::Table::Version& version : table.versions()) jobs[version.number()] = version.job();
  pb::VersionList list;
  for (const auto [number, job] : jobs)
    *list.add_versions() = summarize(context, tables.version(job), name, number);
  list.set_current(current_version(table).number());
  list.set_keep(table.keep());
  return list;
}

pb::TableView view_table(LeaderContext& context, TableManager& tables, const pb::OpenTable& request,
                         GroupSums* known) {
  if (request.has_held_takedowns()) return view_takedowns(context.records, context.hidden, request);
  if (auto head = open_view(context.records, context.hidden, request)) {
    for (const pb::Table::Version& version : head->versions())
      if (version.job() != 0 && !request.has_held_outline()) tables.pin(version.job(), request.reader());
    return *head;
  }
  const pb::Table::Version version = version_named(context.records, request);
  const uint64_t job = version.job();
  KeptVersion& kept = tables.version(job);
  pb::TableView view =
      view_of(context, kept).open(request, version.number(), context.records, context.hidden, known);
  if (request.has_held_outline()) return view;
  tables.pin(job, request.reader());
  *view.mutable_summary() = summarize(context, kept, view.summary().name(), version.number());
  if (request.has_bounds() || request.has_part() || kept.mirrored()) return view;
  for (const auto& [node, name] : list_files(job, context.files.of_job(job))) {
    if (!context.world.up(node) || (name.kind() != pb::KIND_SOURCE && name.kind() != pb::KIND_RECOVERY))
      continue;
    pb::TableView::Placed& placed = *view.add_spread_copy();
    placed.set_node(node);
    *placed.mutable_name() = name;
  }
  return view;
}

pb::RemovalChunks locate_removals(LeaderContext& context, uint64_t job) {
  const pb::JobRecord& record = context.records.job(job);
  if (record.state() > pb::JOB_RUNNING) fail(Fault::kCancelled, "the job has ended");
  pb::RemovalChunks located;
  if (const auto uploaded = context.records.get<pb::Dataset>("chunks", job))
    located = place_removals(*uploaded, context.files.of_job(job), context.world, {});
  *located.mutable_taken_down() =
      context.hidden.offer(record.spec().table(), to_ids(record.takedowns()), {}, {});
  return located;
}

pb::RangeView locate_range(LeaderContext& context, TableManager& tables, const pb::Locate& request) {
  return view_of(context, tables.version(request.job())).range(request.range());
}

pb::TableView view_group(LeaderContext& context, TableManager& tables, const pb::OpenGroup& request) {
  return view_of(context, tables.version(request.job())).group(request.number());
}

// Readers ask before the leader knows of a loss, so recovery files stand in for every source that they can.
pb::SpreadView locate_spread_copy(LeaderContext& context, TableManager& tables, const pb::Locate& request) {
  const StoredVersion& table = tables.version(request.job()).subject();
  if (range_of(table, request.range()).job() != 0) fail(Fault::kMissing, "that range has no spread copy");
  const uint64_t attempt = table.range(request.range()).attempt();
  const JobFiles& files = context.files.of_job(request.job());
  const auto found = files.attempts.find(attempt);
  if (found == files.attempts.end() || found->second.recovery_files.empty())
    fail(Fault::kMissing, "that range has no spread copy");

  pb::SpreadView view;
  Ids sources = to_ids(found->second.metadata().source_set());
  for (const JobFiles::RecoveryFile& recovery : found->second.recovery_files) {
    const auto is_beside = [&](NodeId holder) {
      return context.world.machine(holder) == context.world.machine(recovery.node);
    };
    const auto is_covered = [&](uint64_t source) {
      return std::ranges::binary_search(recovery.covers, source);
    };
    if (!context.world.up(recovery.node) || std::ranges::any_of(found->second.copies, is_beside)) continue;
    if (std::erase_if(sources, is_covered) == 0) continue;
    pb::TableView::Placed& placed = *view.add_recovery_files();
    placed.set_node(recovery.node);
    *placed.mutable_name() = file_name(request.job(), pb::KIND_RECOVERY, attempt, recovery.serial);
  }
  for (const uint64_t source : sources) {
    if (!context.world.up(origin_of(source)) || !files.sources.contains(source))
      fail(Fault::kMissing, "some of that range's runs are away");
  }
  *view.mutable_sources() = to_id_set(sources);
  *view.mutable_bounds() = Bounds::of_range(table.splitters, request.range()).to_message();
  return view;
}

}  // namespace prefixsort
