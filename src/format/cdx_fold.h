// A CDX or CDXJ line holds its URL twice: first as a SURT, then as it was. Folding puts one byte in place
// of the second. Only the tight files of releases up to 0.7.0 have it.
//
//   org,example)/a/b 20240101120000 https://www.example.org/a/b text/html ...
//   org,example)/a/b 20240101120000 https://www.<mark> text/html ...

#pragma once

#include <string>
#include <string_view>

namespace prefixsort {

// Whether the line starts with a SURT and a timestamp.
bool is_cdx_line(std::string_view key);

// It needs all of a key that comes before the folded text, so it keeps the last key whole.
class Unfolder {
 public:
  explicit Unfolder(std::string_view last_key = {}) : room_(last_key), size_(last_key.size()) {}

  // Moves to the key of `lcp` bytes of the last, two plain pieces, and the folded text. Returns what follows
  // the LCP. Safe on any input, or throws kCorrupt.
  std::string_view next(size_t lcp, std::string_view head, std::string_view growth, std::string_view folded);
  // Padded, after `next`.
  std::string_view key() const { return {room_.data(), size_}; }

 private:
  std::string room_;
  size_t size_;
};

}  // namespace prefixsort
