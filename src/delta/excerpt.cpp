#include "delta/excerpt.h"

#include "delta/entry_joiner.h"
#include "delta/segment_seeker.h"
#include "exchange/owner/range_summary.h"

namespace prefixsort {

bool Excerpt::read(const Segment& base, const SpillBuffer& added, const Removals* removals,
                   const std::string& from, uint64_t most_seeks, const std::function<void()>& check) {
  constexpr uint64_t kNeighbours = 2;
  constexpr uint64_t kSeeksPerCheck = 64;
  SegmentSeeker seeker(base);
  uint64_t ordinal = 0;
  uint64_t entry_ordinal = 0;
  EntryJoiner entries([&](const Entry& entry) {
    KeyRecord{entry.lcp, entry.count, entry.key.substr(entry.lcp)}.write(keys_);
    gaps_.add_number(ordinal - std::exchange(entry_ordinal, ordinal) - entry.count);
  });
  const auto take = [&](std::string_view key, SegmentSeeker::Ordinals repeats) {
    ordinal = std::max(ordinal + kNeighbours, repeats.begin) - kNeighbours;
    if (!first_ordinal_) first_ordinal_ = entry_ordinal = ordinal;
    for (uint64_t count = 0; ordinal < std::min(repeats.end + kNeighbours, base.keys()); ordinal += count) {
      const bool is_key = repeats.begin <= ordinal && ordinal < repeats.end;
      count = is_key ? repeats.end - ordinal : 1;
      entries.add(is_key ? key : seeker.key_at(ordinal), count);
    }
  };
  std::optional<RemovalFilter> filter;
  if (removals != nullptr) filter.emplace(*removals, from);
  const auto find_suspect = [&](const std::string& least) -> std::optional<std::string> {
    const auto start = filter ? filter->first_suspect(least) : std::nullopt;
    const uint64_t found = start ? seeker.ordinals_of(*start).begin : base.keys();
    return found < base.keys() ? std::optional<std::string>(seeker.key_at(found)) : std::nullopt;
  };

  // The base's edges are those of its input, before -u.
  const bool knows_edges = base.metadata().read().keys() == base.keys();
  if (!knows_edges) take({}, {0, 0});
  KeyRecordCursor additions(added);
  bool has_added = additions.next();
  std::optional<std::string> suspect = find_suspect(from);
  for (uint64_t seeks = 0; has_added || suspect; ++seeks) {
    if (seeks == most_seeks) return false;
    if (seeks % kSeeksPerCheck == 0) check();
    if (suspect && (!has_added || *suspect < additions.entry().key)) {
      take(*suspect, seeker.ordinals_of(*suspect));
      suspect = find_suspect(*suspect + '\0');
    } else {
      take(additions.entry().key, seeker.ordinals_of(additions.entry().key));
      has_added = additions.next();
    }
  }
  if (!knows_edges) take({}, {base.keys(), base.keys()});
  has_last_ = std::exchange(ordinal, base.keys()) == base.keys();
  first_ordinal_ = first_ordinal_.value_or(ordinal);
  entries.finish();
  keys_.seal();
  gaps_.seal();
  return true;
}

void Excerpt::extend_to_base(const Segment& base, pb::SegmentMetadata& metadata) const {
  const Bounds all;
  RangeSummary summary(all, false);
  for (KeyRecordCursor keys(keys_); keys.next();) summary.add<false>(keys.entry());
  pb::SegmentMetadata before;
  summary.finish(before);

  const pb::SegmentMetadata& whole = base.metadata();
  for (pb::Totals* totals : {metadata.mutable_read(), metadata.mutable_kept()}) {
    totals->set_keys(totals->keys() + whole.kept().keys() - before.kept().keys());
    totals->set_bytes(totals->bytes() + whole.kept().bytes() - before.kept().bytes());
  }
  if (first_ordinal_ != 0) *metadata.mutable_first() = whole.first();
  if (!has_last_) *metadata.mutable_last() = whole.last();
  metadata.set_distinct_keys(metadata.distinct_keys() + whole.distinct_keys() - before.distinct_keys());
  const uint64_t other_prefixes = kept_prefix_sum(whole).value_or(0) - before.prefix_sum();
  metadata.set_prefix_sum(metadata.prefix_sum() + other_prefixes);
  if (metadata.has_kept_prefix_sum())
    metadata.set_kept_prefix_sum(metadata.kept_prefix_sum() + other_prefixes);
}

bool Excerpt::Cursor::next() {
  delta_.keep(gap_);
  gap_ = gaps_.more() ? gaps_.fields().varint() : 0;
  return keys_.next();
}

std::optional<uint64_t> kept_prefix_sum(const pb::SegmentMetadata& segment) {
  if (segment.read().keys() == segment.kept().keys()) return segment.prefix_sum();
  return segment.has_kept_prefix_sum() ? std::optional(segment.kept_prefix_sum()) : std::nullopt;
}

}  // namespace prefixsort
