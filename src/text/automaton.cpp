// A stored automaton. Numbers are varints, and `bytes` is one for each letter.
//
//   automaton  letters   the symbol of each from 1 on   bytes: length of its escape code   bytes: its home
//              states   each state
//   state      count   count x step from the last letter   (count + 1) x level of its count
//              count x (1 + the next state, or 0 for the letter's home)
//
// A state's last level is that of its escape. Symbols are packed as
//
//   sized escapes   each lane's first value   the bits that each symbol adds to
//   it
//
// Both parts start with 0 to 7 bits of 0, and a 1. Many symbols are cut into four lanes, which take turns so
// that their look-ups overlap. The last lane also has what is left. An escape is the letter's code, and after
// letter 0 the plain symbol.

#include "text/automaton.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/cpu.h"
#include "text/bits.h"
#include "text/prefetch.h"
#include "text/prefix_code.h"
#include "text/rans.h"

namespace prefixsort::text {
namespace {

constexpr unsigned kLetterShift = 22;
constexpr size_t kWideLanes = 4;

template <typename Symbol>
constexpr unsigned kPlainBits = sizeof(Symbol) == 1 ? 8 : kSymbolBits;

void require(bool holds) {
  if (!holds) fail(Fault::kCorrupt, "a text model's automaton, or what it packed, is damaged");
}

uint64_t number_below(uint64_t limit, ByteReader& stored) {
  const uint64_t number = stored.varint();
  require(number < limit);
  return number;
}

// For each value in turn, the index of the width that owns it. Each width's values lie as evenly as can be.
std::array<uint16_t, Automaton::kSlots> spread(std::span<const uint32_t> widths) {
  const auto for_each_slot = [&](auto visit) {
    for (size_t owner = 0; owner < widths.size(); ++owner) {
      const uint32_t stride = (Automaton::kSlots << 16) / widths[owner];
      for (uint32_t slot = 0; slot < widths[owner]; ++slot)
        visit(owner, ((slot * stride) + (stride / 2)) >> 16);
    }
  };
  std::array<uint16_t, Automaton::kSlots> starts{};
  for_each_slot([&](uint16_t /*owner*/, size_t place) { ++starts[place]; });
  std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0);
  std::array<uint16_t, Automaton::kSlots> owners{};
  for_each_slot([&](uint16_t owner, size_t place) { owners[starts[place]++] = owner; });
  return owners;
}

// How many bits come before the content of a stream.
size_t start_of(std::string_view stream) {
  require(!stream.empty() && stream[0] != 0);
  return 1 + std::countr_zero(static_cast<uint8_t>(stream[0]));
}

// Puts bits before those that it has, downwards from `at`. It writes up to 8 bytes below them.
struct BackwardWriter {
  [[gnu::always_inline]] void put(uint64_t value, unsigned bits) {
    held = held << bits | value;
    held_bits += bits;
  }
  [[gnu::always_inline]] void flush() {
    const uint64_t top = held << (-held_bits % 64);
    std::memcpy(at - sizeof top, &top, sizeof top);
    at -= held_bits / 8;
    held_bits %= 8;
  }
  // Returns the start.
  [[gnu::always_inline]] const char* finish() {
    put(1, 1);
    put(0, -held_bits % 8);
    flush();
    return at;
  }

  char* at;
  uint64_t held = 0;
  unsigned held_bits = 0;
};

}  // namespace

Automaton::Automaton(ByteReader& stored, size_t least_symbols_in_lanes)
    : least_symbols_in_lanes_(least_symbols_in_lanes), symbols_(1), escaped_(1U << kMostEscapeBits) {
  const size_t letters = number_below(kMostLetters + 1, stored);
  while (symbols_.size() < letters) add_letter(number_below(1U << kSymbolBits, stored));
  const std::string_view lengths = stored.bytes(symbols_.size());
  const std::string_view homes = stored.bytes(symbols_.size());
  const size_t states = number_below(kMostStates + 1, stored);
  const std::vector<uint16_t> codes = codes_of(lengths, kMostEscapeBits);
  for (size_t letter = 0; letter < symbols_.size(); ++letter) {
    const Letter added = letters_.emplace_back(codes[letter], lengths[letter], homes[letter]);
    require(added.home < states);
    next_rows_[letter] = added.home * (symbols_.size() + 1);
    for (size_t at = added.escape_code; at < escaped_.size(); at += 1U << added.escape_bits)
      escaped_[at] = letter;
  }
  expected_.resize(states * (letters_.size() + 1));
  values_.resize(states * kSlots);
  steps_.resize(states * kSlots);
  for (size_t state = 0; state < states; ++state) add_state(state, states, stored);
}

void Automaton::add_letter(uint32_t symbol) {
  if (uint32_t& row = rows_[symbol >> 8]; row == 0) {
    row = letter_by_symbol_.size();
    letter_by_symbol_.resize(row + 256);
  }
  letter_by_symbol_[rows_[symbol >> 8] + (symbol & 255)] = symbols_.size();
  symbols_.push_back(uint32_t{mark_of(symbol)} << 24 | symbol);
}

