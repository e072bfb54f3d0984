#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace prefixsort {

using Hash128 = __uint128_t;

// SipHash-2-4 with 128 bits. Whoever chooses keys but does not know the secret cannot make two collide, nor
// two sums of them.
class KeyedHash {
 public:
  static constexpr size_t kSecretBytes = 48;  // the first 16 are its key

  explicit KeyedHash(std::string_view secret);  // throws kCorrupt if it has the wrong size
  static std::string new_secret();

  Hash128 operator()(std::string_view bytes) const;

 private:
  std::array<unsigned char, 16> key_{};
};

std::string to_bytes(Hash128 hash);
Hash128 to_hash(std::string_view bytes);  // throws kCorrupt

}  // namespace prefixsort
