// An entropy code whose context is the state of a small trained automaton. Each state has a Huffman code,
// whose table also names the next state. So to read a letter takes one look-up. A letter that its state does
// not expect *escapes* to a code that has all letters.

#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/varint.h"

namespace prefixsort::text {

struct Automaton {
  static constexpr uint32_t kMostStates = 64;
  static constexpr uint32_t kMostLetters = 1024;
  static constexpr unsigned kCodeBits = 9;  // at most, as are the next two
  static constexpr unsigned kEscapedBits = 12;
  static constexpr unsigned kIndexBits = 11;  // plain ones, that follow a letter's code
  static constexpr uint32_t kSlots = 1U << kCodeBits;
  static constexpr uint32_t kEscapes = 1U << 15;
  static constexpr uint32_t kMarked = 1U << 21;
  static constexpr unsigned kLetterShift = 22;

  Automaton() = default;
  // Reads what `train_automaton` wrote. `traits` has each letter's index bits, and perhaps kMarked.
  // Throws kCorrupt.
  Automaton(std::span<const uint32_t> traits, ByteReader& stored);
  size_t memory_bytes() const;  // with the moves
  void make_moves();

  size_t letters = 0;
  unsigned state_bits = 0;
  // For reading, by state and the next bits:
  //   letter:10 | kMarked:1 | the code's bits:5 | kEscapes:1 | the next state:6 | bits with the index:9
  std::vector<uint32_t> steps;
  std::vector<uint32_t> escaped_steps;
  // For writing, by letter and state:  code:21 | its bits:5 | the next state:6
  std::vector<uint32_t> moves;
};

struct StoredState {
  // Throws kCorrupt.
  StoredState(std::string_view homes, size_t states, uint32_t most_level, ByteReader& stored);

  std::vector<uint32_t> letters;
  // By letter, and then for the escape.
  std::string levels;
  std::vector<uint32_t> nexts;
};

struct AutomatonLimits {
  size_t letters;
  size_t most_states;
  float price_bits;  // that each stored byte must save on the sample
  int rounds;
};

// Appends the stored form of an automaton that should code such letters short. If there are `bits`, they get
// about what each letter of the sample would take.
void train_automaton(std::span<const uint16_t> sample, const AutomatonLimits& limits, std::string& out,
                     std::vector<float>* bits = nullptr);

}  // namespace prefixsort::text
