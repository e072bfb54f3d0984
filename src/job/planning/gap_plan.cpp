#include "job/planning/gap_plan.h"

#include <map>

#include "exchange/planning/plan.h"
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

  // Returns false if the sources reach most ranges, which is the usual night.
  bool add_extents(const SourceSet& source_set) {
    std::map<uint32_t, uint32_t> lasts;  // by the first range
    for (const SourceSet::Extent& extent : source_set.extents) {
      uint32_t& last = lasts[range_of(extent.first)];
      last = std::max(last, last_range_with(extent.last));
    }
    for (uint32_t range = 0; const auto& [first, last] : lasts) {
      for (range = std::max(range, first); range <= last; ++range) {
        touched[range];
        if (2 * touched.size() > base_.items()) return false;
      }
    }
    return true;
  }

  // A list with CRs or byte order marks fails the job if the table has its keys without them, so the ranges
  // of those must look too. See delta/removals.h.
  void remove(std::string_view key) {
    if (key.starts_with(kByteOrderMark)) remove_cut_at_crs(key.substr(kByteOrderMark.size()));
    remove_cut_at_crs(key);
  }

  void remove_prefix(std::string_view prefix) {
    const uint32_t first = range_of(prefix);
    const uint32_t last = last_range_with(prefix);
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
  uint32_t last_range_with(std::string_view prefix) const {
    return static_cast<uint32_t>(base_.splitters.count_while(
        [&](std::string_view bound) { return bound.substr(0, prefix.size()) <= prefix; }));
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

std::optional<Changes> find_changes(const Night& night, const RemovedKeys* removed, bool unique) {
  const StoredVersion& base = night.base.version;
  Changes changes(base);
  if (removed == nullptr && !changes.add_extents(night.source_set)) return std::nullopt;
  for (KeyList::Cursor key(night.sample); key.next();) changes.add(key.entry());
  if (removed != nullptr) {
    for (KeyList::Cursor key(removed->keys); key.next();) changes.remove(key.entry().key);
    for (KeyList::Cursor prefix(removed->prefixes); prefix.next();) changes.remove_prefix(prefix.entry().key);
  }
  const auto cannot_stay = [&](const LineSums& sums) {
    return sums.lacking_prefixes > 0 || (unique && sums.distinct_keys != sums.kept.keys);
  };
  for (const uint64_t range : base.manifest.ranges_where(cannot_stay)) changes.touched[range];
  if (changes.touched.empty()) changes.touched[0];  // only an attempt vouches for the input
  return changes;
}

// How a plan that runs every range cuts those of the base.
struct Cuts {
  KeyList splitters;
  Ids updates;
};

class GapPlanner {
 public:
  GapPlanner(const Night& night, ClusterShape cluster)
      : night_(night),
        base_(night.base.version),
        cluster_(cluster),
        bytes_per_weight_(input_bytes_ / std::max(1.0, static_cast<double>(night.sample.total_count()))),
        all_{.added = input_bytes_,
             .size = input_bytes_ + static_cast<double>(base_.manifest.sums().front_coded_bytes)},
        rule_(night, grain_for(night, all_, cluster), all_) {}

  // One key gives nothing to split a range by, but a table with too few ranges is spread in any case.
  bool would_cut(const Changes& changes) const {
    CutRule rule = rule_;
    return std::ranges::any_of(changes.touched, [&](const auto& one) {
      const auto& [range, added] = one;
      return (added.keys > 1 || deals_pieces(night_, cluster_)) && rule.cuts(drift_of(range, added));
    });
  }

  // Call it once. With the prefixes of the ranges that stay.
  std::pair<GapPlan, uint64_t> make(Changes changes, const Cuts* cuts) {
    uint32_t passed = 0;
    const auto gap = std::bind_front(&GapPlanner::add_gap, this);
    for (const auto& [range, added] : changes.touched) {
      changes.for_each_gap({std::exchange(passed, range + 1), range}, gap);
      add_touched(range, drift_of(range, added).size, cuts);
    }
    changes.for_each_gap({passed, static_cast<uint32_t>(base_.items())}, gap);
    plan_.set_uses_base(true);
    plan_.set_splitters(splitters_.stored());
    plan_.set_front_coded_bytes(static_cast<uint64_t>(all_.size));
    *plan_.mutable_updates() = to_id_set(updates_);
    *plan_.mutable_gaps() = to_id_set(gaps_);
    if (!dropped_.empty()) *plan_.mutable_dropped() = to_id_set(dropped_);
    // A split gives the later ranges new numbers, so all lines are written.
    constexpr uint64_t kEmptyLineBytes = 8;
    const uint64_t bytes = splits_ ? (base_.items() * PlanBudget::kManifestLineBytes) +
                                         base_.splitters.bytes() + splitters_.bytes()
                                   : dropped_ranges_ * kEmptyLineBytes;
    return {{std::move(plan_), bytes * (cluster_.keepers + 2)}, staying_prefixes_};
  }

 private:
  Drift drift_of(uint32_t range, const Added& added) const {
    const auto before = static_cast<double>(base_.range(range).front_coded_bytes());
    const double input = bytes_per_weight_ * static_cast<double>(added.weight);
    return {before, input, input, before + input};
  }

  void add_range(const std::string& from, uint32_t weight) {
    if (!plan_.weights().empty()) splitters_.add(from, 0);
    plan_.add_weights(weight);
    plan_.add_base_credits(0);
  }

  void add_gap(RangeSpan span, bool is_dropped) {
    gaps_.push_back(plan_.weights_size());
    if (is_dropped) {
      dropped_.push_back(plan_.weights_size());
      dropped_ranges_ += span.end - span.begin;
    } else {
      staying_prefixes_ += base_.manifest.sums(span).prefix_sum;
    }
    add_range(base_.lower_bound(span.begin), 1);
  }

  void add_touched(uint32_t range, double bytes, const Cuts* cuts) {
    const Bounds bounds = Bounds::of_range(base_.splitters, range);
    const auto [first, last] =
        cuts != nullptr ? cuts->splitters.ranges_within(bounds.from, bounds.to) : std::pair(0U, 0U);
    splits_ |= first < last;
    for (uint32_t piece = first; piece <= last; ++piece) {
      const bool moves = cuts != nullptr && !std::ranges::binary_search(cuts->updates, piece);
      if (base_.range(range).parts() > 0 && !moves) updates_.push_back(plan_.weights_size());
      add_range(cuts != nullptr && piece > first ? cuts->splitters.key(piece - 1) : bounds.from,
                rule_.weight_of(bytes / (last + 1 - first)));
    }
  }

  const Night& night_;
  const StoredVersion& base_;
  ClusterShape cluster_;
  double input_bytes_ = static_cast<double>(night_.source_set.front_coded_bytes);
  double bytes_per_weight_;
  Drift all_;
  CutRule rule_;
  pb::Plan plan_;
  KeyList splitters_;
  Ids updates_;
  Ids gaps_;
  Ids dropped_;
  uint64_t dropped_ranges_ = 0;
  uint64_t staying_prefixes_ = 0;
  bool splits_ = false;
};

}  // namespace

std::optional<GapPlan> plan_gaps(const Night& night, const RemovedKeys* removed, const pb::JobRecord& job,
                                 ClusterShape cluster, const Sizing& sizing) {
  const StoredVersion& base = night.base.version;
  if (job.spec().layout().part_bytes() != base.record.spec().layout().part_bytes()) return std::nullopt;
  const std::optional<Changes> changes = find_changes(night, removed, job.spec().layout().unique());
  if (!changes || changes->touched.size() == base.items()) return std::nullopt;

  const auto plan_with = [&](const Cuts* cuts) -> std::optional<GapPlan> {
    auto [gaps, staying_prefixes] = GapPlanner(night, cluster).make(*changes, cuts);
    // Removals leave the base's own D in doubt, but not that of the ranges which they do not reach.
    SourceSet proven = night.source_set;
    if (removed != nullptr && removed->keys.size() + removed->prefixes.size() > 0)
      proven.prefix_credit +=
          staying_prefixes - std::min(staying_prefixes, kBaseDebtBytes + job.base_credit());
    if (plan_cost_bytes(proven, cluster, gaps.plan) + gaps.manifest_bytes >
        bytes_for_ranges(proven, cluster, sizing))
      return std::nullopt;
    price_changes(gaps.plan, {night.base, proven, night.sample, true}, cluster);
    return std::move(gaps);
  };
  if (!GapPlanner(night, cluster).would_cut(*changes)) return plan_with(nullptr);
  const std::optional<pb::Plan> whole = plan_update(night, cluster, sizing).plan;
  if (!whole) return plan_with(nullptr);
  const Cuts cuts{KeyList(whole->splitters()), to_ids(whole->updates())};
  return plan_with(&cuts);
}

}  // namespace prefixsort
