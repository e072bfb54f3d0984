#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/file.h"

namespace prefixsort {

// While a token is being rotated, files with these endings beside its own hold tokens that are valid too.
constexpr const char* kNextEnding = ".next";
constexpr const char* kOldEnding = ".old";
// Such a file has several tokens, with this between them, once a rotation has been repeated.
constexpr std::string_view kTokenSeparator = "\n--\n";

// Returns the valid tokens as they are now on disk, the one in the file itself first. Thread-safe.
using TokenSource = std::function<std::vector<std::string>()>;

// Throws if a token is too short or others may read it, or if the file is missing but `required`.
TokenSource watch_tokens(const Path& file, bool required = true);

}  // namespace prefixsort
