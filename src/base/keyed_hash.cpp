#include "base/keyed_hash.h"

#include <sodium.h>
#include <cstring>

#include "base/error.h"

namespace prefixsort {

KeyedHash::KeyedHash(std::string_view secret) {
  if (secret.size() != kSecretBytes) fail(Fault::kCorrupt, "a hash's secret has the wrong size");
  std::memcpy(key_.data(), secret.data(), key_.size());
}

std::string KeyedHash::new_secret() {
  std::string secret(kSecretBytes, '\0');
  ::randombytes_buf(secret.data(), secret.size());
  return secret;
}

Hash128 KeyedHash::operator()(std::string_view bytes) const {
  Hash128 hash = 0;
  ::crypto_shorthash_siphashx24(reinterpret_cast<unsigned char*>(&hash),
                                reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
                                key_.data());
  return hash;
}

std::string to_bytes(Hash128 hash) { return {reinterpret_cast<const char*>(&hash), sizeof hash}; }

Hash128 to_hash(std::string_view bytes) {
  Hash128 hash = 0;
  if (bytes.size() != sizeof hash) fail(Fault::kCorrupt, "a digest has the wrong size");
  std::memcpy(&hash, bytes.data(), sizeof hash);
  return hash;
}

}  // namespace prefixsort