void Automaton::add_state(size_t state, size_t states, ByteReader& stored) {
  const size_t count = number_below(kSlots / 2, stored);
  require(shares_.size() + count < UINT16_MAX);
  std::vector<uint32_t> letters;
  for (uint64_t letter = 0; letters.size() < count; letters.push_back(letter)) {
    letter += 1 + number_below(kMostLetters, stored);
    require(letter < letters_.size());
  }
  letters.push_back(0);
  std::vector<uint32_t> widths;
  while (widths.size() <= count) widths.push_back(count_of_level(number_below(kMostLevel + 1, stored)));
  scale_to_widths(std::span(widths).first(count), std::reduce(widths.begin(), widths.end(), uint64_t{0}),
                  kSlotBits);
  widths.back() = kSlots - std::reduce(widths.begin(), widths.end() - 1);

  const size_t row_size = letters_.size() + 1;
  const size_t first = shares_.size();
  std::iota(&expected_[state * row_size], &expected_[(state * row_size) + letters_.size()], 0);
  for (uint32_t at = 0, slot = state * kSlots; at <= count; slot += widths[at++]) {
    const uint64_t named = at < count ? number_below(states + 1, stored) : 0;
    const uint32_t most_bits = kSlotBits + 1 - std::bit_width(widths[at]);
    expected_[(state * row_size) + (at < count ? letters[at] : letters_.size())] = shares_.size();
    shares_.emplace_back((most_bits << 16) - (widths[at] << most_bits), slot - widths[at]);
    next_rows_.push_back((named > 0 ? named - 1 : letters_[letters[at]].home) * row_size);
  }
  for (uint32_t value = 0; const uint16_t owner : spread(widths)) {
    const uint32_t before = widths[owner]++;
    const uint32_t bits = kSlotBits + 1 - std::bit_width(before);
    const uint32_t next =
        (owner < count ? next_rows_[first + owner] / row_size * kSlots : 0) + (before << bits) - kSlots;
    values_[shares_[first + owner].first_slot + before] = kSlots + value;
    steps_[(state * kSlots) + value++] = letters[owner] << kLetterShift | next << 4 | bits;
  }
}

// States follow from the symbols first to last, but values only last to first.
template <typename Symbol, size_t kLanes>
[[gnu::always_inline]] inline void Automaton::put_lanes(const Automaton& self,
                                                        std::span<const Symbol> symbols, Workspace& space,
                                                        std::string& out) {
  const size_t each = symbols.size() / kLanes;
  const uint32_t* const rows = self.rows_.data();
  const uint16_t* const letters = self.letter_by_symbol_.data();
  const uint16_t* const expected = self.expected_.data();
  const uint32_t* const next_rows = self.next_rows_.data();
  uint16_t* const path = space.path.make(symbols.size());
  uint16_t* step = path;
  std::array<uint32_t, kLanes> row{};
  const auto follow = [&](size_t lane, uint32_t symbol) __attribute__((always_inline)) {
    row[lane] = next_rows[*step++ = expected[row[lane] + letters[rows[symbol >> 8] + (symbol & 255)]]];
  };
  for (const Symbol& symbol : symbols.first(each)) {
#pragma unroll
    for (size_t lane = 0; lane < kLanes; ++lane) follow(lane, (&symbol)[lane * each]);
  }
  for (const Symbol symbol : symbols.subspan(each * kLanes)) follow(kLanes - 1, symbol);

  const size_t most_escape_bytes = (4 * symbols.size()) + 16;
  char* const escapes_end = space.escapes.make(most_escape_bytes) + most_escape_bytes;
  BackwardWriter escapes{escapes_end};
  // Returns the transition of the state's escape.
  const auto escape = [=, &self, &escapes](size_t at)
                          __attribute__((noinline, cold, preserve_most)) -> size_t {
    const bool in_turns = at < each * kLanes;
    if (path[at] == 0)
      escapes.put(symbols[in_turns ? (at % kLanes * each) + (at / kLanes) : at], kPlainBits<Symbol>);
    escapes.put(self.letters_[path[at]].escape_code, self.letters_[path[at]].escape_bits);
    escapes.flush();
    const size_t state_row = at < kLanes ? 0 : next_rows[path[at - (in_turns ? kLanes : 1)]];
    return expected[state_row + self.letters_.size()];
  };
  const size_t most_bytes = (2 * symbols.size()) + 32;
  char* const end = space.bits.make(most_bytes) + most_bytes;
  BackwardWriter writer{end};
  const Share* const shares = self.shares_.data();
  const uint16_t* const values = self.values_.data();
  std::array<uint32_t, kLanes> value{};
  value.fill(kSlots);
  const auto put = [&](size_t lane) __attribute__((always_inline)) {
    size_t transition = *--step;
    if (transition < kMostLetters) [[unlikely]]
      transition = escape(step - path);
    const Share& share = shares[transition];
    const uint32_t bits = (value[lane] + share.bits_bias) >> 16;
    writer.put(low_bits(value[lane], bits), bits);
    value[lane] = values[share.first_slot + (value[lane] >> bits)];
  };
  while (step > path + (each * kLanes)) put(kLanes - 1);
  writer.flush();
  for (size_t left = each; left > 0; --left, writer.flush()) {
#pragma unroll
    for (size_t lane = kLanes; lane-- > 0;) put(lane);
  }
#pragma unroll
  for (size_t lane = kLanes; lane-- > 0;) writer.put(value[lane] - kSlots, kSlotBits);
  const std::string_view escape_bits(escapes.finish(), escapes_end);
  append_varint(out, escape_bits.size());
  out.append(escape_bits).append(std::string_view(writer.finish(), end));
}

