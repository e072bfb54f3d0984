#include "job/budget/tally.h"

#include <algorithm>
#include <optional>

namespace prefixsort {
namespace {

// Sums D over the ranges. For a < s <= b, lcp(a, b) = min(lcp(a, s), lcp(s, b)), so the LCP of two keys
// across any number of splitters follows from numbers alone.
class PrefixSum {
 public:
  void cross_splitters(uint64_t their_lcp) { reach_ = std::min(reach_, their_lcp); }

  void add(const pb::SegmentMetadata& metadata) {
    pb::EdgeKey first = metadata.first();
    sum_ += metadata.prefix_sum();
    if (last_) {
      const uint64_t lcp = std::min(reach_, first.splitter_lcp());
      lengthen(*last_, lcp);
      lengthen(first, lcp);
    }
    last_ = metadata.last();
    if (metadata.distinct_keys() == 1) last_->set_prefix(first.prefix());
    reach_ = last_->splitter_lcp();
  }
  uint64_t sum() const { return sum_; }

 private:
  // A key that repeats already counts whole, so only single keys ever grow here.
  void lengthen(pb::EdgeKey& key, uint64_t lcp) {
    const uint64_t prefix = std::max<uint64_t>(key.prefix(), distinguishing_prefix(key.length(), 1, lcp));
    sum_ += prefix - key.prefix();
    key.set_prefix(prefix);
  }

