#pragma once

#include "delta/segment_seeker.h"
#include "exchange/owner/parts.h"

namespace prefixsort {

// Cuts a changed base into the parts that a PartCutter would, with a few seeks for each part.
class PartSeeker {
 public:
  // The base and the file must outlive this.
  PartSeeker(SegmentSeeker& base, KeyFileWriter& file, uint64_t part_bytes)
      : base_(base), parts_(file, part_bytes), part_bytes_(part_bytes) {}

  // For each key whose count changes, in order. `after` includes that change.
  void add(const EditSums& after, uint64_t line_bytes, uint64_t held, uint64_t kept);
  // Returns the number of parts.
  uint64_t finish(const pb::Totals& all);

 private:
  struct Place {
    uint64_t ordinal = 0;
    uint64_t position = 0;
  };
  // From `ordinal` on come some added keys, and then the base's from `base_ordinal` on.
  struct Stretch {
    uint64_t ordinal = 0;
    uint64_t base_ordinal = 0;
    uint64_t grown_bytes = 0;  // before it; may wrap
    uint64_t added = 0;
    uint64_t line_bytes = 0;
  };

  Place place_of(uint64_t ordinal);
  Place last_place_by(uint64_t position, Place low, Place high);
  void cut_before(Place end);

  SegmentSeeker& base_;
  PartCutter parts_;
  uint64_t part_bytes_;
  Place start_;    // of the open part
  Place reached_;  // by the open part, and by the stretches that have been dropped
  std::vector<Stretch> stretches_{1};
};

}  // namespace prefixsort
