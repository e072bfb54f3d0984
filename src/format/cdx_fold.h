// A CDX or CDXJ line holds its URL twice: first as a SURT, then as it was. Folding puts one byte in place
// of the second, which no codec could do for the end of a line whose start went ahead of it.
//
//   org,example)/a/b 20240101120000 https://www.example.org/a/b text/html ...
//   org,example)/a/b 20240101120000 https://www.<mark> text/html ...

#pragma once

#include <string>
#include <string_view>

namespace prefixsort {

// How long the line's SURT and timestamp are, with a space after each. 0 if it is no such line.
size_t capture_name_bytes(std::string_view key);
inline bool is_cdx_line(std::string_view key) { return capture_name_bytes(key) > 0; }

// Appends `key` from byte `known` on to `out`, folded if it is such a line. Adds no LF, and makes the text
// longer by 1 byte at most.
void append_folded(std::string_view key, size_t known, std::string& out);

// The same to a room of that size. Returns the end.
char* write_folded(std::string_view key, size_t known, char* out);

// The reverse. It needs all of a key that comes before the folded text, so it keeps the last key whole.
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
