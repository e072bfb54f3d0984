// Codes a stream of letters by its automaton. It is cut into four *lanes*, which take their steps together,
// since one lane would wait for memory at each.

#pragma once

#include "text/automaton.h"
#include "text/room.h"

namespace prefixsort::text {

// A field's letter and index:  letter:10 | Automaton::kMarked:1 | for the coder:5 | index:16
// To be written, it has the number of the index's bits in place of the 5.
using Token = uint32_t;

class LaneWriter {
 public:
  // `Letter` is Token or uint8_t. 16 more letters may be read.
  template <typename Letter>
  void put(const Automaton& automaton, std::span<const Letter> letters, std::string& out);

 private:
  Room<uint32_t> moves_;
  Room<char> lanes_;
};

// 64 more bytes may be read. Throws kCorrupt, or gives wrong letters for damage.
template <typename Letter>
void take_lanes(const Automaton& automaton, ByteReader& packed, std::span<Letter> letters);

}  // namespace prefixsort::text
