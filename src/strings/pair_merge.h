#pragma once

#include <utility>

#include "strings/entry.h"
#include "strings/lcp.h"

namespace prefixsort {

// Walks two sorted cursors together, and says which of them have each key. As in the loser tree, the larger
// LCP with the last key wins without a comparison.
class PairMerge {
 public:
  // Takes the same two cursors each time.
  template <typename Left, typename Right>
  [[gnu::always_inline]] bool next(Left& left, Right& right) {
    if (in_left_) left_reach_ = left.next() ? left.entry().lcp + 1 : 0;
    if (in_right_) right_reach_ = right.next() ? right.entry().lcp + 1 : 0;
    const uint32_t reach = std::max(left_reach_, right_reach_);
    in_left_ = left_reach_ > right_reach_;
    in_right_ = right_reach_ > left_reach_;
    if (reach == 0) return false;
    lcp_ = reach - 1;
    if (left_reach_ == right_reach_) [[unlikely]]
      compare(left.entry().key, right.entry().key);
    key_ = in_left_ ? &left.entry().key : &right.entry().key;
    return true;
  }

  bool in_left() const { return in_left_; }
  bool in_right() const { return in_right_; }
  std::string_view key() const { return {key_->data(), key_->size()}; }
  uint32_t lcp() const { return lcp_; }

 private:
  void compare(std::string_view left, std::string_view right) {
    const size_t shared = common_prefix(left, right, lcp_);
    in_left_ = byte_or_end(left, shared) <= byte_or_end(right, shared);
    in_right_ = byte_or_end(left, shared) >= byte_or_end(right, shared);
    left_reach_ = right_reach_ = static_cast<uint32_t>(shared) + 1;
  }

  // One more than the LCP of the cursor's key with the last key given, or 0 at its end.
  uint32_t left_reach_ = 0;
  uint32_t right_reach_ = 0;
  bool in_left_ = true;
  bool in_right_ = true;
  const std::string_view* key_ = nullptr;  // a copy would wait for the stores that have just made it
  uint32_t lcp_ = 0;
};

// The LCPs of a sorted sequence of which only some keys are kept.
class SkippingLcp {
 public:
  // For every key.
  void pass(uint32_t lcp) { least_ = std::min(least_, lcp); }
  // For the key just passed, if it is kept.
  uint32_t take() { return std::exchange(least_, UINT32_MAX); }

 private:
  uint32_t least_ = 0;
};

}  // namespace prefixsort
