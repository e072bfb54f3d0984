#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "http/cdx/pattern_syntax.h"

namespace prefixsort {

// The CPU time that some matches may take together.
class MatchTime {
 public:
  // Call it at every step of a match.
  bool is_up();

 private:
  uint64_t steps_ = 0;
  std::optional<uint64_t> since_ms_;
};

// A client's regular expression. It answers as its dialect would, or throws kUsage with the reason. PCRE2 has
// the lookarounds and back references of both, and lets its caller bound the time and the memory of any
// match.
class Pattern {
 public:
  Pattern(std::string_view expression, Dialect dialect);

  // Python's must match the start of the text, and Java's all of it. A byte that is not UTF-8 is U+FFFD.
  bool matches(std::string_view text, MatchTime& time) const;

 private:
  std::shared_ptr<void> code_;
  std::shared_ptr<void> unsure_;  // finds a character on which `code_` may be wrong; null if there is none
};

}  // namespace prefixsort
