// A stored automaton. Numbers are varints, and `bytes` is one for each letter.
//
//   automaton  bytes: level of how often it escapes   bytes: its home   states   each state
//   state      count   count x letters skipped   (count + 1) x level of its count
//              count x (1 + the next state, or 0 for the letter's home)
//
// A state's last level is that of its escape. The states for escapes follow from the first levels.

#include "text/automaton.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <ranges>
#include <utility>

#include "text/rans.h"

namespace prefixsort::text {
namespace {

constexpr uint32_t kSlots = Automata::kSlots;

struct State {
  std::vector<uint32_t> letters;
  // By letter, and then for the escape.
  std::vector<uint32_t> counts;
  std::vector<uint32_t> nexts;
};

void require(bool holds) {
  if (!holds) fail(Fault::kCorrupt, "a text model's automaton is damaged");
}

uint64_t number_below(uint64_t limit, ByteReader& stored) {
  const uint64_t number = stored.varint();
  require(number < limit);
  return number;
}

State read_state(std::string_view homes, size_t states, ByteReader& stored) {
  State state;
  const size_t count = number_below(kSlots / 2, stored);
  for (uint64_t letter = 0; state.letters.size() < count; state.letters.push_back(letter++))
    letter += number_below(homes.size() - letter, stored);
  while (state.counts.size() <= count)
    state.counts.push_back(count_of_level(number_below(kMostLevel + 1, stored)));
  for (const uint32_t letter : state.letters) {
    const uint64_t named = number_below(states + 1, stored);
    state.nexts.push_back(named > 0 ? named - 1 : static_cast<uint8_t>(homes[letter]));
  }
  state.nexts.push_back(states);
  return state;
}

// Each escapes to the next. The first has only letters that are worth half a slot.
void add_escape_states(std::string_view levels, std::string_view homes, std::vector<State>& states) {
  constexpr size_t kMostLetters = Automata::kEscape / (Automata::kMostStepsOfLetter - 2);
  std::vector<uint32_t> letters(levels.size());
  std::iota(letters.begin(), letters.end(), 0);
  std::ranges::sort(letters, {}, [&](size_t letter) { return std::pair(-levels[letter], letter); });
  uint64_t total = 0;
  for (const uint8_t level : levels) {
    require(level <= kMostLevel);
    total += count_of_level(level);
  }
  for (uint64_t at = 0, least = total / (2 * kSlots); at == 0 || at < letters.size(); least = 0) {
    State& state = states.emplace_back();
    for (; at < letters.size() && state.letters.size() < kMostLetters; ++at) {
      if (count_of_level(levels[letters[at]]) < least) break;
      state.letters.push_back(letters[at]);
      total -= state.counts.emplace_back(count_of_level(levels[letters[at]]));
      state.nexts.push_back(static_cast<uint8_t>(homes[letters[at]]));
    }
    state.counts.push_back(std::min<uint64_t>(total, UINT32_MAX));
    state.nexts.push_back(states.size() - (at < letters.size() ? 0 : 1));
    if (letters.empty()) return;
  }
}

// For each value in turn, the index of the width that owns it. Each width's values lie as evenly as can be.
std::array<uint16_t, kSlots> spread(std::span<const uint32_t> widths) {
  const auto for_each_slot = [&](auto visit) {
    for (size_t owner = 0; owner < widths.size(); ++owner) {
      const uint32_t stride = (kSlots << 16) / widths[owner];
      for (uint32_t slot = 0; slot < widths[owner]; ++slot)
        visit(owner, ((slot * stride) + (stride / 2)) >> 16);
    }
  };
  std::array<uint16_t, kSlots> starts{};
  for_each_slot([&](uint16_t /*owner*/, size_t place) { ++starts[place]; });
  std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), 0);
  std::array<uint16_t, kSlots> owners{};
  for_each_slot([&](uint16_t owner, size_t place) { owners[starts[place]++] = owner; });
  return owners;
}

uint32_t bits_for(uint32_t value) { return Automata::kSlotBits + 1 - std::bit_width(value); }

