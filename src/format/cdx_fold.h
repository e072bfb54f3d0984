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

// The reverse: `key` holds the first `known` bytes, and gets the rest. Safe on any input.
void append_unfolded(std::string_view folded, std::string& key);

}  // namespace prefixsort
