#include "net/hmac.h"

#include <sodium.h>

#include "base/error.h"

namespace prefixsort {

// OpenSSL would first set up all of its algorithms, which takes as long as the rest of a look-up.
std::string hmac_sha256(std::string_view key, std::string_view message) {
  invariant(sodium_init() >= 0, "libsodium starts");
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, unsigned_data(key), key.size());
  crypto_auth_hmacsha256_update(&state, unsigned_data(message), message.size());
  std::string digest(crypto_auth_hmacsha256_BYTES, '\0');
  crypto_auth_hmacsha256_final(&state, reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

}  // namespace prefixsort
