#include "job/planning/update_plan.h"

#include <cmath>
#include <numeric>

#include "exchange/planning/plan.h"
#include "exchange/slice_budget.h"
#include "protocol/segment_names.h"
#include "strings/lcp.h"

namespace prefixsort {
namespace {

// A second copy before commit costs what the first does, so beyond this a first night commits sooner.
constexpr double kMostNewShare = 0.45;
// For a base whose plan does not say.
constexpr double kFrontCodedShare = 0.6;
// A first night's ranges are up to 1.25 times the mean, and samples err by about a third.
constexpr double kMostOverMean = 2.5;
// The pieces of a range are rewritten. So if all ranges are too large, a night splits only so many times what
// it adds, which is half of what holders rewrite in any case.
constexpr double kSplitPerAddedByte = 4;
// Pieces usually stay with the range's holders, and a table that takes appends all day is never rebalanced.
// So while it has too few ranges for all nodes, the pieces of a small range get new owners.
constexpr uint64_t kEnoughRangesPerNode = 2;
constexpr double kMostDealtBytes = 16 << 20;

// It takes a pass over the sample.
double bytes_per_sample_of(const Night& night) {
  return static_cast<double>(night.source_set.front_coded_bytes) /
         std::max(1.0, static_cast<double>(night.sample.total_count()));
}

// With the range of the base that it falls in.
void for_each_sample(const Night& night, const auto& visit) {
  KeyList::Cursor bound(night.base.version.splitters);
  size_t range = 0;
  bool bounded = bound.next();
  for (KeyList::Cursor key(night.sample); key.next();) {
    for (; bounded && bound.entry().key <= key.entry().key; bounded = bound.next()) ++range;
    visit(range, key.entry());
  }
}

std::vector<Drift> measure_drift(const Night& night) {
  const StoredVersion& base = night.base.version;
  const auto& weights = night.base.plan().weights();
  const auto input_bytes = static_cast<double>(night.source_set.front_coded_bytes);
  const auto base_keys = static_cast<double>(base.totals().keys);
  const auto input_keys = static_cast<double>(night.source_set.input.totals().keys());
  auto base_bytes = static_cast<double>(night.base.plan().front_coded_bytes());
  if (base_bytes == 0) base_bytes = kFrontCodedShare * static_cast<double>(base.totals().bytes);
  if (!night.extends_base) base_bytes = input_bytes * base_keys / std::max(input_keys, 1.0);
  const double bytes_per_weight = base_bytes / std::reduce(weights.begin(), weights.end(), 0.0);
  const double bytes_per_sample = bytes_per_sample_of(night);

  std::vector<Drift> ranges(base.splitters.size() + 1);
  for_each_sample(night, [&](size_t range, const Entry& key) {
    ranges[range].input += bytes_per_sample * static_cast<double>(key.count);
  });
  for (size_t range = 0; range < ranges.size(); ++range) {
    Drift& drift = ranges[range];
    drift.before = base.range(range).parts() == 0 ? 0 : bytes_per_weight * weights[static_cast<int>(range)];
    drift.added = night.extends_base ? drift.input : std::max(0.0, drift.input - drift.before);
    drift.size = night.extends_base ? drift.before + drift.input : drift.input;
  }
  return ranges;
}

// A plan, and what the base does to its price.
struct Cut {
  pb::Plan plan;
  uint64_t base_slices = 0;
  uint64_t saved_bytes = 0;
};

// The sources have only keys to add, and so the job cannot start from scratch.
bool only_adds(const Night& night) { return night.extends_base && !night.source_set.is_sifted(); }

// Every node holds a plan's splitters, and the leader has several copies.
uint64_t room_for_splitters(const KeyList& splitters, ClusterShape cluster) {
  const uint64_t most_bytes = std::min<uint64_t>(cluster.memory_bytes / 64, 16 << 20);
  return most_bytes - std::min(most_bytes, splitters.bytes());
}

class RangeCutter {
 public:
  RangeCutter(const Night& night, Grain grain, const Drift& all, ClusterShape cluster)
      : night_(night),
        deals_pieces_(deals_pieces(night, cluster)),
        mean_bytes_(grain.wanted_bytes),
        rule_(night, grain, all),
        splitter_room_bytes_(room_for_splitters(night.base.version.splitters, cluster)),
        sample_(night.sample),
        has_sample_(sample_.next()) {}

