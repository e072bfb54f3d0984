// Plain bits, lowest first, up to 56 at a time.

#pragma once

#include <bit>
#include <cstdint>
#include <cstring>

namespace prefixsort::text {

inline uint64_t low_bits(uint64_t value, unsigned bits) { return value & ((uint64_t{1} << bits) - 1); }

// The 57 or more bits from number `first` on.
inline uint64_t bits_at(const void* bytes, size_t first) {
  uint64_t value = 0;
  std::memcpy(&value, static_cast<const char*>(bytes) + first / 8, sizeof value);
  return value >> first % 8;
}

// Lists `first` plus the place of each set bit, and returns the list's end. It writes up to four too many,
// since a branch for each would be mispredicted.
template <typename Place>
[[gnu::always_inline]] inline Place* list_bits(uint64_t bits, size_t first, Place* out) {
  Place* const end = out + std::popcount(bits);
  do {
#pragma unroll
    for (int i = 0; i < 4; ++i, bits &= bits - 1) *out++ = static_cast<Place>(first + std::countr_zero(bits));
  } while (bits != 0);
  return end;
}

// Writes up to 8 bytes past what it has been given.
class BitWriter {
 public:
  explicit BitWriter(char* out) : at_(out) {}

  void put(uint64_t value, unsigned bits) {
    hold(value, bits);
    std::memcpy(at_, &held_, sizeof held_);
    at_ += held_bits_ / 8;
    held_ >>= held_bits_ & ~7U;
    held_bits_ %= 8;
  }

  // As `put`, which must follow within 56 bits.
  void hold(uint64_t value, unsigned bits) {
    held_ |= value << held_bits_;
    held_bits_ += bits;
  }

  // For a caller that writes many bits itself, after those that are held, and then has them adopted.
  char* next_byte() const { return at_; }
  uint64_t held() const { return held_; }
  unsigned held_bits() const { return held_bits_; }
  void adopt(size_t bits) {
    at_ += (held_bits_ + bits) / 8;
    held_bits_ = (held_bits_ + bits) % 8;
    held_ = low_bits(static_cast<uint8_t>(*at_), held_bits_);
    *at_ = static_cast<char>(held_);
  }

  const char* end() const { return at_ + (held_bits_ + 7) / 8; }

 private:
  char* at_;
  uint64_t held_ = 0;
  unsigned held_bits_ = 0;
};

// Knows no end: the caller sees to it that there is enough to read, and 8 bytes more.
class BitReader {
 public:
  explicit BitReader(const char* bytes) : bytes_(bytes) {}

  // The next 57 bits or more, after some bytes.
  uint64_t peek(size_t passed_bytes = 0) const { return bits_at(bytes_ + passed_bytes, taken_bits_); }
  void skip(unsigned bits) { taken_bits_ += bits; }
  uint64_t take(unsigned bits) {
    const uint64_t value = low_bits(peek(), bits);
    skip(bits);
    return value;
  }

  const char* next_byte() const { return bytes_ + (taken_bits_ / 8); }
  unsigned bits_taken_of_next_byte() const { return taken_bits_ % 8; }
  size_t taken_bytes() const { return (taken_bits_ + 7) / 8; }

 private:
  const char* bytes_;
  size_t taken_bits_ = 0;
};

}  // namespace prefixsort::text
