#pragma once

#include <span>
#include <string_view>

#include "text/alphabets.h"
#include "text/room.h"

namespace prefixsort::text {

// Text is coded in segments that know nothing of each other, which bounds a thread's memory.
constexpr size_t kMostSegmentBytes = 40 << 10;
// Vectors read and write so many elements past the end of each list of a segment.
constexpr size_t kSpareElements = 80;
// With those, and in whole vectors, so that the next list is aligned too.
constexpr size_t list_size(size_t count) { return ((count + 15) / 16 * 16) + kSpareElements; }

// Where the fields of one segment lie. A body is an identifier, or all digits, or all letters, or empty, and
// has kMostRunBytes at most.
struct Cut {
  const char* text;  // followed by 128 bytes that may be read
  uint32_t* starts;  // and the text's size, 32 times
  uint32_t* ends;    // of the bodies, and likewise
  uint32_t count;
};

class Boundaries {
 public:
  // Takes kMostSegmentBytes at most.
  Cut find(std::string_view text);
  // For each body that is a random identifier, its class << 16 | its field.
  std::span<const uint32_t> identifiers() const { return {identifiers_.get(), identifier_count_}; }

 private:
  Room<char> text_;
  Room<uint64_t> marks_;
  Room<uint32_t> starts_;
  Room<uint32_t> ends_;
  Room<uint32_t> identifiers_;
  size_t identifier_count_ = 0;
};

}  // namespace prefixsort::text
