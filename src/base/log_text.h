#pragma once

#include <string_view>

namespace prefixsort {

// Writes text to standard error as it is. As with `log`, a stuck or closed log does the caller no harm.
void write_log_text(std::string_view text);

}  // namespace prefixsort
