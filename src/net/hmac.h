#pragma once

#include <string>
#include <string_view>

namespace prefixsort {

std::string hmac_sha256(std::string_view key, std::string_view message);

}  // namespace prefixsort
