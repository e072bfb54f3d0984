#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace prefixsort {

// Whose regular expression it is: that of Python's `re.match`, or of Java's `Matcher.matches`.
enum class Dialect : uint8_t { kPython, kJava };

struct Translation {
  std::string expression;
  // The inside of a character class. On text with one of these, PCRE2 may answer otherwise than the dialect.
  std::string unsure_characters;
};

// Takes only syntax that is known to mean the same to PCRE2, or can be respelt so. Throws kUsage at any
// other.
Translation translate_to_pcre2(std::string_view expression, Dialect dialect);

}  // namespace prefixsort
