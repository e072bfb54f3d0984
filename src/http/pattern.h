#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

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

// A client's regular expression, on bytes. PCRE2 has the lookarounds and back references that users of
// Python's and Java's write, and lets its caller bound the time and the memory of any match.
class Pattern {
 public:
  enum class Extent : uint8_t { kStart, kWhole };
  // Nothing if it is no valid expression.
  static std::optional<Pattern> compile(std::string_view expression, Extent extent);

  // Nothing if it would take too much time or memory to tell.
  std::optional<bool> matches(std::string_view text, MatchTime& time) const;

 private:
  std::shared_ptr<void> code_;
};

}  // namespace prefixsort