  uint64_t sum_ = 0;
  std::optional<pb::EdgeKey> last_;
  uint64_t reach_ = 0;  // the LCP of that key with the latest splitter
};

// A line keeps what D needs of a segment, so that a later job need not ask its holders.
void write_line(const pb::SegmentMetadata& metadata, pb::Manifest::Range& line) {
  *line.mutable_kept() = metadata.kept();
  line.set_distinct_keys(metadata.distinct_keys());
  if (metadata.read().keys() != metadata.kept().keys()) return;
  line.set_prefix_sum(metadata.prefix_sum());
  for (const pb::EdgeKey* key : {&metadata.first(), &metadata.last()}) {
    for (const uint64_t field : {key->length(), key->prefix(), key->splitter_lcp()}) line.add_edges(field);
  }
}

const pb::SegmentMetadata& read_line(const pb::Manifest::Range& line, pb::SegmentMetadata& metadata) {
  *metadata.mutable_read() = *metadata.mutable_kept() = line.kept();
  metadata.set_parts(line.parts());
  metadata.set_distinct_keys(line.distinct_keys());
  metadata.set_prefix_sum(line.prefix_sum());
  for (int at = 0; pb::EdgeKey * key : {metadata.mutable_first(), metadata.mutable_last()}) {
    key->set_length(line.edges().at(at++));
    key->set_prefix(line.edges().at(at++));
    key->set_splitter_lcp(line.edges().at(at++));
  }
  return metadata;
}

struct KeyCountsOfJob {
  uint64_t added = 0;
  uint64_t anew = 0;
  uint64_t base_left_out = 0;
  uint64_t input = 0;
  uint64_t read = 0;
  uint64_t kept = 0;
};

void report_changes(const TallyBase& base, KeyCountsOfJob keys, pb::Report& report) {
  // In a merge, the base's other keys all stay, unless -u has dropped their repeats.
  if (base.is_input && keys.kept < keys.read) {
    keys.added = std::min(keys.added + keys.anew, keys.input);
    report.set_changed_at_most(keys.anew > 0 && keys.added > 0);
  }
  const uint64_t most_stayed =
      base.totals.keys - (base.is_input ? std::min(keys.base_left_out, base.totals.keys) : 0);
  report.set_added_keys(std::max(keys.added, keys.kept - std::min(keys.kept, most_stayed)));
  report.set_removed_keys(base.totals.keys + report.added_keys() - keys.kept);
}

}  // namespace

Tally tally(const JobFiles& files, const Ids& winners, const KeyList& splitters, const TallyBase& base) {
  invariant(winners.size() == splitters.size() + 1, "the ranges tile the key space");
  Tally result;
  pb::Report& report = result.report;
  *report.mutable_input() = files.attempts.at(std::ranges::max(winners)).metadata.input();
  pb::SegmentMetadata staying;
  *staying.mutable_input() = report.input();
  staying.mutable_parent();
  Ids numbers;
  const Totals input = to_totals(report.input().totals());
  Totals read;
  Totals kept;
  Totals left_out;
  uint64_t base_left_out = 0;
  uint64_t added_keys = 0;
  uint64_t anew_keys = 0;
  PrefixSum prefixes;
  for (size_t range = 0; range < winners.size(); ++range) {
    const bool stays = base.manifest != nullptr && winners[range] == 0;
    const pb::SegmentMetadata& metadata =
        stays ? read_line(base.manifest->ranges(range), staying) : files.attempts.at(winners[range]).metadata;
    invariant(base.manifest != nullptr || metadata.range() == range, "each range has its own attempt");
    if (to_totals(metadata.input().totals()) != input) {
      fail(Fault::kBadInput, "the input changed between two readings of it; submit again once it is still");
    }
    read += to_totals(metadata.read());
    kept += to_totals(metadata.kept());
    left_out += to_totals(metadata.change().left_out());
    base_left_out += metadata.change().left_out().keys() - metadata.change().input_left_out();
    added_keys += metadata.change().added_keys();
    // Outside a merge, a range that was sorted anew does not know which of its keys the base had.
    if (!base.is_input && base.totals.keys > 0 && !metadata.has_parent() && metadata.kept().keys() > 0)
      report.set_changed_at_most(true);
    if (!metadata.has_parent())
      anew_keys += metadata.kept().keys() - metadata.change().added_keys() - metadata.change().base_keys();
    if (metadata.distinct_keys() > 0) {
      prefixes.add(metadata);
    } else if (range > 0 && range < splitters.size()) {
      prefixes.cross_splitters(splitters.lcp(range));
    }
    report.set_distinct_keys(report.distinct_keys() + metadata.distinct_keys());
    report.set_parts(report.parts() + metadata.parts());
    report.set_tie_rounds(std::max(report.tie_rounds(), metadata.tie_rounds()));
    if (stays) continue;
    numbers.push_back(range);
    pb::Manifest::Range& entry = *result.manifest.add_ranges();
    entry.set_attempt(winners[range]);
    if (const auto shared = base.shared_segments.find(range); shared != base.shared_segments.end()) {
      entry.set_job(shared->second.job());
      entry.set_attempt(shared->second.id());
    }
    write_line(metadata, entry);
    entry.set_parts(metadata.parts());
  }
  if (base.manifest != nullptr) *result.manifest.mutable_numbers() = to_id_set(numbers);
  Totals due = input;
  if (base.is_input) due += base.totals;
  Totals all = read;
  all += left_out;
  if (all != due) {
    fail(Fault::kCorrupt,
         "the parts' {} keys do not add up to the input's {}, so nothing was committed; submit again",
         all.keys, due.keys);
  }
  pb::InputSummary& summary = *report.mutable_input();
  *summary.mutable_totals() = to_message(read);
  summary.set_removed_lines(summary.removed_lines() + left_out.keys);
  summary.set_removed_bytes(summary.removed_bytes() + left_out.bytes);
  report_changes(base, {added_keys, anew_keys, base_left_out, input.keys, read.keys, kept.keys}, report);
  *report.mutable_kept() = to_message(kept);
  report.set_ranges(winners.size());
  report.set_prefix_sum(prefixes.sum());
  return result;
}

void check_append(const Manifest& current, const Totals& input, const Totals& result, bool unique) {
  Totals due = input;
  uint64_t distinct_keys = 0;
  for (int range = 0; range < current.ranges_size(); ++range) {
    due += to_totals(current.ranges(range).kept());
    distinct_keys += current.ranges(range).distinct_keys();
  }
  if (unique ? result.keys < distinct_keys : result != due)
    fail(Fault::kConflict, "the append would have lost keys of the table, so nothing was added; try again");
}

}  // namespace prefixsort
