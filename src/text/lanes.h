// Codes several streams of letters at once, each by its own automaton. They are cut into 32 *lanes*, which
// take their steps together, since one lane would wait for memory at each.

#pragma once

#include <array>

#include "text/automaton.h"
#include "text/bits.h"
#include "text/room.h"

namespace prefixsort::text {

enum Stream : uint8_t { kFieldStream, kSpellingStream, kCopyStream, kNumberStream, kStreams };
constexpr size_t kLanes = 32;
constexpr size_t kMostSeedBytes = kLanes * 2 * Automata::kSlotBits / 8;

// Each stream is followed by 64 letters that may be read or written.
struct Letters {
  std::array<uint32_t, kStreams> counts{};
  uint32_t* fields = nullptr;
  std::array<uint8_t*, kStreams> bytes{};  // of the other streams
};

class LaneCoder {
 public:
  // A lane ends with bits that it has no use for, so those carry the start of the caller's *seeds*.
  struct Packed {
    std::string_view bytes;  // which tell their own end
    size_t seeds;            // how many bytes of those it holds
  };

  Packed put(const Automata& automata, const Letters& letters, std::string_view seeds);
  // Fills the letters and kMostSeedBytes + 8 of `seeds` from the front of `packed`, after which 160 bytes may
  // be read. Throws kCorrupt, or gives wrong letters for damage.
  Packed take(const Automata& automata, std::string_view packed, const Letters& letters, char* seeds);

 private:
  Room<uint32_t> by_lane_;
  Room<uint32_t> by_step_;
  Room<char> packed_;
};

}  // namespace prefixsort::text
