#pragma once

#include <string>
#include <string_view>

namespace prefixsort {

// Throws kUsage unless this may name a table or a dataset.
void check_name(std::string_view what, const std::string& name);

}  // namespace prefixsort
