#include "exchange/key_hasher.h"

#include <openssl/evp.h>
#include <cstring>
#include <utility>
#ifdef __x86_64__
#include <immintrin.h>
#endif

#include "base/cpu.h"
#include "base/error.h"

namespace prefixsort {
namespace {

// Most keys take one step, so the end of the loop is seldom mispredicted. The last is filled with zeros.
constexpr size_t kStepBytes = 128;
constexpr size_t kLanes = 8;
using Halves __attribute__((ext_vector_type(2 * kLanes))) = uint32_t;
using Words __attribute__((ext_vector_type(kLanes))) = uint64_t;
using Step = std::array<Halves, 2>;

// Four sums of NH. Each takes the pad one vector further on than the last (the Toeplitz construction).
class Nh {
 public:
  explicit Nh(const uint64_t* pad) : pad_(reinterpret_cast<const Halves*>(pad)) {}

  [[gnu::always_inline]] void add(const Step& step) {
#pragma unroll
    for (const Halves& text : step) {
#pragma unroll
      for (size_t sum = 0; sum < sums_.size(); ++sum) {
        const auto pairs = __builtin_bit_cast(Words, text + pad_[sum]);
        sums_[sum] += (pairs & UINT32_MAX) * (pairs >> 32);
      }
      ++pad_;
    }
  }

  [[gnu::always_inline]] void finish(Hash128& first, Hash128& second) const {
    const auto& [a, b, c, d] = sums_;
    const Words ab = __builtin_shufflevector(a, b, 0, 8, 2, 10, 4, 12, 6, 14) +
                     __builtin_shufflevector(a, b, 1, 9, 3, 11, 5, 13, 7, 15);
    const Words cd = __builtin_shufflevector(c, d, 0, 8, 2, 10, 4, 12, 6, 14) +
                     __builtin_shufflevector(c, d, 1, 9, 3, 11, 5, 13, 7, 15);
    const Words all = __builtin_shufflevector(ab, cd, 0, 1, 8, 9, 4, 5, 12, 13) +
                      __builtin_shufflevector(ab, cd, 2, 3, 10, 11, 6, 7, 14, 15);
    const auto sums = all.lo + all.hi;
    first = __builtin_bit_cast(Hash128, sums.lo);
    second = __builtin_bit_cast(Hash128, sums.hi);
  }

 private:
  const Halves* pad_;
  std::array<Words, 4> sums_{};
};

[[gnu::always_inline]] inline void shrink(std::string_view key, const uint64_t* pad, Hash128& first,
                                          Hash128& second) {
  Nh nh(pad);
  for (Step step; key.size() >= kStepBytes; key.remove_prefix(kStepBytes)) {
    std::memcpy(&step, key.data(), kStepBytes);
    nh.add(step);
  }
  if (!key.empty()) {
    Step last{};
    std::memcpy(&last, key.data(), key.size());
    nh.add(last);
  }
  nh.finish(first, second);
}

#ifdef __x86_64__
// The same, without the copy.
[[gnu::target("arch=x86-64-v4"), clang::min_vector_width(512)]] void shrink_with_masks(std::string_view key,
                                                                                       const uint64_t* pad,
                                                                                       Hash128& first,
                                                                                       Hash128& second) {
  Nh nh(pad);
  for (size_t at = 0; at < key.size(); at += kStepBytes) {
    const auto bytes = static_cast<unsigned>(std::min(key.size() - at, kStepBytes));
    const unsigned low_bytes = std::min(bytes, 64U);
    const char* const text = key.data() + at;
    const __m512i low = _mm512_maskz_loadu_epi8(_bzhi_u64(UINT64_MAX, low_bytes), text);
    const __m512i high = _mm512_maskz_loadu_epi8(_bzhi_u64(UINT64_MAX, bytes - low_bytes), text + low_bytes);
    nh.add({__builtin_bit_cast(Halves, low), __builtin_bit_cast(Halves, high)});
  }
  nh.finish(first, second);
}
#endif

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
#ifdef __x86_64__
  } else if (cpu_level == CpuLevel::kAvx512) {
    shrink_with_masks(key, pad_.data(), first, second);
#endif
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
