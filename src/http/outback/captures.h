#pragma once

#include <optional>
#include <string>

// The lines that OutbackCDX's clients post. Their first field is ignored, since the server makes the keys.
namespace prefixsort {

// Gives the line to store, without LF, or nothing for a header or a blank line. Throws kBadInput for a bad
// line, and kUsage for one that must not be skipped.
std::optional<std::string> to_stored_capture(std::string_view posted);

// The URL under which a request other than a GET is indexed.
std::string with_request_body(std::string url, std::string_view method, std::string_view body);

}  // namespace prefixsort
