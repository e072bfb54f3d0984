#include "format/field_repeats.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/cpu.h"
#include "base/error.h"
#include "text/bits.h"
#include "text/room.h"
#include "text/window.h"

namespace prefixsort {
namespace {

using text::bits_at;
using Ahead = text::Window<uint64_t>;
using Behind = text::Window<uint16_t>;

constexpr size_t kLeastRepeatBytes = 6;
constexpr unsigned kHashBits = 12;

// A bit for each byte that follows a letter or digit and is neither.
using Ends = std::array<uint64_t, (kMostFieldTextBytes / 64) + 1>;

[[gnu::always_inline]] inline void mark_ends(std::string_view text, Ends& ends) {
  uint64_t last = 0;
  for (size_t chunk = 0; chunk < text.size() / 64; ++chunk) {
    const Ahead bytes(text.data() + (64 * chunk));
    const uint64_t inside = bytes.within('0', '9') | bytes.within('a', 'z') | bytes.within('A', 'Z');
    ends[chunk] = ~inside & (inside << 1 | last >> 63);
    last = inside;
  }
}

// Returns the end of the repeats.
[[gnu::always_inline]] inline Repeat* search(std::string_view text, Repeat* out) {
  constexpr size_t kStrideBytes = 56;
  Ends ends;
  mark_ends(text, ends);
  const auto start_at = [&](size_t at) {
    return bits_at(text.data() + at, 0) << (64 - (8 * kLeastRepeatBytes));
  };
  std::array<uint16_t, 1U << kHashBits> latest{};  // the low bits of a place
  const size_t stop = std::max(text.size(), 2 * sizeof(Ahead)) - (2 * sizeof(Ahead));
  size_t done = 0;
  for (size_t next = sizeof(Behind); next < stop;) {
    const size_t first = std::exchange(next, next + kStrideBytes);
    for (uint64_t bits = text::low_bits(bits_at(ends.data(), first), kStrideBytes); bits != 0;
         bits &= bits - 1) {
      const size_t at = first + std::countr_zero(bits);
      const uint64_t start = start_at(at);
      const uint16_t distance =
          at - std::exchange(latest[start * 0x9e3779b97f4a7c15 >> (64 - kHashBits)], at);
      if (start_at(at - distance) != start || distance == 0 || at - distance < sizeof(Behind)) continue;
      const char* const here = text.data() + at;
      size_t bytes = 0;
      for (size_t step = sizeof(Ahead); step == sizeof(Ahead) && at + bytes + step <= text.size();
           bytes += step)
        step = std::countr_one(Ahead(here + bytes).equal(Ahead(here + bytes - distance)));
      const char* const before = here - sizeof(Behind);
      const size_t earlier_bytes =
          std::min<size_t>(at - done, std::countl_one(Behind(before).equal(Behind(before - distance))));
      *out++ = {distance, static_cast<uint32_t>(at - earlier_bytes - done),
                static_cast<uint32_t>(earlier_bytes + bytes)};
      next = done = at + bytes;
      break;
    }
  }
  *out++ = {.literal_bytes = static_cast<uint32_t>(text.size() - done)};
  return out;
}

}  // namespace

std::span<const Repeat> find_field_repeats(std::string_view text) {
  invariant(text.size() <= kMostFieldTextBytes, "a text fits the marks of its fields");
  thread_local text::Room<Repeat> room;
  Repeat* const repeats = room.make((text.size() / kLeastRepeatBytes) + 1);
  return {repeats, run_fastest<search>(text, repeats)};
}

}  // namespace prefixsort