  // For each range in turn.
  void add(size_t range, const Drift& drift) {
    const bool empty = night_.base.version.range(range).parts() == 0;
    const bool flooded = rule_.is_flooded(drift);
    const bool cut = rule_.cuts(drift);
    const bool moves = flooded || (cut && deals_pieces_ && drift.size < kMostDealtBytes);
    // An empty range joins the one before it. One at the start joins the one after it.
    if (range > 0 && (cut || (!empty && has_keys_))) start_range(bound_.entry().key);
    const bool is_last = !bound_.next();
    has_keys_ |= !empty || cut;
    updates_ |= !empty && !moves;
    has_base_ |= !empty;
    // Nothing says in which of its pieces the prefixes are.
    if (!cut && range < night_.base_credits.size()) credit_ += night_.base_credits[range];

    const double pieces = cut ? std::max(2.0, std::ceil(drift.size / mean_bytes_)) : 1;
    const double step = drift.input / pieces;
    double passed = 0;
    double left = drift.size;
    for (; has_sample_ && (is_last || sample_.entry().key < bound_.entry().key);
         has_sample_ = sample_.next()) {
      const Entry& key = sample_.entry();
      // The shortest key that lies between two neighbouring samples.
      const std::string_view splitter = key.key.substr(0, key.lcp + 1);
      if (cut && passed >= step && take_room_for(splitter)) {
        const double size = drift.size * std::exchange(passed, 0) / drift.input;
        size_ += size;
        left -= size;
        start_range(splitter);
        has_keys_ = true;
        updates_ = !empty && !moves;
        has_base_ = !empty;
      }
      passed += bytes_per_sample_ * static_cast<double>(key.count);
    }
    size_ += std::max(0.0, left);
  }

  Cut finish() {
    end_range();
    plan_.set_uses_base(true);
    plan_.set_splitters(splitters_.stored());
    *plan_.mutable_updates() = to_id_set(updated_);
    return {std::move(plan_), base_slices_, saved_bytes_};
  }

 private:
  // A short one takes less than its range does in any case.
  bool take_room_for(std::string_view splitter) {
    constexpr size_t kShortBytes = 128;
    if (splitter.size() <= kShortBytes) return true;
    const std::string before = splitters_.size() == 0 ? "" : splitters_.key(splitters_.size() - 1);
    const size_t bytes = splitter.size() - common_prefix(before, splitter);
    if (bytes > std::max(kShortBytes, splitter_room_bytes_)) return false;
    splitter_room_bytes_ -= std::min(bytes, splitter_room_bytes_);
    return true;
  }

  void start_range(std::string_view from) {
    end_range();
    splitters_.add(from, 0);
  }

  void end_range() {
    if (only_adds(night_)) {
      plan_.add_base_credits(credit_);
      base_slices_ += has_base_ ? 1 : 0;
      saved_bytes_ += updates_ ? unmoved_base_bytes(credit_) : 0;
    }
    if (std::exchange(updates_, false)) updated_.push_back(plan_.weights_size());
    plan_.set_front_coded_bytes(plan_.front_coded_bytes() + static_cast<uint64_t>(size_));
    plan_.add_weights(rule_.weight_of(std::exchange(size_, 0)));
    has_keys_ = has_base_ = false;
    credit_ = 0;
  }

