#include "job/budget/tally.h"

#include <algorithm>

namespace prefixsort {
namespace {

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
  Ids numbers;
  const Totals input = to_totals(report.input().totals());
  Totals read;
  Totals kept;
  Totals left_out;
  uint64_t base_left_out = 0;
  uint64_t added_keys = 0;
  uint64_t anew_keys = 0;
  PrefixSum prefixes;
  const auto pass_gap = [&](const StoredVersion& version, RangeSpan span, bool is_dropped) {
    const LineSums sums = version.manifest.sums(span);
    if (!is_dropped) {
      read += sums.kept;
      kept += sums.kept;
      prefixes += version.manifest.prefixes(span, version.splitters);
      report.set_distinct_keys(report.distinct_keys() + sums.distinct_keys);
      report.set_parts(report.parts() + sums.parts);
      return;
    }
    left_out += sums.kept;
    base_left_out += sums.kept.keys;
    for (uint32_t range = span.begin; range < span.end; ++range) {
      prefixes += prefixes_of_empty_range(version.splitters, range);
      if (version.range(range).parts() == 0) continue;
      numbers.push_back(range);
      result.manifest.add_ranges();
    }
  };
  for (size_t range = 0; range < winners.size(); ++range) {
    if (base.version != nullptr && winners[range] == 0) {
      pass_gap(*base.version, base.spans.at(range), std::ranges::binary_search(base.dropped, range));
      continue;
    }
    const pb::SegmentMetadata& metadata = files.attempts.at(winners[range]).metadata;
    invariant(metadata.range() == range, "each range has its own attempt");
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
    prefixes +=
        metadata.distinct_keys() > 0 ? PrefixSum(metadata) : prefixes_of_empty_range(splitters, range);
    report.set_distinct_keys(report.distinct_keys() + metadata.distinct_keys());
    report.set_parts(report.parts() + metadata.parts());
    report.set_tie_rounds(std::max(report.tie_rounds(), metadata.tie_rounds()));
    if (base.version != nullptr) numbers.push_back(base.spans.at(range).begin);
    pb::Manifest::Range& entry = *result.manifest.add_ranges();
    entry.set_attempt(winners[range]);
    if (const auto shared = base.shared_segments.find(range); shared != base.shared_segments.end()) {
      entry.set_job(shared->second.job());
      entry.set_attempt(shared->second.id());
    }
    write_line(metadata, entry);
    entry.set_parts(metadata.parts());
  }
  if (base.version != nullptr) *result.manifest.mutable_numbers() = to_id_set(numbers);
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
  report.set_ranges(base.version != nullptr ? base.version->items() : winners.size());
  report.set_prefix_sum(prefixes.sum());
  return result;
}

void check_append(const Manifest& current, const Totals& input, const Totals& result, bool unique) {
  Totals due = input;
  due += current.sums().kept;
  if (unique ? result.keys < current.sums().distinct_keys : result != due)
    fail(Fault::kConflict, "the append would have lost keys of the table, so nothing was added; try again");
}

}  // namespace prefixsort
