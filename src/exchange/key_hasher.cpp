#include "exchange/key_hasher.h"

#include <openssl/evp.h>
#include <algorithm>
#include <cstring>
#include <utility>

#include "base/cpu.h"
#include "base/error.h"

namespace prefixsort {
namespace {

constexpr size_t kVectorBytes = 32;
using Halves __attribute__((ext_vector_type(kVectorBytes / 4))) = uint32_t;
using Words __attribute__((ext_vector_type(kVectorBytes / 8))) = uint64_t;

// Four sums of NH, each with the pad one vector further on (the Toeplitz construction). Most keys take one
// step, so the end of the loop is seldom mispredicted. The last step is filled with the key's last vector.
[[gnu::always_inline]] inline void shrink(std::string_view key, const uint64_t* pad_words, Hash128& first,
                                          Hash128& second) {
  constexpr size_t kStepBytes = 4 * kVectorBytes;
  std::array<char, kVectorBytes> padded{};
  if (key.size() < kVectorBytes) {
    key.copy(padded.data(), key.size());
    key = {padded.data(), padded.size()};
  }
  const auto* pad = reinterpret_cast<const Halves*>(pad_words);
  std::array<Words, 4> sums{};
  for (size_t step = 0; step < key.size(); step += kStepBytes) {
#pragma unroll
    for (size_t at = 0; at < kStepBytes; at += kVectorBytes, ++pad) {
      Halves text;
      std::memcpy(&text, key.data() + std::min(step + at, key.size() - kVectorBytes), sizeof text);
#pragma unroll
      for (size_t sum = 0; sum < sums.size(); ++sum) {
        const auto pairs = __builtin_bit_cast(Words, text + pad[sum]);
        sums[sum] += (pairs & UINT32_MAX) * (pairs >> 32);
      }
    }
  }
  const auto& [a, b, c, d] = sums;
  const Words ab = __builtin_shufflevector(a, b, 0, 4, 2, 6) + __builtin_shufflevector(a, b, 1, 5, 3, 7);
  const Words cd = __builtin_shufflevector(c, d, 0, 4, 2, 6) + __builtin_shufflevector(c, d, 1, 5, 3, 7);
  first = __builtin_bit_cast(Hash128, ab.lo + ab.hi);
  second = __builtin_bit_cast(Hash128, cd.lo + cd.hi);
}

}  // namespace

struct KeyHasher::Cipher {
  explicit Cipher(std::string_view key) {
    if (!context ||
        EVP_EncryptInit_ex2(context.get(), EVP_aes_128_ecb(),
                            reinterpret_cast<const unsigned char*>(key.data()), nullptr, nullptr) != 1)
      fail(Fault::kFailed, "OpenSSL cannot compute AES");
  }

  template <typename Word>
  void encrypt(std::span<Word> words) {
    auto* const bytes = reinterpret_cast<unsigned char*>(words.data());
    int size = static_cast<int>(words.size_bytes());
    if (EVP_EncryptUpdate(context.get(), bytes, &size, bytes, size) != 1)
      fail(Fault::kFailed, "OpenSSL cannot compute AES");
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context{EVP_CIPHER_CTX_new(),
                                                                          EVP_CIPHER_CTX_free};
};

// SipHash, the pad and the MAC each have a third of the secret.
KeyHasher::KeyHasher(std::string_view secret)
    : long_keys_(secret), cipher_(std::make_unique<Cipher>(secret.substr(32))) {
  for (size_t at = 0; at < pad_.size(); ++at) pad_[at] = at;
  Cipher(secret.substr(16, 16)).encrypt(std::span<uint64_t>(pad_));
}

KeyHasher::~KeyHasher() = default;

void KeyHasher::add(std::string_view key) {
  blocks_[0][waiting_] = key.size();
  Hash128& first = blocks_[1][waiting_];
  Hash128& second = blocks_[2][waiting_];
  if (key.size() > kMostPaddedBytes) {
    first = second = long_keys_(key);
  } else {
    run_fastest<shrink>(key, pad_.data(), first, second);
  }
  if (++waiting_ == kBatchKeys) finish_batch();
}

void KeyHasher::finish_batch() {
  hashes_.resize(std::max(hashes_.size(), hashed_ + waiting_));
  const std::span<Hash128> batch = std::span(hashes_).subspan(hashed_, waiting_);
  std::copy_n(blocks_[0].begin(), batch.size(), batch.begin());
  cipher_->encrypt(batch);
  for (const auto& block : std::span(blocks_).subspan(1)) {
    for (size_t at = 0; at < batch.size(); ++at) batch[at] ^= block[at];
    cipher_->encrypt(batch);
  }
  hashed_ += std::exchange(waiting_, 0);
}

std::span<const Hash128> KeyHasher::take() {
  if (waiting_ > 0) finish_batch();
  return std::span(hashes_).first(std::exchange(hashed_, 0));
}

}  // namespace prefixsort
