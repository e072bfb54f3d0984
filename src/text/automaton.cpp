// A stored automaton. Numbers are varints, and `bytes` is one for each letter.
//
//   automaton  bytes: the length of its code after an escape   bytes: its home   states   each state
//   state      count   count x letters skipped   (count + 1) x level, which is the length of its code
//              count x (1 + the next state, or 0 for the letter's home)
//
// A state's last level is that of its escape. An escaped letter leads to its home.

#include "text/automaton.h"

#include <algorithm>
#include <bit>

#include "text/prefix_code.h"

namespace prefixsort::text {
namespace {

void require(bool holds) {
  if (!holds) fail(Fault::kCorrupt, "a text model's automaton is damaged");
}

uint64_t number_below(uint64_t limit, ByteReader& stored) {
  const uint64_t number = stored.varint();
  require(number < limit);
  return number;
}

// Appends a table of `step_of` each code's number, with the code's length added.
void add_table(std::string_view lengths, unsigned most_bits, auto step_of, std::vector<uint32_t>& steps) {
  const size_t first = steps.size();
  steps.resize(first + (size_t{1} << most_bits));
  for (size_t number = 0; const uint16_t code : codes_of(lengths, most_bits)) {
    const uint8_t bits = lengths[number];
    const uint32_t step = step_of(number++) + (bits << 16) + bits;
    for (size_t at = first + code; at < steps.size(); at += size_t{1} << bits) steps[at] = step;
  }
}

// Calls `visit(step, code, its bits)` for each code of a table.
void for_each_code(std::span<const uint32_t> steps, auto visit) {
  for (uint32_t code = 0; code < steps.size(); ++code)
    if (const uint32_t bits = steps[code] >> 16 & 31; code >> bits == 0) visit(steps[code], code, bits);
}

}  // namespace

StoredState::StoredState(std::string_view homes, size_t states, uint32_t most_level, ByteReader& stored) {
  const size_t count = number_below(256, stored);
  for (uint64_t letter = 0; letters.size() < count; letters.push_back(letter++))
    letter += number_below(homes.size() - letter, stored);
  while (levels.size() <= count) levels += static_cast<char>(number_below(most_level + 1, stored));
  for (const uint32_t letter : letters) {
    const uint64_t named = number_below(states + 1, stored);
    nexts.push_back(named > 0 ? named - 1 : static_cast<uint8_t>(homes[letter]));
  }
  nexts.push_back(0);
}

Automaton::Automaton(std::span<const uint32_t> traits, ByteReader& stored) : letters(traits.size()) {
  const std::string_view escaped_lengths = stored.bytes(letters);
  const std::string_view homes = stored.bytes(letters);
  const size_t states = number_below(kMostStates + 1, stored);
  require(std::ranges::all_of(homes, [&](uint8_t home) { return home < states; }));
  state_bits = std::bit_width(states - 1);
  const auto step_of = [&](uint32_t letter, uint32_t next) {
    return letter << kLetterShift | next << kCodeBits | traits[letter];
  };
  add_table(escaped_lengths, kEscapedBits, [&](size_t at) { return step_of(at, homes[at]); }, escaped_steps);
  steps.reserve(states * kSlots);
  while (steps.size() < states * kSlots) {
    const StoredState state(homes, states, kCodeBits, stored);
    const auto step_at = [&](size_t at) {
      return at < state.letters.size() ? step_of(state.letters[at], state.nexts[at]) : kEscapes;
    };
    add_table(state.levels, kCodeBits, step_at, steps);
  }
}

void Automaton::make_moves() {
  moves.resize(letters << state_bits);
  for (size_t state = 0; state < steps.size() / kSlots; ++state) {
    const auto add = [&](uint32_t step, uint32_t code, uint32_t bits) {
      if ((step & kEscapes) != 0) return;
      moves[(step >> kLetterShift << state_bits) + state] = code << 11 | bits << 6 | step / kSlots % kMostStates;
    };
    const auto table = std::span(steps).subspan(state * kSlots, kSlots);
    for_each_code(table, [&](uint32_t first, uint32_t escape, uint32_t escape_bits) {
      if ((first & kEscapes) == 0) return;
      for_each_code(escaped_steps, [&](uint32_t step, uint32_t code, uint32_t bits) {
        add(step, code << escape_bits | escape, bits + escape_bits);
      });
    });
    for_each_code(table, add);
  }
}

size_t Automaton::memory_bytes() const {
  return sizeof(uint32_t) * (steps.size() + escaped_steps.size() + (letters << state_bits));
}

}  // namespace prefixsort::text
