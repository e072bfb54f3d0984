#pragma once

#include "exchange/owner/parts.h"
#include "exchange/planning/plan.h"
#include "protocol/ids.h"
#include "strings/key_bound.h"

namespace prefixsort {

[[noreturn]] void fail_on_order();

// Adds up a range's keys as they pass: their totals, D, the edges, and the sizes of the parts.
class RangeSummary {
 public:
  // The sizes of the parts go to `file`. The bounds must outlive it.
  RangeSummary(KeyFileWriter& file, const Bounds& bounds, const pb::Layout& layout);
  // By default it cuts no parts.
  RangeSummary(const Bounds& bounds, bool unique, PartCutter parts = {[](const auto&) {}, UINT64_MAX});

  // Keys ascend strictly, with exact LCPs, and with their counts before -u. Without `kDigests`, the caller
  // must fill those in.
  template <bool kDigests = true>
  [[gnu::always_inline]] void add(const Entry& entry) {
    if (distinct_keys_++ == 0) [[unlikely]] {
      add_first(entry.key);
    } else {
      settle_last(entry.lcp);
    }
    if (to_ && to_->is_reached_by(entry)) fail_on_order();
    last_ = {entry.key.size(), entry.lcp, entry.count};
    parts_.add(entry.key.size() + 1, unique_ ? 1 : entry.count);
    const Totals one{1, entry.key.size() + 1, kDigests ? checksum(entry.key) : 0};
    read_ += {entry.count, one.bytes * entry.count, one.digest * entry.count};
    if (unique_) kept_ += one;
  }
  uint64_t distinct_keys() const { return distinct_keys_; }
  void finish(pb::SegmentMetadata& metadata);

 private:
  struct Last {
    size_t length = 0;
    size_t lcp = 0;
    uint64_t count = 0;
  };

  void add_first(std::string_view key);
  // A key's distinguishing prefix is known once the next key is.
  [[gnu::always_inline]] size_t settle_last(size_t next_lcp) {
    const size_t prefix = distinguishing_prefix(last_.length, last_.count, std::max(last_.lcp, next_lcp));
    if (first_prefix_ == SIZE_MAX) first_prefix_ = prefix;
    prefix_sum_ += prefix * last_.count;
    if (unique_) kept_prefix_sum_ += distinguishing_prefix(last_.length, 1, std::max(last_.lcp, next_lcp));
    return prefix;
  }

  std::string_view from_;
  std::optional<KeyBound> to_;
  bool unique_;
  PartCutter parts_;
  Totals read_;
  Totals kept_;
  uint64_t distinct_keys_ = 0;
  uint64_t prefix_sum_ = 0;
  uint64_t kept_prefix_sum_ = 0;
  Last last_;
  pb::EdgeKey first_;
  size_t first_prefix_ = SIZE_MAX;
};

// Stores a segment's metadata, and ends the file.
void finish_segment(KeyFileWriter& file, const pb::SegmentMetadata& metadata);

}  // namespace prefixsort
