#pragma once

#include "delta/delta_writer.h"
#include "delta/removals.h"
#include "exchange/key_record.h"

namespace prefixsort {

// The keys of a base that a night may change, with two more on each side of each. A distinguishing prefix
// depends only on a key's neighbours, so the night changes D and the totals of this *excerpt* just as it does
// those of the whole base. See journal/key-file-5.md.
class Excerpt {
 public:
  explicit Excerpt(Scratch& scratch) : keys_(scratch), gaps_(scratch) {}

  // Gives up, and returns false, if it would take more than `most_seeks`. `removals` may be null.
  bool read(const Segment& base, const SpillBuffer& added, const Removals* removals, const std::string& from,
            uint64_t most_seeks, const std::function<void()>& check);

  // Turns the figures of the changed excerpt into those of the changed base, except for digests and parts.
  void extend_to_base(const Segment& base, pb::SegmentMetadata& metadata) const;

  // A cursor over the excerpt, which has the delta keep the keys in its gaps.
  class Cursor {
   public:
    Cursor(const Excerpt& excerpt, DeltaWriter& delta)
        : keys_(excerpt.keys_),
          gaps_(excerpt.gaps_),
          delta_(delta),
          gap_(excerpt.first_ordinal_.value_or(0)) {}
    bool next();
    const Entry& entry() const { return keys_.entry(); }

   private:
    KeyRecordCursor keys_;
    SpillBuffer::Reader gaps_;
    DeltaWriter& delta_;
    uint64_t gap_;
  };

 private:
  SpillBuffer keys_;
  SpillBuffer gaps_;  // after each entry
  std::optional<uint64_t> first_ordinal_;
  bool has_last_ = false;  // of the base's keys
};

// D of the keys that the segment holds, if it knows that. Its `prefix_sum` is that of its input, before -u.
std::optional<uint64_t> kept_prefix_sum(const pb::SegmentMetadata& segment);

}  // namespace prefixsort
