#include "exchange/key_hasher.h"

#include <openssl/evp.h>
#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/cpu.h"
#include "base/error.h"

namespace prefixsort {
namespace {

constexpr size_t kVectorBytes = 32;
using Block __attribute__((ext_vector_type(2))) = uint64_t;
using Halves __attribute__((ext_vector_type(kVectorBytes / 4))) = uint32_t;
using Words __attribute__((ext_vector_type(kVectorBytes / 8))) = uint64_t;
using WideHalves __attribute__((ext_vector_type(kVectorBytes / 2))) = uint32_t;
using WideWords __attribute__((ext_vector_type(kVectorBytes / 4))) = uint64_t;

// Four sums of NH, each with the pad one vector further on (the Toeplitz construction). Most keys take one
// step, so the end of the loop is seldom mispredicted. The last step is filled with the key's last vector.
[[gnu::always_inline]] inline void shrink(std::string_view key, const uint64_t* pad_words, Block& first,
                                          Block& second) {
  constexpr size_t kStepBytes = 4 * kVectorBytes;
  std::array<char, kVectorBytes> padded{};
  if (key.size() < kVectorBytes) {
    key.copy(padded.data(), key.size());
    key = {padded.data(), padded.size()};
  }
  const auto* pad = reinterpret_cast<const Halves*>(pad_words);
  std::array<WideWords, 2> sums{};
  for (size_t step = 0; step < key.size(); step += kStepBytes) {
#pragma unroll
    for (size_t at = 0; at < kStepBytes; at += kVectorBytes, ++pad) {
      Halves text;
      std::memcpy(&text, key.data() + std::min(step + at, key.size() - kVectorBytes), sizeof text);
#pragma unroll
      for (size_t sum = 0; sum < sums.size(); ++sum) {
        WideHalves pads;
        std::memcpy(&pads, pad + (2 * sum), sizeof pads);
        const auto pairs = __builtin_bit_cast(WideWords, text.s0123456701234567 + pads);
        sums[sum] += (pairs & UINT32_MAX) * (pairs >> 32);
      }
    }
  }
  const WideWords halved = __builtin_shufflevector(sums[0], sums[1], 0, 4, 8, 12, 1, 5, 9, 13) +
                           __builtin_shufflevector(sums[0], sums[1], 2, 6, 10, 14, 3, 7, 11, 15);
  const Words all = halved.lo + halved.hi;
  first = all.lo;
  second = all.hi;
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

#ifdef __x86_64__
// A call of OpenSSL costs more than a whole hash does with the processor's AES inlined.
struct KeyHasher::Instructions {
  [[gnu::target("aes,ssse3")]] static void expand(std::string_view secret, std::span<Hash128> round_keys) {
    constexpr int kRotatedLastWord = 0x0c0f0e0d;
    __m128i key = _mm_loadu_si128(reinterpret_cast<const __m128i*>(secret.data()));
    for (int constant = 1; Hash128 & round_key : round_keys) {
      round_key = __builtin_bit_cast(Hash128, key);
      const __m128i mixed = _mm_aesenclast_si128(_mm_shuffle_epi8(key, _mm_set1_epi32(kRotatedLastWord)),
                                                 _mm_set1_epi32(constant));
      key ^= _mm_slli_si128(key, 4);
      key ^= _mm_slli_si128(key, 8) ^ mixed;
      constant = (constant << 1) ^ (constant < 0x80 ? 0 : 0x11b);
    }
  }

  [[gnu::always_inline, gnu::target("aes")]] static Hash128 hash(KeyHasher& hasher, std::string_view key) {
    std::array<Block, 2> blocks;
    shrink(key, hasher.pad_.data(), blocks[0], blocks[1]);
    const auto* round_keys = reinterpret_cast<const __m128i*>(hasher.round_keys_.data());
    auto state = __builtin_bit_cast(__m128i, hasher.lengths_[key.size()]);
#pragma unroll
    for (const Block& block : blocks) {
      state ^= __builtin_bit_cast(__m128i, block) ^ round_keys[0];
#pragma unroll
      for (size_t round = 1; round < 10; ++round) state = _mm_aesenc_si128(state, round_keys[round]);
      state = _mm_aesenclast_si128(state, round_keys[10]);
    }
    return __builtin_bit_cast(Hash128, state);
  }
  [[gnu::target("arch=x86-64-v3,aes")]] static Hash128 with_avx2(KeyHasher& hasher, std::string_view key) {
    return hash(hasher, key);
  }
  [[gnu::target("arch=x86-64-v4,aes"), clang::min_vector_width(512)]] static Hash128 with_avx512(
      KeyHasher& hasher, std::string_view key) {
    return hash(hasher, key);
  }
};
#endif

// SipHash, the pad and the MAC each have a third of the secret.
KeyHasher::KeyHasher(std::string_view secret)
    : long_keys_(secret), cipher_(std::make_unique<Cipher>(secret.substr(32))) {
  for (size_t at = 0; at < pad_.size(); ++at) pad_[at] = at;
  Cipher(secret.substr(16, 16)).encrypt(std::span<uint64_t>(pad_));
#ifdef __x86_64__
  if (cpu_level == CpuLevel::kBase || !__builtin_cpu_supports("aes")) return;
  for (size_t at = 0; at < lengths_.size(); ++at) lengths_[at] = at;
  cipher_->encrypt(std::span<Hash128>(lengths_));
  Instructions::expand(secret.substr(32), round_keys_);
  hash_short_ = cpu_level == CpuLevel::kAvx512 ? Instructions::with_avx512 : Instructions::with_avx2;
#endif
}

KeyHasher::~KeyHasher() = default;

Hash128 KeyHasher::hash_anywhere(KeyHasher& hasher, std::string_view key) {
  std::array<Block, 3> blocks{Block{key.size(), 0}};
  if (key.size() > kMostPaddedBytes) {
    blocks[1] = blocks[2] = __builtin_bit_cast(Block, hasher.long_keys_(key));
  } else {
    run_fastest<shrink>(key, hasher.pad_.data(), blocks[1], blocks[2]);
  }
  Hash128 state = 0;
  for (const Block& block : blocks) {
    state ^= __builtin_bit_cast(Hash128, block);
    hasher.cipher_->encrypt(std::span(&state, 1));
  }
  return state;
}

}  // namespace prefixsort
