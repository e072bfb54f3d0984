#pragma once

#include "text/boundaries.h"
#include "text/lexicon.h"

namespace prefixsort::text {

// One segment's fields.
struct Fields : Cut {
  uint32_t* bodies;  // see lexicon.h. Only words have their cost
  uint32_t* hashes;  // of the bodies' starts and sizes
};

// Fills the bodies and hashes. What is no word is taken for a number or as spelled, by its first byte.
void find_words(const Fields& fields, const Lexicon& lexicon);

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
