#pragma once

#include <span>
#include <string_view>

#include "text/fields.h"

namespace prefixsort::text {

// The commonest separators of the sample.
Separators choose_separators(std::string_view sample);

// Chooses the words of segments that are cut but not yet looked up, and groups them into classes.
// Costs are left at zero.
Lexicon choose_words(std::span<const Segment> segments, const Separators& separators, size_t most_words);

}  // namespace prefixsort::text