template <typename Symbol, size_t kLanes>
[[gnu::always_inline]] inline void Automaton::take_lanes(const Automaton& self, ByteReader& packed,
                                                         std::span<Symbol> symbols) {
  const std::string_view escape_bits = packed.sized();
  BitReader escapes(escape_bits.data());
  escapes.skip(start_of(escape_bits));
  // Returns the letter's home << 32 | the symbol.
  const auto take_escaped = [&]() __attribute__((noinline, cold, preserve_most)) -> uint64_t {
    require(escapes.taken_bytes() <= escape_bits.size());
    const uint32_t letter = self.escaped_[low_bits(escapes.peek(), kMostEscapeBits)];
    escapes.skip(self.letters_[letter].escape_bits);
    return uint64_t{self.letters_[letter].home} << 32 |
           (letter == 0 ? escapes.take(kPlainBits<Symbol>) : self.symbols_[letter]);
  };
  const char* const stream = packed.rest().data();
  const size_t most_bits = 8 * packed.rest().size();
  size_t taken_bits = start_of(packed.rest());
  std::array<size_t, kLanes> place{};
#pragma unroll
  for (size_t lane = 0; lane < kLanes; ++lane, taken_bits += kSlotBits)
    place[lane] = low_bits(bits_at(stream, taken_bits), kSlotBits);
  const uint32_t* const steps = self.steps_.data();
  const uint32_t* const symbol_of = self.symbols_.data();
  const auto take = [&](size_t lane, uint64_t& bits, Symbol& symbol) __attribute__((always_inline)) {
    const uint32_t step = steps[place[lane]];
    place[lane] = low_bits(step >> 4, kLetterShift - 4) + low_bits(bits, step & 15);
    bits >>= step & 15;
    taken_bits += step & 15;
    uint32_t found = symbol_of[step >> kLetterShift];
    if (step >> kLetterShift == 0) [[unlikely]] {
      const uint64_t escaped = take_escaped();
      place[lane] += (escaped >> 32) * kSlots;
      found = escaped;
    }
    symbol = found;
  };
  const size_t each = symbols.size() / kLanes;
  for (Symbol& symbol : symbols.first(each)) {
    require(taken_bits <= most_bits);
    uint64_t bits = bits_at(stream, taken_bits);
#pragma unroll
    for (size_t lane = 0; lane < kLanes; ++lane) take(lane, bits, (&symbol)[lane * each]);
  }
  uint64_t bits = bits_at(stream, taken_bits);
  for (Symbol& symbol : symbols.subspan(each * kLanes)) take(kLanes - 1, bits, symbol);
  size_t left_over = 0;
#pragma unroll
  for (size_t lane = 0; lane < kLanes; ++lane) left_over |= place[lane] % kSlots;
  require(left_over == 0 && taken_bits % 8 == 0);
  packed.bytes(taken_bits / 8);
}

template <typename Symbol>
void Automaton::put(std::span<const Symbol> symbols, Workspace& space, std::string& out) const {
  if (symbols.empty()) return;
  if (symbols.size() < least_symbols_in_lanes_) return put_lanes<Symbol, 1>(*this, symbols, space, out);
  prefetch_table(expected_, symbols.size());
  prefetch_table(values_, symbols.size());
  run_fastest<put_lanes<Symbol, kWideLanes>>(*this, symbols, space, out);
}

template <typename Symbol>
void Automaton::take(ByteReader& packed, std::span<Symbol> symbols) const {
  if (symbols.empty()) return;
  if (symbols.size() < least_symbols_in_lanes_) return take_lanes<Symbol, 1>(*this, packed, symbols);
  prefetch_table(steps_, symbols.size());
  run_fastest<take_lanes<Symbol, kWideLanes>>(*this, packed, symbols);
}

template void Automaton::put(std::span<const uint8_t>, Workspace&, std::string&) const;
template void Automaton::put(std::span<const uint32_t>, Workspace&, std::string&) const;
template void Automaton::take(ByteReader&, std::span<uint8_t>) const;
template void Automaton::take(ByteReader&, std::span<uint32_t>) const;

size_t Automaton::memory_bytes() const {
  const auto bytes_of = [](const auto&... tables) { return (std::span(tables).size_bytes() + ...); };
  return bytes_of(letters_, letter_by_symbol_, expected_, next_rows_, shares_, values_, steps_, symbols_,
                  escaped_);
}

}  // namespace prefixsort::text
