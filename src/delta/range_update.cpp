#include "delta/range_update.h"

#include <numeric>
#include <random>

#include "delta/base_matcher.h"
#include "delta/blocks_ahead.h"
#include "delta/part_seeker.h"
#include "delta/prefix_tracker.h"
#include "exchange/key_record.h"
#include "exchange/owner/range_summary.h"
#include "exchange/owner/spill_merge.h"

namespace prefixsort {
namespace {

// Reads what `BaseMatcher::write_changes` has written, if anything.
class ChangedCounts {
 public:
  explicit ChangedCounts(const std::optional<SpillBuffer>& changes) {
    if (changes) changes_.emplace(*changes);
    find_next();
  }

  // Takes the base's count of each of its keys in turn, and returns tonight's.
  [[gnu::always_inline]] uint64_t of_next(uint64_t count) {
    if (index_++ != changed_index_) [[likely]]
      return count;
    count = changes_->fields().varint();
    find_next();
    return count;
  }

 private:
  void find_next() {
    changed_index_ = changes_ && changes_->more() ? changes_->fields().varint() : UINT64_MAX;
  }

  std::optional<SpillBuffer::Reader> changes_;
  uint64_t changed_index_ = 0;
  uint64_t index_ = 0;
};

uint64_t less_dropped(uint64_t count, const auto& /*base*/) { return count; }
uint64_t less_dropped(uint64_t count, const DroppedKeysCursor& base) {
  if (base.dropped() > count) [[unlikely]]
    fail(Fault::kCorrupt, "the origins have dropped more copies of a key than the table has");
  return count - base.dropped();
}

// D of the keys that the segment holds, if it knows that. Its `prefix_sum` is that of its input, before -u.
std::optional<uint64_t> kept_prefix_sum(const pb::SegmentMetadata& segment) {
  if (segment.read().keys() == segment.kept().keys()) return segment.prefix_sum();
  return segment.has_kept_prefix_sum() ? std::optional(segment.kept_prefix_sum()) : std::nullopt;
}

}  // namespace

RangeUpdate::RangeUpdate(const Segment& base, SpillBudget& budget, Options options)
    : base_(base), options_(std::move(options)), scratch_(budget), positions_(options_.sources) {
  std::iota(positions_.begin(), positions_.end(), 0);
  std::shuffle(positions_.begin(), positions_.end(), std::mt19937_64(options_.shuffle_seed));
}

void RangeUpdate::fetch_new_keys(SpillBuffer* dropped) {
  const Packing& packing = options_.packing;
  SliceStep step{.step = pb::SliceRequest::ALL_KEYS, .positions = positions_};
  step.take = [](size_t, const SpillBuffer&) { fail(Fault::kCorrupt, "an origin did not send whole keys"); };
  step.take_whole = [&](size_t, const SpillBuffer& reply) {
    PacketReader records(reply, packing.model.get());
    if (dropped != nullptr) receive_dropped(records, *dropped);
    fetched_.emplace_back(scratch_).take_whole(std::move(records), options_.bounds.from);
  };
  pb::SliceRequest opening;
  opening.set_with_dropped(dropped != nullptr);
  channel_ = options_.connect(opening);
  run_step(*channel_, scratch_, step);
  join_fetched();
}

void RangeUpdate::fetch_changes(std::string_view secret, uint64_t memory_bytes) {
  SpillBuffer hashes(scratch_);
  fetch_new_keys(&hashes);
  hashes.seal();
  hasher_.emplace(secret);
  const uint64_t room = 1 + (memory_bytes / DroppedKeysCursor::kBytesPerHash);
  dropped_.reserve(room);
  for (SpillBuffer::Reader reader(hashes); reader.more();) {
    if (dropped_.size() == room) resolve_dropped();
    dropped_.push_back(take_record<CountedHash>(reader.fields()));
  }
}

// Each memoryful but the last takes a pass of its own over the base.
void RangeUpdate::resolve_dropped() {
  options_.check();
  SegmentCursor keys(base_, options_.bounds);
  SpillBuffer counts(scratch_);
  ChangedCounts earlier(counts_);
  DroppedKeysCursor base(keys, dropped_, *hasher_);
  for (uint64_t index = 0; base.next(); ++index) {
    const uint64_t count = less_dropped(earlier.of_next(base.entry().count), base);
    if (count != base.entry().count) counts.add_numbers(index, count);
  }
  counts.seal();
  counts_.emplace(std::move(counts));
  dropped_.clear();
}

// The base is matched in windows of the key space, each as large as memory allows.
void RangeUpdate::compare(std::string_view secret, uint64_t memory_bytes) {
  const uint64_t room =
      std::clamp<uint64_t>(memory_bytes / BaseMatcher::kBytesPerKey, 1, BaseMatcher::kMostKeys);
  const uint64_t distinct_keys = base_.metadata().distinct_keys();
  const uint64_t window_keys = 1 + (distinct_keys / (1 + (distinct_keys / room)));
  SpillBuffer& counts = counts_.emplace(scratch_);
  // A copy is quicker to read than the base. But one that spills is not, and makes all other buffers spill
  // too.
  if (options_.may_copy_base &&
      5 * static_cast<int64_t>(base_.metadata().kept().bytes()) < scratch_.budget().free_bytes)
    base_keys_.emplace(scratch_);
  KeyHasher hasher(secret);
  SegmentCursor base(base_, options_.bounds);
  first_ordinal_ = base.ordinal();
  uint64_t matched_keys = 0;
  Bounds window = options_.bounds;
  for (bool first = true, more = base.next(); first || more; first = false) {
    options_.check();
    channel_.reset();
    BaseMatcher matcher(base, more, window_keys, base_keys_ ? &*base_keys_ : nullptr, hasher, scratch_);
    more = matcher.has_more();
    window.to = more ? std::string(base.entry().key.substr(0, base.entry().lcp + 1)) : options_.bounds.to;
    pb::SliceRequest opening;
    matcher.set_terms(opening);
    if (!first || more) *opening.mutable_bounds() = window.to_message();
    channel_ = options_.connect(opening);
    matcher.match(*channel_, positions_, options_.packing, window.from, fetched_);
    matcher.write_changes(matched_keys, counts);
    matched_keys += matcher.keys();
    join_fetched();
    window.from = window.to.value_or("");
  }
  if (base_keys_) base_keys_->seal();
  counts.seal();
}

// Appends the fetched keys to `added_`, each once. They are above all that it has.
void RangeUpdate::join_fetched() {
  std::vector<const SpillBuffer*> buffers;
  for (const OwnerSlice& slice : fetched_) buffers.push_back(&slice.keys());
  size_t lcp = 0;
  uint64_t count = 0;
  const auto write_last = [&] {
    if (count == 0) return;
    ++added_entries_;
    added_bytes_ += last_added_.view().size() - lcp;
    KeyRecord{lcp, std::exchange(count, 0), last_added_.view().substr(lcp)}.write(added_);
  };
  for (SpillMerge merge(buffers, scratch_); merge.next();) {
    const Entry& entry = merge.entry();
    if (count == 0 || !entry.key.empty()) {
      write_last();
      lcp = entry.lcp + common_prefix(entry.key, last_added_.view().substr(entry.lcp));
      last_added_.advance(entry.lcp, entry.key);
    }
    count += entry.count;
  }
  write_last();
  fetched_.clear();
}

// The base's figures are those of its input, so they hold only if -u dropped nothing, and drops nothing now.
bool RangeUpdate::leaves_base_as_it_is() const {
  const pb::SegmentMetadata& base = base_.metadata();
  return !counts_ && dropped_.empty() && added_.empty() && base.read().keys() == base.kept().keys() &&
         (!options_.layout.unique() || base.distinct_keys() == base.kept().keys());
}

bool RangeUpdate::should_seek(const Removals* removals) const {
  constexpr uint64_t kSeeksPerPart = 16;
  constexpr uint64_t kSamples = 8;
  const pb::SegmentMetadata& base = base_.metadata();
  if (counts_ || !dropped_.empty() || !kept_prefix_sum(base) || !base_.has_positions()) return false;
  if (options_.layout.unique() && base.distinct_keys() != base.kept().keys()) return false;
  if (options_.keys_per_seek == 0) return true;
  if (added_entries_ + (kSeeksPerPart * base.parts()) >= base.distinct_keys() / options_.keys_per_seek)
    return false;
  if (removals == nullptr) return true;
  // A prefix may remove any number of keys.
  RemovalFilter filter(*removals, options_.bounds.from);
  const auto suspect = filter.first_suspect(options_.bounds.from);
  if (!suspect || (options_.bounds.to && *suspect >= *options_.bounds.to)) return true;
  SegmentSeeker seeker(base_);
  uint64_t removed = 0;
  for (uint64_t at = 1; at < 2 * kSamples; at += 2)
    removed += filter.removes(seeker.key_at(base_.keys() / (2 * kSamples) * at)) ? 1 : 0;
  return removed < 2;
}

void RangeUpdate::write(std::unique_ptr<Medium> out, const Removals* removals, bool same_shape,
                        pb::SegmentMetadata& metadata) {
  added_.seal();
  std::optional<SegmentCursor> unread;
  const bool stays = same_shape && removals == nullptr && leaves_base_as_it_is();
  const bool seeks = same_shape && !stays && should_seek(removals);
  if (!stays && !seeks && !base_keys_)
    first_ordinal_ = unread.emplace(base_, same_shape ? Bounds() : options_.bounds).ordinal();
  DeltaWriter delta(std::move(out), base_, options_.bounds, first_ordinal_, added_bytes_,
                    options_.packing.model);
  if (stays) {
    const pb::SegmentMetadata& base = base_.metadata();
    *metadata.mutable_read() = *metadata.mutable_kept() = base.kept();
    *metadata.mutable_first() = base.first();
    *metadata.mutable_last() = base.last();
    metadata.set_distinct_keys(base.distinct_keys());
    metadata.set_prefix_sum(base.prefix_sum());
    metadata.set_parts(base.parts());
    delta.keep(base_.keys());
    copy_parts(base_.top(), delta.file());
  } else if (seeks) {
    apply_by_seeks(delta, removals, metadata);
  } else if (unread && hasher_ && !dropped_.empty()) {
    DroppedKeysCursor base(*unread, dropped_, *hasher_);
    apply(base, delta, removals, same_shape, metadata);
  } else if (unread) {
    apply(*unread, delta, removals, same_shape, metadata);
  } else if (base_keys_) {
    KeyRecordCursor base(*base_keys_);
    apply(base, delta, removals, same_shape, metadata);
  }
  delta.finish(same_shape, metadata);
}

// Gives just what `apply` does.
void RangeUpdate::apply_by_seeks(DeltaWriter& delta, const Removals* removals,
                                 pb::SegmentMetadata& metadata) {
  constexpr uint64_t kSeeksPerCheck = 64;
  const bool unique = options_.layout.unique();
  SegmentSeeker seeker(base_);
  PartSeeker parts(seeker, delta.file(), options_.layout.part_bytes());
  PrefixTracker read_prefixes(base_, seeker, kept_prefix_sum(base_.metadata()).value_or(0));
  PrefixTracker kept_prefixes = read_prefixes;
  Totals read = to_totals(base_.metadata().kept());
  Totals kept = read;
  Totals left_out;
  uint64_t input_left_out = 0;
  uint64_t distinct_keys = base_.metadata().distinct_keys();
  std::optional<RemovalFilter> filter;
  if (removals != nullptr) filter.emplace(*removals, options_.bounds.from);

  std::string last_key;
  const auto visit = [&](std::string_view key, uint64_t added) {
    const Ordinals place = seeker.ordinals_of(key);
    const uint64_t held = place.end - place.begin;
    uint64_t count = held + added;
    if (filter && filter->removes(key, count)) {
      left_out.add(key, std::exchange(count, 0));
      input_left_out += added;
    }
    if (count == held) return;
    const uint64_t stay = unique ? std::min<uint64_t>(count, 1) : count;
    read_prefixes.change(key, place, count);
    read.add(key, count - held);  // which may wrap
    if (unique && stay != held) kept_prefixes.change(key, place, stay), kept.add(key, stay - held);
    distinct_keys += std::min<uint64_t>(count, 1) - std::min<uint64_t>(held, 1);
    delta.keep(place.begin - delta.sums().parent_ordinal());
    delta.add(key, common_prefix(last_key, key), held, stay);
    if (stay != held) parts.add(delta.sums(), key.size() + 1, held, stay);
    last_key = key;
  };
  // The base's next key that may be removed.
  const auto find_suspect = [&](const std::string& least) -> std::optional<std::string> {
    const auto start = filter ? filter->first_suspect(least) : std::nullopt;
    const uint64_t found = start ? seeker.ordinals_of(*start).begin : base_.keys();
    return found < base_.keys() ? std::optional<std::string>(seeker.key_at(found)) : std::nullopt;
  };
  BlocksAhead ahead(base_.bottom(), added_);
  KeyRecordCursor added(added_);
  bool has_added = added.next();
  if (has_added && added.entry().key < options_.bounds.from) fail_on_order();
  std::optional<std::string> suspect = find_suspect(options_.bounds.from);
  for (uint64_t seeks = 0; has_added || suspect; ++seeks) {
    if (seeks % kSeeksPerCheck == 0) options_.check();
    const bool is_suspect = suspect && (!has_added || *suspect <= added.entry().key);
    if (is_suspect && (!has_added || *suspect != added.entry().key)) {
      visit(*suspect, 0);
    } else {
      ahead.step();
      visit(added.entry().key, added.entry().count);
      has_added = added.next();
    }
    if (is_suspect) suspect = find_suspect(*suspect + '\0');
  }
  if (!last_key.empty() && options_.bounds.to && last_key >= *options_.bounds.to) fail_on_order();
  delta.keep(base_.keys() - delta.sums().parent_ordinal());

  *metadata.mutable_read() = to_message(read);
  *metadata.mutable_kept() = to_message(unique ? kept : read);
  metadata.set_distinct_keys(distinct_keys);
  metadata.set_prefix_sum(read_prefixes.sum());
  if (unique && kept.keys < read.keys) metadata.set_kept_prefix_sum(kept_prefixes.sum());
  read_prefixes.set_edges(options_.bounds, metadata);
  metadata.set_parts(parts.finish(metadata.kept()));
  metadata.mutable_change()->set_input_left_out(input_left_out);
  *metadata.mutable_change()->mutable_left_out() = to_message(left_out);
  if (filter) *metadata.mutable_change()->mutable_matches() = filter->matches();
}

template <typename Cursor>
void RangeUpdate::apply(Cursor& base, DeltaWriter& delta, const Removals* removals, bool same_shape,
                        pb::SegmentMetadata& metadata) {
  constexpr uint64_t kKeysPerCheck = 1 << 14;
  const Bounds& bounds = options_.bounds;
  KeyRecordCursor added(added_);
  ChangedCounts counts(counts_);
  // Where all of the base is in the range, only the keys that change need a checksum.
  uint64_t read_digest = same_shape ? base_.metadata().kept().digest() : 0;
  uint64_t kept_digest = read_digest;
  std::optional<RemovalFilter> filter;
  if (removals != nullptr) filter.emplace(*removals, bounds.from);

  RangeSummary summary(delta.file(), bounds, options_.layout);
  SkippingLcp summary_lcp;
  Totals left_out;
  uint64_t input_left_out = 0;
  PairMerge merge;
  for (uint64_t step = 0; merge.next(base, added); ++step) {
    if (step % kKeysPerCheck == 0) options_.check();
    const uint64_t held = merge.in_left() ? base.entry().count : 0;
    uint64_t count = held > 0 ? less_dropped(counts.of_next(held), base) : 0;
    if (merge.in_right()) count += added.entry().count;
    if (filter && filter->removes(merge.key(), count)) {
      left_out.add(merge.key(), std::exchange(count, 0));
      if (merge.in_right()) input_left_out += added.entry().count;
    }
    summary_lcp.pass(merge.lcp());
    if (count > 0) summary.add<false>({merge.key(), summary_lcp.take(), count});

    const uint64_t kept = options_.layout.unique() ? std::min<uint64_t>(count, 1) : count;
    if (const uint64_t summed = same_shape ? held : 0; count != summed || kept != summed) {
      const uint64_t digest = checksum(merge.key());
      read_digest += (count - summed) * digest;
      kept_digest += (kept - summed) * digest;
    }
    delta.add(merge.key(), merge.lcp(), held, kept);
  }
  summary.finish(metadata);
  metadata.mutable_read()->set_digest(read_digest);
  metadata.mutable_kept()->set_digest(kept_digest);
  metadata.mutable_change()->set_input_left_out(input_left_out);
  *metadata.mutable_change()->mutable_left_out() = to_message(left_out);
  if (filter) *metadata.mutable_change()->mutable_matches() = filter->matches();
}

}  // namespace prefixsort
