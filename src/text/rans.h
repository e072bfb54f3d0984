// Range asymmetric numeral systems (Duda, 2013), with a 64-bit state and 32-bit words. A stream is
//
//   final state, 5 to 8 bytes (the stream's length tells how many)   words, in reading order
//
// The state starts at zero, so a stream wastes less than a byte or so: blocks can be tiny.

#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>

namespace prefixsort::text {

static_assert(std::endian::native == std::endian::little);

// A symbol that owns `width` of 2^scale_bits slots from `start`, then `extra_bits` plain bits. The two
// bit counts add up to at most 31.
struct Step {
  uint32_t extra;
  uint32_t start;
  uint16_t width;
  uint8_t scale_bits;
  uint8_t extra_bits;
};

// Writes the steps as a stream that ends at `end`, and returns its start. Needs 4 bytes a step, plus 12.
inline char* write_steps(std::span<const Step> steps, char* end) {
  uint64_t state = 0;
  for (size_t i = steps.size(); i-- > 0;) {
    const Step step = steps[i];
    const bool full = state >> (63 - step.scale_bits - step.extra_bits) >> 1 >= step.width;
    std::memcpy(end - 4, &state, 4);
    end -= full ? 4 : 0;
    state >>= full ? 32 : 0;
    const uint64_t quotient = state / step.width;
    state = (((quotient << step.extra_bits) | step.extra) << step.scale_bits) + state % step.width + step.start;
  }
  const size_t state_bytes = std::max<size_t>(5, (std::bit_width(state) + 7) / 8);
  std::memcpy(end - state_bytes, &state, state_bytes);
  return end - state_bytes;
}

// Reads any bytes without overrun. Past the end it yields arbitrary symbols.
class StepReader {
 public:
  explicit StepReader(std::string_view stream) : at_(stream.data()), end_(at_ + stream.size()) {
    const size_t state_bytes = stream.size() < 5 ? stream.size() : 5 + (stream.size() - 5) % 4;
    for (size_t i = 0; i < state_bytes; ++i) state_ |= uint64_t{static_cast<uint8_t>(*at_++)} << (8 * i);
  }

  uint32_t peek(unsigned bits) const { return state_ & ((uint64_t{1} << bits) - 1); }

  // Takes a step in two halves, because only its symbol tells how many extra bits it has.
  void take_symbol(unsigned scale_bits, uint32_t start, uint32_t width) {
    offset_ = peek(scale_bits) - start;
    width_ = width;
    state_ >>= scale_bits;
  }
  uint32_t take_extra(unsigned bits) {
    const uint32_t extra = peek(bits);
    state_ = (state_ >> bits) * width_ + offset_;
    refill();
    return extra;
  }

  // A step of plain bits alone.
  uint32_t take_bits(unsigned bits) {
    take_symbol(0, 0, 1);
    return take_extra(bits);
  }

  // True once exactly what was written has been read.
  bool done() const { return at_ == end_ && state_ == 0; }

 private:
  void refill() {
    if (at_ == end_) [[unlikely]]
      return;
    uint32_t word = 0;
    std::memcpy(&word, at_, 4);
    const uint64_t low = state_ >> 32 == 0;
    state_ = state_ << (low * 32) | (word & -low);
    at_ += low * 4;
  }

  const char* at_;
  const char* end_;
  uint64_t state_ = 0;
  uint32_t offset_ = 0;
  uint32_t width_ = 1;
};

}  // namespace prefixsort::text
