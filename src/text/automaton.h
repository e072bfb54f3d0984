// An entropy coder whose context is the state of a small trained automaton. Each state has a table of
// asymmetric numeral systems (tANS: Duda, 2013), whose entries also name the next state. So to read a symbol
// takes one look-up, and a few common states fit the first level of the cache.

#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/varint.h"
#include "text/context_tree.h"
#include "text/room.h"

namespace prefixsort::text {

class Automaton {
 public:
  static constexpr size_t kMostStates = 191;
  // The commonest symbols have a *letter* each. Letter 0 is for all others, and so always escapes.
  static constexpr size_t kMostLetters = 1024;
  static constexpr unsigned kSlotBits = 9;
  static constexpr uint32_t kSlots = 1U << kSlotBits;  // of each state
  static constexpr unsigned kMostEscapeBits = 12;

  struct Workspace {
    Room<uint16_t> path;
    Room<char> bits;
    Room<char> escapes;
  };

  Automaton() = default;
  // Reads what `train_automaton` wrote. Throws kCorrupt. Writer and reader must agree on how many symbols
  // are worth cutting into lanes, which cost 4 bytes.
  explicit Automaton(ByteReader& stored, size_t least_symbols_in_lanes = 256);

  // Appends the symbols, of kSymbolBits at most, in a form that tells its own end.
  template <typename Symbol>
  void put(std::span<const Symbol> symbols, Workspace& space, std::string& out) const;
  // Fills `symbols` from the front of `packed`, after which 16 bytes may be read. Wide ones come with
  // their mark << 24. Throws kCorrupt, or gives wrong symbols for damage.
  template <typename Symbol>
  void take(ByteReader& packed, std::span<Symbol> symbols) const;

  // A symbol as one byte, for the contexts of other coders.
  uint8_t mark_of(uint32_t symbol) const { return std::min<uint32_t>(letter_of(symbol), UINT8_MAX); }
  size_t memory_bytes() const;

 private:
  struct Letter {
    uint16_t escape_code;
    uint8_t escape_bits;
    uint8_t home;  // the next state, unless a transition names another
  };

  // A letter's slots in a state.
  struct Share {
    uint32_t bits_bias;   // added to a lane's value, it gives the number of bits to write, << 16
    uint32_t first_slot;  // less their number
  };

  void add_letter(uint32_t symbol);
  void add_state(size_t state, size_t states, ByteReader& stored);
  uint32_t letter_of(uint32_t symbol) const { return letter_by_symbol_[rows_[symbol >> 8] + (symbol & 255)]; }
  template <typename Symbol, size_t kLanes>
  static void put_lanes(const Automaton& self, std::span<const Symbol> symbols, Workspace& space,
                        std::string& out);
  template <typename Symbol, size_t kLanes>
  static void take_lanes(const Automaton& self, ByteReader& packed, std::span<Symbol> symbols);

  size_t least_symbols_in_lanes_ = 0;
  std::vector<Letter> letters_;
  // For writing.
  std::array<uint32_t, 1U << (kSymbolBits - 8)> rows_{};
  std::vector<uint16_t> letter_by_symbol_ = std::vector<uint16_t>(256);
  // By state and letter: a transition, or just the letter if it escapes. The escape's transition ends the
  // row.
  std::vector<uint16_t> expected_;
  std::vector<uint32_t> next_rows_ = std::vector<uint32_t>(kMostLetters);  // by those
  std::vector<Share> shares_ = std::vector<Share>(kMostLetters);
  std::vector<uint16_t> values_;  // by state and slot, in order of letter
  // For reading.
  std::vector<uint32_t>
      steps_;  // by state and value: letter:10 | the next state and value:18 | bits to add:4
  std::vector<uint32_t> symbols_;  // by letter
  std::vector<uint16_t> escaped_;  // by the next bits: a letter
};

// Appends the stored form of an automaton that should code such symbols short. Each byte of it must save
// `price_bits` on them. If there are `bits`, they get about what each of the symbols would take.
void train_automaton(std::span<const uint32_t> symbols, float price_bits, int rounds, std::string& out,
                     std::vector<float>* bits = nullptr);

}  // namespace prefixsort::text
