// An entropy code whose context is the state of a small trained automaton. Each state has a table of
// asymmetric numeral systems (tANS: Duda, 2013), whose entries also name the next state. So to read a letter
// takes one look-up. A letter that its state does not expect *escapes* to a state that expects more.

#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/varint.h"

namespace prefixsort::text {

// Several automata in the same tables, so that one vector can follow them all.
struct Automata {
  static constexpr size_t kMostStates = 191;  // of each
  static constexpr uint32_t kEscape = 1023;   // and the most letters
  static constexpr size_t kMostStepsOfLetter = 5;
  static constexpr unsigned kSlotBits = 9;
  static constexpr uint32_t kSlots = 1U << kSlotBits;  // of each state, and the most states in all
  static constexpr unsigned kLetterShift = 22;

  struct Member {
    uint32_t first_state;
    uint32_t first_escape_state;
    uint32_t states;
    uint32_t first_move;
  };

  // Reads what `train_automaton` wrote. Throws kCorrupt.
  void add(size_t letters, ByteReader& stored);
  void add(std::string_view escape_levels, std::string_view homes, ByteReader& stored);
  size_t memory_bytes() const;  // with the moves
  void make_moves();

  std::vector<Member> members;
  size_t move_count = 0;
  // For writing, by letter and state:
  //   the most bits to write:4 | the letter's slots:10 | the first of them:9 | the next state:9
  std::vector<uint32_t> moves;
  std::vector<uint16_t> values;  // by state and slot
  // For reading, by state and value:
  //   letter:10 | the next state and value:18 | bits to add:4
  std::vector<uint32_t> steps;
};

// Counts are stored as logarithms, in thirds of a bit.
constexpr unsigned kLevelsPerBit = 3;
constexpr unsigned kMostLevel = 24 * kLevelsPerBit;
uint32_t count_of_level(unsigned level);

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
