#pragma once

#include <array>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/keyed_hash.h"

namespace prefixsort {

// Gives keys 128-bit hashes under a secret. To whoever lacks the secret they are random, so no choice of keys
// makes two hashes collide, nor two sums of them.
//
// It is built like UMAC: NH with 32-bit words, taken four times, shrinks a key to 256 bits that collide with
// a chance of 2^-128, and AES turns those and the length into the hash, as a CBC-MAC of three blocks.
class KeyHasher {
 public:
  static constexpr size_t kBatchKeys = 256;

  explicit KeyHasher(std::string_view secret);  // as for KeyedHash
  ~KeyHasher();
  KeyHasher(const KeyHasher&) = delete;
  KeyHasher& operator=(const KeyHasher&) = delete;

  void add(std::string_view key);
  // The hashes of all keys that were added since the last call. They last until the next call of either.
  std::span<const Hash128> take();

 private:
  static constexpr size_t kMostPaddedBytes = 4096;
  struct Cipher;

  void finish_batch();

  KeyedHash long_keys_;
  std::unique_ptr<Cipher> cipher_;
  alignas(64) std::array<uint64_t, (kMostPaddedBytes / 8) + 12> pad_{};
  std::array<std::array<Hash128, kBatchKeys>, 3> blocks_{};
  size_t waiting_ = 0;
  std::vector<Hash128> hashes_;
  size_t hashed_ = 0;  // of those
};

}  // namespace prefixsort
