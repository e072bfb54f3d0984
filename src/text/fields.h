#pragma once

#include "text/boundaries.h"
#include "text/lexicon.h"

namespace prefixsort::text {

// One segment's fields.
struct Fields : Cut {
  uint32_t* bodies;  // see lexicon.h. Only words have their cost
  uint32_t* hashes;  // of the bodies' starts and sizes
};

class FieldFinder {
 public:
  // Takes kMostSegmentBytes at most. The fields last until the next call.
  Fields find(std::string_view text, const Lexicon& lexicon);

 private:
  Boundaries boundaries_;
  Room<uint32_t> bodies_;
  Room<uint32_t> hashes_;
};

}  // namespace prefixsort::text