  const Night& night_;
  bool deals_pieces_;
  double mean_bytes_;  // that is wanted
  CutRule rule_;
  uint64_t splitter_room_bytes_;
  double bytes_per_sample_ = bytes_per_sample_of(night_);
  KeyList::Cursor bound_{night_.base.version.splitters};
  KeyList::Cursor sample_;
  bool has_sample_;
  pb::Plan plan_;
  KeyList splitters_;
  Ids updated_;
  uint64_t base_slices_ = 0;
  uint64_t saved_bytes_ = 0;
  // Of the open range.
  double size_ = 0;
  bool has_keys_ = false;
  bool has_base_ = false;
  bool updates_ = false;
  uint64_t credit_ = 0;
};

// Every `stride` ranges of the base become one.
Cut join_ranges(const Night& night, const std::vector<Drift>& drifts, size_t stride, uint64_t nodes) {
  const StoredVersion& base = night.base.version;
  Cut cut;
  KeyList splitters;
  for (size_t first = 0; first < drifts.size(); first += stride) {
    if (first > 0) splitters.add(Bounds::of_range(base.splitters, first).from, 0);
    uint64_t segments = 0;
    double size = 0;
    for (size_t range = first; range < std::min(first + stride, drifts.size()); ++range) {
      segments += base.range(range).parts() > 0 ? 1 : 0;
      size += drifts[range].size;
    }
    cut.base_slices += std::min(segments, nodes);
    cut.plan.add_weights(static_cast<uint32_t>(std::min(size / 1024, 1e9)) + 1);
    cut.plan.set_front_coded_bytes(cut.plan.front_coded_bytes() + static_cast<uint64_t>(size));
  }
  cut.plan.set_splitters(splitters.stored());
  cut.plan.set_uses_base(true);
  cut.plan.set_joins_base(true);
  return cut;
}

// The base takes part as on a first night, where a single range always fits.
pb::Plan plan_joined(const Night& night, const std::vector<Drift>& drifts, ClusterShape cluster,
                     const Sizing& sizing) {
  SourceSet with_base = night.source_set;
  with_base.base_keys = night.base.version.totals().keys;
  const uint64_t most_bytes = bytes_for_ranges(with_base, cluster, sizing);
  for (size_t stride = 2;; stride *= 2) {
    Cut cut = join_ranges(night, drifts, stride, cluster.nodes);
    cut.plan.set_prefix_credit(with_base.prefix_credit);
    if (stride >= drifts.size() || plan_cost_bytes(with_base, cluster, cut.plan, cut.base_slices) +
                                           joined_names_bytes(night.base, cut.plan, cluster.nodes) <=
                                       most_bytes)
      return std::move(cut.plan);
  }
}

uint64_t usual_ranges(const Night& night, uint64_t total_bytes, ClusterShape cluster) {
  return std::min(wanted_ranges(total_bytes, cluster.nodes, cluster), night.most_ranges);
}

// A tiny merge, such as an append, pays for each range that it touches. So it leaves them as large as a
// repair or a rewrite can bear.
uint64_t wanted_tonight(const Night& night, uint64_t total_bytes, ClusterShape cluster) {
  constexpr uint64_t kLargeRangeBytes = 512 << 20;
  const uint64_t input_bytes = night.source_set.front_coded_bytes;
  const bool is_tiny = only_adds(night) && input_bytes < std::min(total_bytes / 64, cluster.nodes << 18);
  return std::min(usual_ranges(night, total_bytes, cluster),
                  is_tiny ? std::max(4 * cluster.nodes, total_bytes / kLargeRangeBytes) : UINT64_MAX);
}

double ratio(uint64_t one, uint64_t other) {
  return static_cast<double>(one) / static_cast<double>(std::max<uint64_t>(1, other));
}

// Whether the input may have many keys for each of the base's, so that their numbers say nothing.
bool has_repeats(const Night& night) {
  return night.base.version.record.spec().layout().unique() && !night.extends_base;
}

// A few draws can miss a small share, but it is at least what the table has grown by.
double share_of_new_keys(const Night& night) {
  const double growth = 1 - ratio(night.base.version.totals().keys, night.source_set.input.totals().keys());
  return std::max(night.new_share.value_or(1), has_repeats(night) ? 0 : growth);
}

// New keys go whole, as sorting bytes, and each range is paid for by the prefixes of those before it. So the
// bound must have a third to spare, or the ranges would go one at a time.
bool outweighs_bound(const Night& night, double new_share, ClusterShape cluster) {
  const double scale = ratio(night.source_set.input.totals().bytes(), night.base.version.totals().bytes);
  const double copy_bytes = static_cast<double>(night.base.copy_bytes) * (has_repeats(night) ? 1 : scale);
  const uint64_t bound_bytes = (std::max(night.source_set.prefix_credit, night.base.prefix_sum) / 3 * 4) +
                               (cluster.nodes * PlanBudget::kAllowanceBytes);
  return new_share * copy_bytes > static_cast<double>(bound_bytes);
}

}  // namespace

// Each goes to the owner, and on to the holder. Each holder's list for each range has its own stems.
uint64_t joined_names_bytes(const Base& base, const pb::Plan& plan, uint64_t nodes) {
  std::vector<pb::FileName> names;
  for (size_t range = 0; range < base.version.items(); ++range) {
    if (base.version.range(range).parts() > 0) names.push_back(base.version.file(range));
  }
  pb::SegmentNames packed = pack_names(names);
  const uint64_t stems = std::min<uint64_t>(names.size(), nodes * plan.weights_size() * packed.stems_size());
  packed.clear_stems();
  return 2 * (packed.ByteSizeLong() + (kFileNameBytes * stems));
}

Grain grain_for(const Night& night, const Drift& all, ClusterShape cluster) {
  const double total_bytes = 1 + all.size;
  return {
      total_bytes / static_cast<double>(wanted_tonight(night, static_cast<uint64_t>(total_bytes), cluster)),
      total_bytes / static_cast<double>(usual_ranges(night, static_cast<uint64_t>(total_bytes), cluster))};
}

bool deals_pieces(const Night& night, ClusterShape cluster) {
  return only_adds(night) && night.base.version.items() < kEnoughRangesPerNode * cluster.nodes;
}

CutRule::CutRule(const Night& night, Grain grain, const Drift& all)
    : grain_(grain),
      outsize_bytes_(kMostOverMean * all.size / static_cast<double>(night.base.version.splitters.size() + 1)),
      splittable_bytes_(kSplitPerAddedByte * all.added) {}

bool CutRule::cuts(const Drift& range) {
  // Each split lowers the mean, so without a floor a table that grows in one place would crumble.
  const bool is_outsize = range.input > 0 && range.size > std::max(outsize_bytes_, grain_.usual_bytes / 2);
  const bool cut = is_flooded(range) || is_outsize ||
                   (splittable_bytes_ > 0 && range.size > kMostOverMean * grain_.wanted_bytes);
  if (cut) splittable_bytes_ -= range.size;
  return cut;
}

uint32_t CutRule::weight_of(double bytes) const {
  constexpr double kMeanWeight = 100;
  return static_cast<uint32_t>(std::min(kMeanWeight * bytes / grain_.wanted_bytes, 1e9)) + 1;
}

void price_changes(pb::Plan& plan, const Night& night, ClusterShape cluster) {
  const double new_share = share_of_new_keys(night);
  const uint64_t input_bytes = night.source_set.front_coded_bytes;
  plan.set_changed_bytes(static_cast<uint64_t>(new_share * static_cast<double>(input_bytes)) +
                         night.source_set.dropped_list_bytes);
  // Changes that fit may be paid for by the credit, beyond the surplus. A plan that the base's holders had to
  // prove needs that surplus.
  const uint64_t credit = night.source_set.prefix_credit;
  plan.set_changes_fit(only_adds(night) && night.base_credits.empty() &&
                       input_bytes < credit / 2 + std::min(credit, night.base.prefix_sum));
  plan.set_by_heads(only_adds(night) && !plan.changes_fit() && outweighs_bound(night, new_share, cluster));
  plan.set_prefix_credit(credit);
}

Update plan_update(const Night& night, ClusterShape cluster, const Sizing& sizing) {
  constexpr const char* kTooSmall = "the job is too small to update it within the byte bound";
  const double new_share = share_of_new_keys(night);
  if (!night.extends_base) {
    if (!night.new_share) return {.why_not = kTooSmall};
    if (new_share > kMostNewShare) return {.why_not = "most keys are new"};
    if (outweighs_bound(night, new_share, cluster))
      return {.why_not = "the new keys outweigh the byte bound"};
  }
  const std::vector<Drift> drifts = measure_drift(night);
  Drift all;
  for (const Drift& drift : drifts) all = {.added = all.added + drift.added, .size = all.size + drift.size};
  const double total_bytes = 1 + all.size;
  const uint64_t wanted = wanted_tonight(night, static_cast<uint64_t>(total_bytes), cluster);
  const uint64_t most_bytes = bytes_for_ranges(night.source_set, cluster, sizing);
  // Pieces are of the usual size, so a table that grows in one place gets only so many more for each
  // doubling.
  const uint64_t most_ranges = std::max({drifts.size(), 2 * wanted, night.most_ranges});

  // Coarser and coarser, until nothing is split.
  pb::Plan plan;
  uint64_t cost_bytes = 0;
  bool affordable = false;
  for (Grain grain = grain_for(night, all, cluster);
       !affordable && (plan.weights().empty() || grain.usual_bytes < 4 * total_bytes);
       grain = {2 * grain.wanted_bytes, 2 * grain.usual_bytes}) {
    RangeCutter cutter(night, grain, all, cluster);
    for (size_t range = 0; range < drifts.size(); ++range) cutter.add(range, drifts[range]);
    Cut cut = cutter.finish();
    plan = std::move(cut.plan);
    cost_bytes = plan_cost_bytes(night.source_set, cluster, plan, cut.base_slices);
    affordable = cost_bytes <= most_bytes + cut.saved_bytes &&
                 static_cast<uint64_t>(plan.weights_size()) <= most_ranges;
    if (static_cast<size_t>(plan.weights_size()) <= drifts.size()) break;
  }
  if (!affordable && !night.extends_base) return {.why_not = kTooSmall};
  const uint64_t input_bytes = night.source_set.front_coded_bytes;
  if (!affordable && only_adds(night)) {
    if (night.may_join) return {plan_joined(night, drifts, cluster, sizing)};
    return {.wanted_bytes = 2 * (cost_bytes + input_bytes)};
  }
  price_changes(plan, night, cluster);
  return {plan};
}

}  // namespace prefixsort
