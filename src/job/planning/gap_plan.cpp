#include "job/planning/gap_plan.h"

#include <map>

#include "input/decoding/foreign_formats.h"

namespace prefixsort {
namespace {

struct Added {
  uint64_t keys = 0;
  uint64_t weight = 0;
};

// Which of the base's ranges a job changes.
class Changes {
 public:
  explicit Changes(const StoredVersion& base) : base_(base) {}

  void add(const Entry& key) {
    Added& added = touched[range_of(key.key)];
    ++added.keys;
    added.weight += key.count;
  }

  // A list with CRs or byte order marks fails the job if the table has its keys without them, so the ranges
  // of those must look too. See delta/removals.h.
  void remove(std::string_view key) {
    if (key.starts_with(kByteOrderMark)) remove_cut_at_crs(key.substr(kByteOrderMark.size()));
    remove_cut_at_crs(key);
  }

  void remove_prefix(std::string_view prefix) {
    const uint32_t first = range_of(prefix);
    const auto last = static_cast<uint32_t>(base_.splitters.count_while(
        [&](std::string_view bound) { return bound.substr(0, prefix.size()) <= prefix; }));
    touch_if_filled(first);
    touch_if_filled(last);
    // They come in order, and one lies within the one before it or after that.
    if (first + 1 < last && (covered_.empty() || covered_.back().end <= first))
      covered_.push_back({first + 1, last});
  }

  // Calls `visit(span, is_dropped)` for the gaps between two touched ranges. Calls must ascend.
  void for_each_gap(RangeSpan rest, const auto& visit) {
    while (rest.begin < rest.end) {
      while (next_covered_ < covered_.size() && covered_[next_covered_].end <= rest.begin) ++next_covered_;
      const RangeSpan covered =
          next_covered_ < covered_.size() ? covered_[next_covered_] : RangeSpan{rest.end, rest.end};
      const bool is_dropped = covered.begin <= rest.begin;
      const uint32_t end = std::min(rest.end, is_dropped ? covered.end : covered.begin);
      visit(RangeSpan{std::exchange(rest.begin, end), end}, is_dropped);
    }
  }

  std::map<uint32_t, Added> touched;

 private:
  uint32_t range_of(std::string_view key) const {
    return static_cast<uint32_t>(
        base_.splitters.count_while([&](std::string_view bound) { return bound <= key; }));
  }
  void touch_if_filled(uint32_t range) {
    if (base_.range(range).parts() > 0) touched[range];
  }
  void remove_cut_at_crs(std::string_view key) {
    touch_if_filled(range_of(key));
    for (size_t at = key.find('\r'); at != std::string_view::npos; at = key.find('\r', at + 1))
      touch_if_filled(range_of(key.substr(0, at)));
  }

  const StoredVersion& base_;
  std::vector<RangeSpan> covered_;  // wholly, by a prefix
  size_t next_covered_ = 0;
};

Changes find_changes(const Night& night, const RemovedKeys& removed, bool unique) {
  const StoredVersion& base = night.base.version;
  Changes changes(base);
  for (KeyList::Cursor key(night.sample); key.next();) changes.add(key.entry());
  for (KeyList::Cursor key(removed.keys); key.next();) changes.remove(key.entry().key);
  for (KeyList::Cursor prefix(removed.prefixes); prefix.next();) changes.remove_prefix(prefix.entry().key);
  const auto cannot_stay = [&](const LineSums& sums) {
    return sums.lacking_prefixes > 0 || (unique && sums.distinct_keys != sums.kept.keys);
  };
  for (const uint64_t range : base.manifest.ranges_where(cannot_stay)) changes.touched[range];
  if (changes.touched.empty()) changes.touched[0];  // only an attempt vouches for the input
  return changes;
}

}  // namespace

std::optional<GapPlan> plan_gaps(const Night& night, const RemovedKeys& removed, const pb::JobRecord& job,
                                 ClusterShape cluster, const Sizing& sizing) {
  constexpr uint64_t kEmptyLineBytes = 8;
  const StoredVersion& base = night.base.version;
  if (job.spec().layout().part_bytes() != base.record.spec().layout().part_bytes()) return std::nullopt;
  Changes changes = find_changes(night, removed, job.spec().layout().unique());
  if (changes.touched.size() == base.items()) return std::nullopt;

  const auto input_bytes = static_cast<double>(night.source_set.front_coded_bytes);
  const double bytes_per_weight =
      input_bytes / std::max(1.0, static_cast<double>(night.sample.total_count()));
  const Drift all{.added = input_bytes,
                  .size = input_bytes + static_cast<double>(base.manifest.sums().front_coded_bytes)};
  CutRule rule(night, grain_for(night, all, cluster), all);
  GapPlan result;
  pb::Plan& plan = result.plan;
  KeyList splitters;
  Ids updates;
  Ids gaps;
  Ids dropped;
  uint64_t staying_prefixes = 0;
  const auto add_range = [&](uint32_t first, uint32_t weight) {
    if (first > 0) splitters.add(base.splitters.key(first - 1), 0);
    plan.add_weights(weight);
    plan.add_base_credits(0);
  };
  const auto add_gap = [&](RangeSpan span, bool is_dropped) {
    gaps.push_back(plan.weights_size());
    if (is_dropped) {
      dropped.push_back(plan.weights_size());
      result.dropped_bytes += (span.end - span.begin) * kEmptyLineBytes * (cluster.keepers + 2);
    } else {
      staying_prefixes += base.manifest.sums(span).prefix_sum;
    }
    add_range(span.begin, 1);
  };
  uint32_t passed = 0;
  for (const auto& [range, added] : changes.touched) {
    changes.for_each_gap({std::exchange(passed, range + 1), range}, add_gap);
    const auto before = static_cast<double>(base.range(range).front_coded_bytes());
    const double input = bytes_per_weight * static_cast<double>(added.weight);
    const Drift drift{before, input, input, before + input};
    result.has_large_range |= added.keys > 1 && rule.cuts(drift);
    if (base.range(range).parts() > 0) updates.push_back(plan.weights_size());
    add_range(range, rule.weight_of(drift.size));
  }
  changes.for_each_gap({passed, static_cast<uint32_t>(base.items())}, add_gap);
  plan.set_uses_base(true);
  plan.set_splitters(splitters.stored());
  plan.set_front_coded_bytes(static_cast<uint64_t>(all.size));
  *plan.mutable_updates() = to_id_set(updates);
  *plan.mutable_gaps() = to_id_set(gaps);
  if (!dropped.empty()) *plan.mutable_dropped() = to_id_set(dropped);

  // Removals leave the base's own D in doubt, but not that of the ranges which they do not reach.
  SourceSet proven = night.source_set;
  if (removed.keys.size() + removed.prefixes.size() > 0)
    proven.prefix_credit += staying_prefixes - std::min(staying_prefixes, kBaseDebtBytes + job.base_credit());
  if (plan_cost_bytes(proven, cluster, plan) + result.dropped_bytes >
      bytes_for_ranges(proven, cluster, sizing))
    return std::nullopt;
  price_changes(plan, {night.base, proven, night.sample, true}, cluster);
  return result;
}

}  // namespace prefixsort
