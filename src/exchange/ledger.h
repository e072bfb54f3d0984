#pragma once

#include <algorithm>
#include <cstdint>

namespace prefixsort {

// How the promise of 2 D + 256 KiB a node is shared out. docs/byte-bound.md has the argument.

// The most that one slice costs beyond what its own keys earn: a handshake, and the framing of rounds
// in which the tied heads are still too short to pay for it.
constexpr uint64_t kSliceCostBytes = 4500;
// A range's command, result and entries in the catalogue.
constexpr uint64_t kRangeCostBytes = 1500;

// What the planner may spend: a part of each node's fixed allowance, and an eighth of the prefix credit,
// which the slices' ledgers leave untouched.
struct PlanBudget {
  uint64_t nodes = 0;
  uint64_t prefix_credit = 0;

  uint64_t range_bytes() const { return (nodes * (112 << 10)) + (prefix_credit / 16); }
  uint64_t sample_bytes() const { return (nodes * (16 << 10)) + (prefix_credit / 64); }
  uint64_t splitter_bytes() const { return (nodes * (8 << 10)) + (prefix_credit / 64); }
  uint64_t model_bytes() const { return prefix_credit / 32; }
};

// Decides how much of each key one slice sends as head. What must be sent pays for itself out of the
// distinguishing prefix that it proves. Anything further ahead is paid from what is left over.
class Ledger {
 public:
  static constexpr size_t kFirstStepBytes = 2;

  // The length of a key's first head. `proven` is its distinguishing prefix within the slice, of which
  // the receiver can work out `known` bytes. `spent` is the cost of all that the slice has sent.
  size_t first_head(size_t length, uint64_t count, size_t proven, size_t known, size_t wish, uint64_t spent) {
    // Half a byte for each proven one is held back: for the planner, the first tie and its framing.
    earned_ += proven * std::min(count, kCountLimit) * 3 / 2;
    return extend(length, known, std::max(known, proven + kFirstStepBytes), wish, spent);
  }

  // The new length of a head that is tied at `sent` bytes, which proves one byte more than that.
  size_t next_head(size_t length, size_t proven, size_t sent, size_t wish, uint64_t spent) {
    earned_ += (sent + 1 - proven) * 15 / 8;
    return extend(length, sent, sent + 2 + (sent / 4), wish, spent);
  }

 private:
  static constexpr uint64_t kCountLimit = 1 << 20;  // keeps the sum far from overflow
  static constexpr uint64_t kRecordBytes = 3;

  size_t extend(size_t length, size_t known, size_t least, size_t wish, uint64_t spent) const {
    if (least >= length) return length;
    const uint64_t committed = spent + (least - known) + kRecordBytes;
    const uint64_t spare = earned_ > committed ? earned_ - committed : 0;
    return std::min<uint64_t>(length, least + std::min<uint64_t>(wish, spare));
  }

  uint64_t earned_ = 300;  // out of kSliceCostBytes, so that a slice of a few keys can send ahead too
};

}  // namespace prefixsort