void add_steps(State state, uint32_t first_state, std::vector<uint32_t>& steps) {
  std::vector<uint32_t>& widths = state.counts;
  scale_to_widths(std::span(widths).first(state.letters.size()),
                  std::reduce(widths.begin(), widths.end(), uint64_t{0}), Automata::kSlotBits);
  widths.back() = kSlots - std::reduce(widths.begin(), widths.end() - 1);
  state.letters.push_back(Automata::kEscape);
  for (const uint16_t owner : spread(widths)) {
    const uint32_t before = widths[owner]++;
    const uint32_t next = ((first_state + state.nexts[owner] - 1) * kSlots) + (before << bits_for(before));
    steps.push_back(state.letters[owner] << Automata::kLetterShift | next << 4 | bits_for(before));
  }
}

void add_moves(const Automata::Member& member, std::span<const uint32_t> steps, std::span<uint32_t> moves,
               uint16_t* values) {
  std::vector<uint32_t> escapes(member.states);
  for (size_t state = 0; state < member.states; ++state, steps = steps.subspan(kSlots), values += kSlots) {
    std::array<uint16_t, Automata::kEscape + 1> widths{};
    std::array<uint16_t, Automata::kEscape + 1> next_slots;
    for (const uint32_t step : steps.first(kSlots)) ++widths[step >> Automata::kLetterShift];
    for (uint32_t value = 0, slot = 0; value < kSlots; ++value) {
      const uint32_t letter = steps[value] >> Automata::kLetterShift;
      if (const uint32_t width = std::exchange(widths[letter], 0); width > 0) {
        (letter == Automata::kEscape ? escapes[state] : moves[(letter * member.states) + state]) =
            bits_for(width) << 28 | width << 18 | slot << 9 | (steps[value] >> 4) / kSlots % kSlots;
        next_slots[letter] = std::exchange(slot, slot + width);
      }
      values[next_slots[letter]++] = kSlots + value;
    }
  }
  for (; !moves.empty(); moves = moves.subspan(member.states)) {
    for (size_t state = 0; state < member.states; ++state)
      moves[state] = moves[state] != 0 ? moves[state] : escapes[state];
  }
}

}  // namespace

uint32_t count_of_level(unsigned level) {
  constexpr std::array<uint64_t, kLevelsPerBit> kRoots = {1000, 1260, 1587};
  return ((kRoots[level % kLevelsPerBit] << level / kLevelsPerBit) + 500) / 1000;
}

void Automata::add(size_t letters, ByteReader& stored) {
  const std::string_view escape_levels = stored.bytes(letters);
  add(escape_levels, stored.bytes(letters), stored);
}

void Automata::add(std::string_view escape_levels, std::string_view homes, ByteReader& stored) {
  std::vector<State> states(number_below(kMostStates + 1, stored));
  require(homes.size() <= kEscape &&
          std::ranges::all_of(homes, [&](uint8_t home) { return home < states.size(); }));
  for (State& state : states) state = read_state(homes, states.size(), stored);
  const size_t first = steps.size() / kSlots;
  const size_t first_escape = first + states.size();
  add_escape_states(escape_levels, homes, states);
  require(first + states.size() <= kSlots);
  members.emplace_back(first, first_escape, states.size(), move_count);
  move_count += homes.size() * states.size();
  steps.reserve((first + states.size()) * kSlots);
  for (State& state : states) add_steps(std::move(state), first, steps);
}

void Automata::make_moves() {
  moves.resize(move_count);
  values.resize(steps.size() + (2 * kSlots));  // an idle lane looks there
  for (std::span<uint32_t> left = moves; const Member& member : std::views::reverse(members)) {
    const size_t slot = member.first_state * kSlots;
    add_moves(member, std::span(steps).subspan(slot), left.subspan(member.first_move), &values[slot]);
    left = left.first(member.first_move);
  }
}

size_t Automata::memory_bytes() const {
  return (std::span(steps).size_bytes() * 3 / 2) + (sizeof(uint32_t) * move_count);
}

}  // namespace prefixsort::text
