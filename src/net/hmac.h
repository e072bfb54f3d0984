#pragma once

#include <string>
#include <string_view>

namespace prefixsort {

inline const unsigned char* unsigned_data(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

std::string hmac_sha256(std::string_view key, std::string_view message);

}  // namespace prefixsort
