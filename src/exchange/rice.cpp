#include "exchange/rice.h"

#include <bit>
#include <cstring>

namespace prefixsort {
namespace {

constexpr unsigned kMostLowBits = 48;

uint64_t low_bits(uint64_t value, unsigned count) { return value & ((uint64_t{1} << count) - 1); }

// At least 57 bits from that place on, and zeros past the end.
uint64_t peek(std::string_view bits, uint64_t place) {
  uint64_t word = 0;
  if (place / 8 + sizeof word <= bits.size()) [[likely]] {
    std::memcpy(&word, bits.data() + (place / 8), sizeof word);
  } else if (place / 8 < bits.size()) {
    std::memcpy(&word, bits.data() + (place / 8), bits.size() - (place / 8));
  } else {
    fail(Fault::kCorrupt, "a list of numbers is cut short");
  }
  return word >> (place % 8);
}

}  // namespace

void append_rice(std::span<const uint64_t> numbers, std::string& out) {
  append_varint(out, numbers.size());
  if (numbers.empty()) return;
  const uint64_t span = numbers.back() - numbers.front();
  const auto k = std::min<unsigned>(std::bit_width(span / numbers.size() / 2), kMostLowBits);
  std::string bits((((span >> k) + (numbers.size() * (k + 1))) / 8) + 16, '\0');
  uint64_t place = 0;
  for (size_t at = 1; at < numbers.size(); ++at) {
    const uint64_t gap = numbers[at] - numbers[at - 1];
    place += gap >> k;
    // Only the first of these bytes can have bits already.
    const uint64_t word =
        static_cast<uint8_t>(bits[place / 8]) | (((low_bits(gap, k) << 1) | 1) << (place % 8));
    std::memcpy(&bits[place / 8], &word, sizeof word);
    place += k + 1;
  }
  bits.resize((place + 7) / 8);
  append_varint(out, numbers.front());
  append_varint(out, k);
  append_varint(out, bits.size());
  out += bits;
}

void read_rice(ByteReader& fields, std::vector<uint64_t>& numbers) {
  constexpr unsigned kSureBits = 56;
  numbers.clear();
  const uint64_t count = fields.varint();
  if (count == 0) return;
  numbers.push_back(fields.varint());
  const auto k = static_cast<unsigned>(std::min<uint64_t>(fields.varint(), kMostLowBits));
  const std::string_view bits = fields.sized();
  for (uint64_t place = 0; numbers.size() < count;) {
    const uint64_t start = place;
    while (low_bits(peek(bits, place), kSureBits) == 0) place += kSureBits;
    place += static_cast<uint64_t>(std::countr_zero(peek(bits, place)));
    numbers.push_back(numbers.back() + ((place - start) << k) + low_bits(peek(bits, place) >> 1, k));
    place += k + 1;
  }
}

}  // namespace prefixsort
