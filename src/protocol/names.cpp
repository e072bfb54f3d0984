#include "protocol/names.h"

#include <algorithm>

#include "base/error.h"

namespace prefixsort {

void check_name(std::string_view what, const std::string& name) {
  constexpr size_t kMaxNameBytes = 200;
  const auto is_allowed = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '.' || letter == '_' || letter == '-';
  };
  if (name.empty() || name.size() > kMaxNameBytes || name[0] == '.' || name[0] == '-' ||
      !std::ranges::all_of(name, is_allowed)) {
    fail(Fault::kUsage,
         "'{}' cannot name a {}: use 1 to {} letters, digits, dots, underscores and dashes, and start with "
         "neither a dot nor a dash",
         name, what, kMaxNameBytes);
  }
}

}  // namespace prefixsort
