#pragma once

#include "text/fields.h"

namespace prefixsort::text {

constexpr uint32_t kMostCopiedFields = 16;

// A body that repeats earlier fields, up to the end of the last one's body. They may be copies themselves.
// It has kMostRunBytes at most.
struct Copy {
  uint16_t field;
  uint16_t source;
  uint16_t count;
};

// Finds the repeats that are cheaper to copy than to code again.
class CopyFinder {
 public:
  // Makes one field of each.
  std::span<const Copy> join(Fields& fields);
  // About what the last copies save.
  size_t saved_bits() const { return saved_bits_; }

 private:
  static size_t list_repeats(Vectors cpu, CopyFinder& self, const Fields& fields);
  static size_t choose(CopyFinder& self, const Fields& fields, size_t repeats);
  static void drop_copied(Vectors cpu, CopyFinder& self, Fields& fields, std::span<Copy> copies);

  size_t saved_bits_ = 0;
  Room<Copy> copies_;
  Room<uint32_t> latest_;  // by hash: a check << 16 | a field
  Room<uint32_t> repeats_;
  // By field.
  Room<uint32_t> bits_before_;
  Room<uint16_t> stand_ins_;  // itself, or if it lies within a copy, a field like it that does not
  Room<uint8_t> is_kept_;     // unless it lies in a copy, and is not its last
};

}  // namespace prefixsort::text
