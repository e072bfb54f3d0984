#pragma once

#include <optional>
#include <string>

#include "cdx/cdx_line.h"

// The lines that OutbackCDX's clients post. Their first field is ignored, since the server makes the keys.
namespace prefixsort {

// The line without a byte order mark or CR, or nothing for a header or a blank line. Throws kUsage for one
// that must not be skipped.
std::optional<std::string_view> find_capture(std::string_view posted);
// Gives the line to store for what that has found, without LF. Throws kBadInput for a bad line.
std::string to_stored_capture(std::string_view posted);

// Without what a post drops of a line: a CR, and the name of its digest's algorithm.
std::string in_posted_form(const CdxLine& line);
// For the start of a line that is too long to store. Throws kUsage if it must not be skipped.
void check_can_skip(std::string_view start);
// For a bad line. Throws kUsage if it is several, with CRs between them.
void check_hides_no_capture(std::string_view line);
// Its key and its timestamp, each with the space after it.
std::string start_of(const CdxLine& line);

// The URL under which a request other than a GET is indexed.
std::string with_request_body(std::string url, std::string_view method, std::string_view body);

}  // namespace prefixsort
