// RFC 2104, over OpenSSL's plain SHA-256. Its own HMAC first loads all of its algorithms, which takes
// longer than the rest of a look-up. Without TLS a client needs none of them.
#include "net/hmac.h"

#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

namespace prefixsort {
namespace {

std::string sha256(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256_CTX state;
  SHA256_Init(&state);
  SHA256_Update(&state, bytes.data(), bytes.size());
  SHA256_Final(reinterpret_cast<unsigned char*>(digest.data()), &state);
  return digest;
}

std::string padded(std::string key, char mask) {
  key.resize(SHA256_CBLOCK);
  for (char& byte : key) byte = static_cast<char>(byte ^ mask);
  return key;
}

}  // namespace

std::string hmac_sha256(std::string_view key, std::string_view message) {
  const std::string short_key = key.size() > SHA256_CBLOCK ? sha256(key) : std::string(key);
  return sha256(padded(short_key, 0x5c) + sha256(padded(short_key, 0x36).append(message)));
}

}  // namespace prefixsort
