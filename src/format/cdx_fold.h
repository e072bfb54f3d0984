// A CDX or CDXJ line holds its URL twice: first as a SURT, then as it was. Folding puts one byte in place
// of the second, which no codec could do for the end of a line whose start went ahead of it.
//
//   org,example)/a/b 20240101120000 https://www.example.org/a/b text/html ...
//   org,example)/a/b 20240101120000 https://www.<mark> text/html ...

#pragma once

#include <string>
#include <string_view>

namespace prefixsort {

bool is_cdx_line(std::string_view key);

// Appends `key` from byte `known` on to `out`, folded if it is such a line. Adds no LF, and makes the text
// longer by 1 byte at most.
void append_folded(std::string_view key, size_t known, std::string& out);

// The reverse: `key` holds the first `known` bytes, and gets the rest. Safe on any input.
void append_unfolded(std::string_view folded, std::string& key);

}  // namespace prefixsort
