#include "leader/tables/version_view.h"

#include "base/checksum.h"
#include "job/versions.h"
#include "leader/tables/takedowns.h"
#include "leader/tables/views.h"
#include "protocol/names.h"

namespace prefixsort {
namespace {

constexpr uint32_t kGroupRanges = Manifest::kGroupRanges;

}  // namespace

pb::RangeView VersionView::range(uint32_t number) const {
  if (number >= version_.items() || !version_.is_table()) fail(Fault::kUsage, "the table has no such range");
  pb::RangeView view;
  view.set_range(number);
  *view.mutable_segment() = version_.file(number);
  *view.mutable_totals() = version_.range(number).kept();
  view.set_first_part(version_.manifest.first_part(number));
  view.set_parts(version_.range(number).parts());
  place_(view);
  return view;
}

pb::TableView VersionView::group(uint32_t number) const {
  pb::TableView view;
  KeyList splitters;
  const uint32_t first = number * kGroupRanges;
  for (uint32_t at = first; at < version_.items() && at < first + kGroupRanges; ++at) {
    *view.add_ranges() = range(at);
    if (at > first) splitters.add(version_.splitters.key(at - 1), 1);
  }
  view.set_splitters(splitters.stored());
  return view;
}

// Where copies are is only a hint to readers, who ask again if one has gone. So after a move, the groups of a
// large table are looked at in turns.
void VersionView::add_groups(pb::TableView& outline, GroupSums& known) const {
  constexpr size_t kGroupsPerTurn = 32;
  const auto& groups = version_.manifest.groups();
  if (known.splitters != version_.shared_splitters) {
    KeyList between;
    for (size_t number = 1; number < groups.size(); ++number)
      between.add(version_.splitters.key((number * kGroupRanges) - 1), 1);
    known = {.splitters = version_.shared_splitters, .between = between.stored()};
  }
  known.groups.resize(groups.size());
  for (size_t step = 0; step < std::min(kGroupsPerTurn, groups.size()); ++step)
    known.groups[known.next_turn++ % groups.size()] = {};
  for (uint32_t number = 0; number < groups.size(); ++number) {
    GroupSums::Sum& sum = known.groups[number];
    const uint64_t first_part = version_.manifest.first_part(size_t{number} * kGroupRanges);
    if (sum.lines != groups[number] || sum.first_part != first_part || sum.placement != placement_)
      sum = {groups[number], first_part, placement_, checksum(group(number).SerializeAsString())};
    outline.add_groups(sum.checksum);
  }
  outline.set_splitters(known.between);
}

pb::TableView VersionView::open(const pb::OpenTable& request, uint64_t number, const Records& records,
                                const HiddenLists& hidden, GroupSums* known) const {
  pb::TableView view;
  pb::TableSummary& summary = *view.mutable_summary();
  summary.set_name(VersionName::parse(request.name()).table);
  summary.set_version(number);
  summary.set_job(version_.record.id());
  summary.set_parts(version_.manifest.sums().parts);
  *summary.mutable_totals() = to_message(version_.sum);
  summary.set_takedowns(hash_of_takedowns_since(records, version_.record));
  *view.mutable_layout() = version_.record.spec().layout();
  if (request.wants_splitters()) view.set_splitters(version_.splitters.stored());
  if (request.wants_lineage()) *view.mutable_lineage() = version_named(records, request);

  const Bounds bounds = Bounds::of_message(request.bounds());
  const auto [first, last] = version_.splitters.ranges_within(bounds.from, bounds.to);
  if (request.has_held_outline()) {
    GroupSums none;
    add_groups(view, known != nullptr ? *known : none);
  } else if (request.has_part()) {
    const uint32_t at = version_.manifest.range_with_part(request.part());
    if (at >= first && at <= last) *view.add_ranges() = range(at);
  } else {
    for (uint32_t at = first; at <= last; ++at)
      if (version_.range(at).parts() > 0) *view.add_ranges() = range(at);
  }
  // What it is compared with may have the keys that this version has left out.
  const Ids takedowns = request.wants_splitters() ? takedowns_in_force(records, summary.name())
                                                  : takedowns_since(records, version_.record);
  if (takedowns.empty()) return view;
  // Readers of one range share its list, and the others that of the whole table.
  const Bounds shared = view.ranges_size() == 1 && !request.wants_splitters()
                            ? Bounds::of_range(version_.splitters, view.ranges(0).range())
                            : Bounds();
  *view.mutable_taken_down() =
      hidden.offer(summary.name(), takedowns, request.has_part() ? shared : bounds, shared);
  return view;
}

pb::Table::Version version_named(const Records& records, const pb::OpenTable& request) {
  if (request.has_version()) return request.version();
  const auto [table, number] = VersionName::parse(request.name());
  return find_version(records.table(table), table, number);
}

pb::TableView view_takedowns(const Records& records, const HiddenLists& hidden,
                             const pb::OpenTable& request) {
  // Those that a version has left out already need not be sent. A view has no version.
  const auto job = records.jobs().find(request.version().job());
  const Ids takedowns = job == records.jobs().end() ? takedowns_in_force(records, request.name())
                                                    : takedowns_since(records, job->second);
  pb::TableView view;
  if (const auto named = find_view(records, request.name())) *view.mutable_tables() = named->tables();
  view.mutable_summary()->set_takedowns(hash_of_takedowns(records, request.name(), takedowns));
  if (view.summary().takedowns() != request.held_takedowns())
    *view.mutable_taken_down() =
        hidden.offer(request.name(), takedowns, Bounds::of_message(request.bounds()), {});
  return view;
}

Ids Outlines::cached_versions(const Records& records) {
  Ids jobs;
  std::erase_if(tables_, [&](const auto& cached) {
    jobs.push_back(cached.first);
    const auto table = records.tables().find(cached.second);
    return table == records.tables().end() ||
           std::ranges::count(table->second.versions(), cached.first, &pb::Table::Version::job) == 0;
  });
  return jobs;
}

pb::TableView Outlines::get(const pb::OpenTable& request, Stamp stamp, int64_t now_ms,
                            const std::function<pb::TableView(GroupSums&)>& make) {
  constexpr int64_t kKeptMs = 1'000;  // copies move without a write
  constexpr int64_t kUnusedMs = 60'000;
  if (std::exchange(stamp_, stamp) != stamp || now_ms - made_ms_ > kKeptMs) {
    by_name_.clear();
    std::erase_if(sums_, [&](const auto& sums) { return now_ms - sums.second.used_ms > kUnusedMs; });
    made_ms_ = now_ms;
  }
  auto found = by_name_.find(request.name());
  if (found == by_name_.end()) {
    GroupSums sums =
        sums_.contains(request.name()) ? std::move(sums_.extract(request.name()).mapped()) : GroupSums();
    found = by_name_.emplace(request.name(), make(sums)).first;
    sums.used_ms = now_ms;
    if (sums.groups.size() > 1) sums_.emplace(request.name(), std::move(sums));
    if (const pb::TableSummary& made = found->second.summary(); found->second.groups_size() > 0)
      tables_[made.job()] = made.name();
    for (int at = 0; at < found->second.versions_size(); ++at)
      if (const uint64_t job = found->second.versions(at).job(); job != 0)
        tables_[job] = found->second.tables(at);
    found->second.set_checksum(checksum(found->second.SerializeAsString()) | 1);
  }
  pb::TableView outline =
      found->second.checksum() == request.held_outline() ? pb::TableView() : found->second;
  outline.set_checksum(found->second.checksum());
  outline.set_epoch(stamp.epoch);
  outline.set_sequence(stamp.sequence);
  return outline;
}

}  // namespace prefixsort
