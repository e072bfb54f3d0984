#include "net/hmac.h"

#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "base/error.h"

namespace prefixsort {

std::string hmac_sha256(std::string_view key, std::string_view message) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  invariant(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                 reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                 reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr,
            "OpenSSL offers HMAC-SHA-256");
  return digest;
}

}  // namespace prefixsort
