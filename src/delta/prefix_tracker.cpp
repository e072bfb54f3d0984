#include "delta/prefix_tracker.h"

namespace prefixsort {

std::string_view PrefixTracker::text_of(const Known& key) {
  if (!key.base_ordinal) return key.text;
  return *key.base_ordinal < base_keys_ ? seeker_.key_at(*key.base_ordinal) : std::string_view();
}

void PrefixTracker::append(std::optional<uint64_t> base_ordinal, std::string_view text) {
  last_[1].base_ordinal = std::exchange(last_[0].base_ordinal, base_ordinal);
  if (!last_[1].base_ordinal) last_[1].text.swap(last_[0].text);
  if (!base_ordinal) last_[0].text = text;
  if (first_.size() < 2) first_.push_back(last_[0]);
}

void PrefixTracker::keep_until(uint64_t ordinal) {
  if (ordinal < passed_) fail(Fault::kCorrupt, "a delta does not fit its parent");
  for (; passed_ < ordinal; ++passed_) {
    if (first_.size() == 2 && passed_ + 2 < ordinal) passed_ = ordinal - 2;
    append(passed_, {});
  }
}

void PrefixTracker::change(std::string_view key, Ordinals held, uint64_t count) {
  keep_until(held.begin);
  const auto lcp_and_length = [&](const Known& other) {
    const std::string_view text = text_of(other);
    return std::pair(common_prefix(key, text), text.size());
  };
  const auto above = lcp_and_length({held.end});
  const auto below = lcp_and_length(last_[0]);
  const auto [lcp, length] = std::max(below, above);
  size_t second_lcp = std::min(below.first, above.first);
  if (second_lcp < lcp) {
    const auto beyond = below.first == lcp ? lcp_and_length(last_[1]) : lcp_and_length({held.end + 1});
    second_lcp = std::max(second_lcp, beyond.first);
  }
  const size_t lengthened =
      distinguishing_prefix(length, 1, lcp) - distinguishing_prefix(length, 1, second_lcp);
  const auto share = [&](uint64_t repeats) {
    return repeats == 0 ? 0 : (repeats * distinguishing_prefix(key.size(), repeats, lcp)) + lengthened;
  };
  sum_ += share(count) - share(held.end - held.begin);
  for (uint64_t left = std::min<uint64_t>(count, 2); left > 0; --left) append(std::nullopt, key);
  passed_ = held.end;
}

void PrefixTracker::set_edges(const Bounds& bounds, pb::SegmentMetadata& metadata) {
  keep_until(base_keys_);
  if (first_.empty()) return;
  first_.resize(2);
  const pb::SegmentMetadata& base = base_.metadata();
  const auto stays = [&](std::span<const Known> keys, uint64_t outer, uint64_t inner) {
    // The base's edges are those of its input, before -u.
    return base.read().keys() == base_keys_ && keys[0].base_ordinal == outer && keys[1].base_ordinal == inner;
  };
  const auto edge_of = [&](std::span<const Known> keys, std::string_view splitter) {
    const std::string key(text_of(keys[0]));
    pb::EdgeKey edge;
    edge.set_length(key.size());
    edge.set_prefix(distinguishing_prefix(key.size(), 1, common_prefix(key, text_of(keys[1]))));
    edge.set_splitter_lcp(common_prefix(key, splitter));
    return edge;
  };
  *metadata.mutable_first() = stays(first_, 0, 1) ? base.first() : edge_of(first_, bounds.from);
  *metadata.mutable_last() =
      stays(last_, base_keys_ - 1, base_keys_ - 2) ? base.last() : edge_of(last_, bounds.to.value_or(""));
}

}  // namespace prefixsort
