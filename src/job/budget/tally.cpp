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

// Takes the plan's ranges in order.
class Adder {
 public:
  Adder(const TallyBase& base, const pb::InputSummary& input) : base_(base) {
    *report_.mutable_input() = input;
  }

  void add_gap(const StoredVersion& version, RangeSpan span) {
    report_.set_ranges(report_.ranges() + span.end - span.begin);
    const LineSums sums = version.manifest.sums(span);
    read_ += sums.kept;
    kept_ += sums.kept;
    prefixes_ += version.manifest.prefixes(span, version.splitters);
    report_.set_distinct_keys(report_.distinct_keys() + sums.distinct_keys);
    report_.set_parts(report_.parts() + sums.parts);
  }

  void add_dropped_gap(const StoredVersion& version, RangeSpan span) {
    report_.set_ranges(report_.ranges() + span.end - span.begin);
    const Totals dropped = version.manifest.sums(span).kept;
    left_out_ += dropped;
    keys_.base_left_out += dropped.keys;
    for (uint32_t range = span.begin; range < span.end; ++range) {
      prefixes_ += prefixes_of_empty_range(version.splitters, range);
      if (version.range(range).parts() == 0) continue;
      numbers_.push_back(range);
      lines_.add_ranges();
    }
  }

  void add_winner(uint64_t attempt, const pb::SegmentMetadata& metadata, const KeyList& splitters) {
    const uint32_t range = metadata.range();
    if (to_totals(metadata.input().totals()) != to_totals(report_.input().totals())) {
      fail(Fault::kBadInput, "the input changed between two readings of it; submit again once it is still");
    }
    report_.set_ranges(report_.ranges() + 1);
    read_ += to_totals(metadata.read());
    kept_ += to_totals(metadata.kept());
    left_out_ += to_totals(metadata.change().left_out());
    keys_.base_left_out += metadata.change().left_out().keys() - metadata.change().input_left_out();
    keys_.added += metadata.change().added_keys();
    // Outside a merge, a range that was sorted anew does not know which of its keys the base had.
    if (!base_.is_input && base_.totals.keys > 0 && !metadata.has_parent() && metadata.kept().keys() > 0)
      report_.set_changed_at_most(true);
    if (!metadata.has_parent())
      keys_.anew += metadata.kept().keys() - metadata.change().added_keys() - metadata.change().base_keys();
    prefixes_ +=
        metadata.distinct_keys() > 0 ? PrefixSum(metadata) : prefixes_of_empty_range(splitters, range);
    report_.set_distinct_keys(report_.distinct_keys() + metadata.distinct_keys());
    report_.set_parts(report_.parts() + metadata.parts());
    report_.set_tie_rounds(std::max(report_.tie_rounds(), metadata.tie_rounds()));
    if (base_.version != nullptr) numbers_.push_back(base_.spans.at(range).begin);
    pb::Manifest::Range& entry = *lines_.add_ranges();
    entry.set_attempt(attempt);
    if (const auto shared = base_.shared_segments.find(range); shared != base_.shared_segments.end()) {
      entry.set_job(shared->second.job());
      entry.set_attempt(shared->second.id());
    }
    write_line(metadata, entry);
    entry.set_parts(metadata.parts());
  }

  Tally finish() {
    const Totals input = to_totals(report_.input().totals());
    Totals due = input;
    if (base_.is_input) due += base_.totals;
    Totals all = read_;
    all += left_out_;
    if (all != due) {
      fail(Fault::kCorrupt,
           "the parts' {} keys do not add up to the input's {}, so nothing was committed; submit again",
           all.keys, due.keys);
    }
    pb::InputSummary& summary = *report_.mutable_input();
    *summary.mutable_totals() = to_message(read_);
    summary.set_removed_lines(summary.removed_lines() + left_out_.keys);
    summary.set_removed_bytes(summary.removed_bytes() + left_out_.bytes);
    report_changes(base_, {keys_.added, keys_.anew, keys_.base_left_out, input.keys, read_.keys, kept_.keys},
                   report_);
    *report_.mutable_kept() = to_message(kept_);
    report_.set_prefix_sum(prefixes_.sum());
    return {std::move(lines_), std::move(numbers_), std::move(report_)};
  }

 private:
  const TallyBase& base_;
  pb::Manifest lines_;
  Ids numbers_;  // of those, if the plan has gaps
  pb::Report report_;
  Totals read_;
  Totals kept_;
  Totals left_out_;
  KeyCountsOfJob keys_;
  PrefixSum prefixes_;
};

}  // namespace

Tally tally(const JobFiles& files, const Ids& winners, const KeyList& splitters, const TallyBase& base) {
  invariant(winners.size() == splitters.size() + 1, "the ranges tile the key space");
  Adder adder(base, files.attempts.at(std::ranges::max(winners)).metadata().input());
  for (size_t range = 0; range < winners.size(); ++range) {
    if (base.version == nullptr || winners[range] != 0) {
      const pb::SegmentMetadata& metadata = files.attempts.at(winners[range]).metadata();
      invariant(metadata.range() == range, "each range has its own attempt");
      adder.add_winner(winners[range], metadata, splitters);
    } else if (std::ranges::binary_search(base.dropped, range)) {
      adder.add_dropped_gap(*base.version, base.spans.at(range));
    } else {
      adder.add_gap(*base.version, base.spans.at(range));
    }
  }
  return adder.finish();
}

void check_append(const Manifest& current, const Totals& input, const Totals& result, bool unique) {
  Totals due = input;
  due += current.sums().kept;
  if (unique ? result.keys < current.sums().distinct_keys : result != due)
    fail(Fault::kConflict, "the append would have lost keys of the table, so nothing was added; try again");
}

}  // namespace prefixsort
