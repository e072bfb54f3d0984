#include "node/owner/base_keys.h"

#include "node/origin/removal_lists.h"

namespace prefixsort {
namespace {

uint64_t kept_prefix_sum(const Segment& segment, const Removals* removals, const Task& task) {
  constexpr uint64_t kKeysPerCheck = 4096;
  SegmentCursor first(segment);
  if (!first.next()) return 0;
  SegmentCursor keys(segment);
  uint64_t sum = 0;
  uint64_t seen = 0;
  for_each_kept(keys, removals, std::string(first.entry().key), [&](const Entry& entry, size_t prefix) {
    sum += prefix * entry.count;
    if (++seen % kKeysPerCheck == 0) task.check();
  });
  return sum;
}

}  // namespace

bool SegmentsCursor::next() {
  for (; at_ < names_.size(); ++at_) {
    if (store_.check_on_failure(names_[at_], [&] { return next_of_segment(); })) return true;
    keys_.reset();
  }
  return false;
}

bool SegmentsCursor::next_of_segment() {
  const bool is_first = !keys_;
  if (is_first) {
    // NOLINTNEXTLINE(modernize-make-unique): it cannot move
    segment_.reset(new Segment(store_.open_segment(names_[at_])));
    keys_.emplace(*segment_, bounds_);
  }
  if (!keys_->next()) return false;
  entry_ = keys_->entry();
  if (is_first) entry_.lcp = static_cast<uint32_t>(common_prefix(key_.view(), entry_.key));
  key_.advance(entry_.lcp, entry_.key.substr(entry_.lcp));
  return true;
}

pb::ListedRemovals list_removals(NodeContext& node, uint64_t job, uint64_t most_bytes, const Task& task) {
  const auto removals = fetch_removals(node, job, [&] { task.check(); });
  uint64_t bytes = 0;
  const auto list = [&](const SourceRuns& runs) {
    KeyList keys;
    for (SliceCursor key(runs, {}); bytes + keys.bytes() <= most_bytes && key.next();)
      keys.add(key.entry().key, 1);
    bytes += keys.bytes();
    return keys.stored();
  };
  pb::ListedRemovals listed;
  listed.set_keys(list(removals->keys));
  listed.set_prefixes(list(removals->prefixes));
  listed.set_is_whole(true);
  return bytes <= most_bytes ? listed : pb::ListedRemovals();
}

pb::BaseCredits prove_base(NodeContext& node, uint64_t job, const pb::ProveBase& command, const Task& task) {
  const auto removals = command.has_removals() ? fetch_removals(node, job, [&] { task.check(); }) : nullptr;
  pb::BaseCredits credits;
  uint64_t proven_bytes = 0;
  for (const pb::FileName& name : unpack_names(command.segments())) {
    task.check();
    const auto sum = node.store.check_on_failure(name, [&]() -> std::optional<uint64_t> {
      const Segment segment = node.store.open_segment(name);
      const pb::SegmentMetadata& metadata = segment.metadata();
      // Its own figure counts the repeats that -u then dropped.
      if (!removals && metadata.read().keys() == metadata.kept().keys()) return metadata.prefix_sum();
      if (proven_bytes >= command.enough_bytes()) return std::nullopt;
      return kept_prefix_sum(segment, removals.get(), task);
    });
    if (!sum) break;
    credits.add_prefix_sums(*sum);
    proven_bytes += *sum;
  }
  return credits;
}

}  // namespace prefixsort
