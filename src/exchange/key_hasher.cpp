#include "exchange/key_hasher.h"

#include <openssl/evp.h>
#include <cstring>
#include <span>
#include <utility>

#include "base/error.h"

namespace prefixsort {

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
  constexpr size_t kPairBytes = 16;
  Hash128 first = 0;
  Hash128 second = 0;
  const uint64_t* pad = pad_.data();
  const auto add_pair = [&](const char* bytes, size_t size) {
    std::array<uint64_t, 2> words{};
    std::memcpy(words.data(), bytes, size);
    first += static_cast<Hash128>(words[0] + pad[0]) * (words[1] + pad[1]);
    second += static_cast<Hash128>(words[0] + pad[2]) * (words[1] + pad[3]);
    pad += 2;
  };
  if (key.size() > kMostPaddedBytes) {
    first = long_keys_(key);
  } else if (key.size() >= kPairBytes) {
    const char* const last = key.data() + key.size() - kPairBytes;
    for (const char* at = key.data(); at < last; at += kPairBytes) add_pair(at, kPairBytes);
    add_pair(last, kPairBytes);
  } else if (!key.empty()) {
    add_pair(key.data(), key.size());
  }
  blocks_[0][waiting_] = key.size();
  blocks_[1][waiting_] = first;
  blocks_[2][waiting_] = second;
  if (++waiting_ == kBatchKeys) finish_batch();
}

void KeyHasher::finish_batch() {
  const size_t done = hashes_.size();
  hashes_.resize(done + waiting_);
  const std::span<Hash128> batch = std::span(hashes_).subspan(done);
  for (const auto& block : blocks_) {
    for (size_t at = 0; at < batch.size(); ++at) batch[at] ^= block[at];
    cipher_->encrypt(batch);
  }
  waiting_ = 0;
}

std::vector<Hash128> KeyHasher::take() {
  if (waiting_ > 0) finish_batch();
  return std::exchange(hashes_, {});
}

}  // namespace prefixsort
