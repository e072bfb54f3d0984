// Range asymmetric numeral systems (Duda, 2013), with a 64-bit state and 32-bit words. A stream is
//
//   final state, 5 to 8 bytes (the stream's length tells how many)   words, in reading order
//
// The state starts at zero, so a stream wastes about a byte, and blocks can be tiny.

#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>

namespace prefixsort::text {

static_assert(std::endian::native == std::endian::little);

// A symbol's chance: it owns `width` of 2^scale_bits slots, from `start`.
struct Share {
  uint32_t start;
  uint32_t width;
  uint32_t scale_bits;
};

// Turns counts, out of `total`, into widths. A count of 0 stays 0, and at least one slot is left over.
void scale_to_widths(std::span<uint32_t> counts, size_t total, unsigned scale_bits);

// Takes symbols last first, and fills its room from the end.
class RansWriter {
 public:
  static constexpr size_t kLeastRoomBytes = 16;

  explicit RansWriter(std::span<char> room)
      : limit_(room.data() + sizeof state_), at_(room.data() + room.size()), end_(at_) {}

  void put(Share share) {
    const uint64_t full = state_ >> (64 - share.scale_bits) >= share.width;
    std::memcpy(at_ - 4, &state_, 4);
    at_ = std::max(at_ - full * 4, limit_);
    state_ >>= full * 32;
    state_ = (state_ / share.width << share.scale_bits) + state_ % share.width + share.start;
  }

  // Returns the stream, or nothing if the room ran out.
  std::string_view finish() {
    if (at_ == limit_) return {};
    const size_t state_bytes = std::max<size_t>(5, (std::bit_width(state_) + 7) / 8);
    std::memcpy(at_ - state_bytes, &state_, state_bytes);
    return {at_ - state_bytes, end_};
  }

 private:
  uint64_t state_ = 0;
  char* limit_;
  char* at_;
  char* end_;
};

// Reads any bytes without overrun. Past the end it yields arbitrary symbols.
class RansReader {
 public:
  RansReader() = default;
  explicit RansReader(std::string_view stream) : at_(stream.data()), end_(at_ + stream.size()) {
    const size_t state_bytes = stream.size() < 5 ? stream.size() : 5 + (stream.size() - 5) % 4;
    for (size_t i = 0; i < state_bytes; ++i) state_ |= uint64_t{static_cast<uint8_t>(*at_++)} << (8 * i);
  }

  uint32_t slot(unsigned scale_bits) const { return state_ & ((uint64_t{1} << scale_bits) - 1); }

  void take(Share share) {
    state_ = (state_ >> share.scale_bits) * share.width + slot(share.scale_bits) - share.start;
    if (at_ == end_) [[unlikely]]
      return;
    uint32_t word = 0;
    std::memcpy(&word, at_, 4);
    const bool low = state_ >> 32 == 0;
    state_ = __builtin_unpredictable(low) ? state_ << 32 | word : state_;
    at_ += low ? 4 : 0;
  }

  // True once exactly what was written has been read.
  bool done() const { return at_ == end_ && state_ == 0; }

 private:
  uint64_t state_ = 0;
  const char* at_ = nullptr;
  const char* end_ = nullptr;
};

}  // namespace prefixsort::text
