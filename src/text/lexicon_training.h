#pragma once

#include <string_view>

#include "text/lexicon.h"

namespace prefixsort::text {

// Chooses the commonest separators and words, and groups the words into classes. Costs are left at zero.
Lexicon train_lexicon(std::string_view sample, size_t most_word_bytes);

}  // namespace prefixsort::text
