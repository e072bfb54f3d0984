// Plain bits, lowest first, up to 56 at a time.

#pragma once

#include <cstdint>
#include <cstring>
#include <string_view>

namespace prefixsort::text {

// Writes up to 8 bytes past what it has been given.
class BitWriter {
 public:
  explicit BitWriter(char* out) : start_(out), at_(out) {}

  void put(uint64_t value, unsigned bits) {
    held_ |= value << held_bits_;
    held_bits_ += bits;
    std::memcpy(at_, &held_, sizeof held_);
    at_ += held_bits_ / 8;
    held_ >>= held_bits_ & ~7U;
    held_bits_ %= 8;
  }

  size_t size_bytes() const { return at_ - start_ + (held_bits_ + 7) / 8; }

 private:
  char* start_;
  char* at_;
  uint64_t held_ = 0;
  unsigned held_bits_ = 0;
};

// Yields zeros past the end.
class BitReader {
 public:
  explicit BitReader(std::string_view bytes) : bytes_(bytes) {}

  uint64_t take(unsigned bits) {
    const size_t first = taken_bits_ / 8;
    uint64_t value = 0;
    if (first + sizeof value <= bytes_.size()) [[likely]] {
      std::memcpy(&value, &bytes_[first], sizeof value);
    } else {
      for (size_t i = bytes_.size(); i > first; --i) value = value << 8 | static_cast<uint8_t>(bytes_[i - 1]);
    }
    value >>= taken_bits_ % 8;
    taken_bits_ += bits;
    return value & ((uint64_t{1} << bits) - 1);
  }

  bool done() const { return (taken_bits_ + 7) / 8 == bytes_.size(); }

 private:
  std::string_view bytes_;
  size_t taken_bits_ = 0;
};

}  // namespace prefixsort::text
