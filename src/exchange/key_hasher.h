#pragma once

#include <array>
#include <memory>
#include <string_view>

#include "base/keyed_hash.h"

namespace prefixsort {

// Gives keys 128-bit hashes under a secret. To whoever lacks the secret they are random, so no choice of keys
// makes two hashes collide, nor two sums of them.
//
// It is built like UMAC: NH with 32-bit words, taken four times, shrinks a key to 256 bits that collide with
// a chance of 2^-128, and AES turns those and the length into the hash, as a CBC-MAC of three blocks.
class KeyHasher {
 public:
  explicit KeyHasher(std::string_view secret);  // as for KeyedHash
  ~KeyHasher();
  KeyHasher(const KeyHasher&) = delete;
  KeyHasher& operator=(const KeyHasher&) = delete;

  Hash128 operator()(std::string_view key) {
    return key.size() < lengths_.size() ? hash_short_(*this, key) : hash_anywhere(*this, key);
  }

 private:
  static constexpr size_t kMostPaddedBytes = 4096;
  struct Cipher;
  struct Instructions;

  static Hash128 hash_anywhere(KeyHasher& hasher, std::string_view key);

  KeyedHash long_keys_;
  std::unique_ptr<Cipher> cipher_;
  Hash128 (*hash_short_)(KeyHasher&, std::string_view) = hash_anywhere;
  alignas(64) std::array<uint64_t, (kMostPaddedBytes / 8) + 12> pad_{};
  std::array<Hash128, 11> round_keys_{};
  std::array<Hash128, 1024> lengths_{};  // the MAC after its first block
};

}  // namespace prefixsort
