#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <utility>

namespace prefixsort {

// The first bytes of a key, in a form that two vector comparisons order with no branch. The bytes lie
// backwards, so that the masks of greater and of smaller bytes compare as numbers:
//
//   the length, up to 64 | zeros | the key's first 63 bytes, backwards
class alignas(64) KeyStart {
 public:
  static constexpr size_t kBytes = 63;

  KeyStart() = default;
  // 64 bytes must be readable.
  [[gnu::always_inline]] KeyStart(const char* key, size_t length) {
    fill(key, static_cast<int8_t>(std::min(length, kBytes + 1)), std::make_index_sequence<kBytes>());
  }

  [[gnu::always_inline]] bool operator<(const KeyStart& other) const {
    return mask_of(bytes_ > other.bytes_) < mask_of(other.bytes_ > bytes_);
  }
  // With the zeros. More than `kBytes` if the two are equal.
  [[gnu::always_inline]] size_t shared_bytes(const KeyStart& other) const {
    return std::countl_one(mask_of(bytes_ == other.bytes_));
  }

 private:
  using Bytes __attribute__((ext_vector_type(64))) = int8_t;  // AVX2 compares only signed ones
  using Bits __attribute__((ext_vector_type(64))) = bool;

  template <size_t... kPlaces>
  [[gnu::always_inline]] void fill(const char* key, int8_t length, std::index_sequence<kPlaces...> /*all*/) {
    Bytes text;
    std::memcpy(&text, key, sizeof text);
    const Bytes lengths = length;
    text &= Bytes{kPlaces..., kBytes} < lengths;
    bytes_ = __builtin_shufflevector(text, lengths, 64, (kBytes - 1 - kPlaces)...) ^ int8_t{INT8_MIN};
  }
  [[gnu::always_inline]] static uint64_t mask_of(const auto& answers) {
    return __builtin_bit_cast(uint64_t, __builtin_convertvector(answers, Bits));
  }

  Bytes bytes_;
};

}  // namespace prefixsort
