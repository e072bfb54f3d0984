#include "net/hmac.h"

#include <gtest/gtest.h>
#include <openssl/hmac.h>

#include <random>

namespace prefixsort {
namespace {

TEST(Hmac, AgreesWithOpenSsl) {
  std::mt19937 random(1);
  const auto random_bytes = [&](size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(random());
    return bytes;
  };
  for (int key_bytes = 0; key_bytes < 200; ++key_bytes) {
    const std::string key = random_bytes(key_bytes);
    const std::string message = random_bytes(random() % 300);
    std::string expected(32, '\0');
    HMAC(EVP_sha256(), key.data(), key_bytes, reinterpret_cast<const unsigned char*>(message.data()),
         message.size(), reinterpret_cast<unsigned char*>(expected.data()), nullptr);
    EXPECT_EQ(hmac_sha256(key, message), expected) << key_bytes;
  }
}

}  // namespace
}  // namespace prefixsort
