// Packed letters:
//
//   stream  the sizes of all lanes but the last, as varints | each lane
//   lane    for each letter, its code and its index, as plain bits
//
// Each lane starts in the first state. It has a quarter of the letters, and the last also has what is left.
// A short stream has only the last lane.

#include "text/lanes.h"

#include <algorithm>

#include "text/vectors.h"

namespace prefixsort::text {
namespace {

constexpr size_t kLanes = 4;
constexpr uint32_t kSlots = Automaton::kSlots;
constexpr uint32_t kStates = Automaton::kMostStates;

size_t letters_of_lane(size_t count) { return count < 64 ? 0 : count / kLanes; }

void require(bool holds) {
  if (!holds) [[unlikely]]
    fail(Fault::kCorrupt, "what a text model packed is damaged");
}

#pragma clang attribute push(__attribute__((always_inline)), apply_to = function)

// Joins `kJoined` values, which nearly always fit one write.
template <size_t kJoined>
inline void put_bits(Vector values, Vector bits, BitWriter& out) {
  const auto wide_values = __builtin_bit_cast(VectorOf<uint64_t, 8>, values);
  const auto wide_bits = __builtin_bit_cast(VectorOf<uint64_t, 8>, bits);
  const auto pairs = (wide_values & UINT32_MAX) | wide_values >> 32 << (wide_bits & UINT32_MAX);
  const auto pair_bits = (wide_bits & UINT32_MAX) + (wide_bits >> 32);
  std::array<VectorOf<uint64_t, kWidth / kJoined>, 2> joined;
  if constexpr (kJoined == 2) {
    joined = {pairs, pair_bits};
  } else {
    joined = {pairs.even | pairs.odd << pair_bits.even, pair_bits.even + pair_bits.odd};
  }
  if (__builtin_reduce_or((joined[1] + 7) & 64) != 0) [[unlikely]] {
    for (size_t i = 0; i < kWidth; ++i) out.put(values[i], bits[i]);
    return;
  }
  asm("" : "+m"(joined));  // loads are cheaper than taking the vectors apart
  const auto* const numbers = reinterpret_cast<const uint64_t*>(&joined);
#pragma unroll
  for (size_t i = 0; i < kWidth / kJoined; ++i) out.put(numbers[i], numbers[(kWidth / kJoined) + i]);
}

// Returns where each lane ends.
template <typename Letter>
inline std::array<char*, kLanes> put_all(const Automaton& automaton, std::span<const Letter> letters,
                                         uint32_t* path, char* packed) {
  constexpr bool kAreTokens = std::is_same_v<Letter, Token>;
  const uint32_t* const moves = automaton.moves.data();
  const unsigned state_bits = automaton.state_bits;
  const size_t each = letters_of_lane(letters.size());
  std::array<size_t, kLanes> states{};
  const auto follow = [&](size_t at, size_t& state) {
    const size_t letter = kAreTokens ? letters[at] >> Automaton::kLetterShift : letters[at];
    state = (path[at] = moves[(letter << state_bits) + state]) % kStates;
  };
  for (size_t at = 0; at < each; ++at) {
#pragma unroll
    for (size_t lane = 0; lane < kLanes; ++lane) follow((lane * each) + at, states[lane]);
  }
  for (size_t at = kLanes * each; at < letters.size(); ++at) follow(at, states.back());

  std::array<char*, kLanes> ends;
  for (size_t lane = 0; lane < kLanes; ++lane) {
    BitWriter out(packed);
    const uint32_t end = lane + 1 < kLanes ? (lane + 1) * each : letters.size();
    for (uint32_t at = lane * each; at < end; at += kWidth) {
      const auto is_used = __builtin_bit_cast(Vector, kCounting < end - at);
      const Vector move = load(path + at) & is_used;
      const Vector bits = move >> 6 & 31;
      if constexpr (kAreTokens) {
        const Vector token = load(&letters[at]) & is_used;
        put_bits<2>(move >> 11 | (token & UINT16_MAX) << bits, bits + (token >> 16 & 31), out);
      } else {
        put_bits<4>(move >> 11, bits, out);
      }
    }
    ends[lane] = packed += out.end() - packed;
  }
  return ends;
}

// The next 56 bits or more lie in a register, below a 1 whose place shows how many have been taken.
class Lane {
 public:
  void start(const char* bytes) { place_ = 8 * reinterpret_cast<uintptr_t>(bytes); }
  void refill() {
    place_ += __builtin_clzll(bits_);
    bits_ = bits_at(std::bit_cast<const char*>(place_ / 8), place_ % 8) | uint64_t{1} << 63;
  }
  uint64_t place() const { return place_; }  // at the last refill, in bits from address 0

  template <typename Letter>
  void take(const uint32_t* steps, const uint32_t* escaped_steps, Letter& letter) {
    uint32_t step = steps[row_ | bits_ % kSlots];
    if ((step & Automaton::kEscapes) != 0) [[unlikely]] {
      bits_ >>= step % 64;
      refill();
      follow(escaped_steps[low_bits(bits_, Automaton::kEscapedBits)], letter);
      return refill();
    }
    follow(step, letter);
  }

 private:
  template <typename Letter>
  void follow(uint32_t step, Letter& letter) {
    if constexpr (std::is_same_v<Letter, Token>) {
      const uint16_t index = (static_cast<uint32_t>(bits_) & ((1U << step % 256) - 1)) >> (step >> 16) % 32;
      letter = step;
      std::memcpy(&letter, &index, sizeof index);
    } else {
      letter = step >> Automaton::kLetterShift;
    }
    bits_ >>= step % 64;
    row_ = step & (kStates - 1) * kSlots;
  }

  uint64_t place_ = 0;
  uint64_t bits_ = uint64_t{1} << 63;
  uint64_t row_ = 0;
};

template <typename Letter>
inline void take_all(const Automaton& automaton, ByteReader& packed, std::span<Letter> letters) {
  constexpr size_t kSteps = 56 / (Automaton::kCodeBits + (sizeof(Letter) > 1 ? Automaton::kIndexBits : 0));
  const uint32_t* const steps = automaton.steps.data();
  const uint32_t* const escaped_steps = automaton.escaped_steps.data();
  const size_t each = letters_of_lane(letters.size());
  std::array<uint64_t, kLanes> sizes{};
  for (size_t lane = 0; lane + 1 < kLanes && each > 0; ++lane) sizes[lane] = packed.varint();
  std::array<Lane, kLanes> lanes;
#pragma unroll
  for (size_t lane = 0; lane < kLanes; ++lane) lanes[lane].start(packed.bytes(sizes[lane]).data());
  const uint64_t last_start = lanes.back().place();
  const uint64_t limit = last_start + (8 * packed.rest().size());
  const auto refill = [&](Lane& lane) {
    lane.refill();
    require(lane.place() <= limit);
  };
  Letter* out = letters.data();
  const auto take_steps = [&]<size_t kCount>() {
    for (size_t left = (letters.data() + each - out) / kCount; left > 0; --left, out += kCount) {
#pragma unroll
      for (Lane& lane : lanes) refill(lane);
#pragma unroll
      for (size_t at = 0; at < kCount * kLanes; ++at)
        lanes[at % kLanes].take(steps, escaped_steps, out[(at % kLanes * each) + (at / kLanes)]);
    }
  };
  take_steps.template operator()<kSteps>();
  take_steps.template operator()<1>();
  Lane& last = lanes.back();
  refill(last);
  for (Letter& letter : letters.subspan(kLanes * each)) {
    last.take(steps, escaped_steps, letter);
    refill(last);
  }
  packed.bytes((last.place() - last_start + 7) / 8);
}

#pragma clang attribute pop

}  // namespace

template <typename Letter>
void LaneWriter::put(const Automaton& automaton, std::span<const Letter> letters, std::string& out) {
  char* const start = lanes_.make((4 * letters.size()) + 16);
  const auto ends = run_fastest<put_all<Letter>>(automaton, letters, moves_.make(letters.size() + kWidth), start);
  for (size_t lane = 0; lane + 1 < kLanes && letters_of_lane(letters.size()) > 0; ++lane)
    append_varint(out, ends[lane] - (lane == 0 ? start : ends[lane - 1]));
  out.append(start, ends.back() - start);
}

template <typename Letter>
void take_lanes(const Automaton& automaton, ByteReader& packed, std::span<Letter> letters) {
  if (!letters.empty()) run_fastest<take_all<Letter>>(automaton, packed, letters);
}

template void LaneWriter::put(const Automaton&, std::span<const Token>, std::string&);
template void LaneWriter::put(const Automaton&, std::span<const uint8_t>, std::string&);
template void take_lanes(const Automaton&, ByteReader&, std::span<Token>);
template void take_lanes(const Automaton&, ByteReader&, std::span<uint8_t>);

}  // namespace prefixsort::text
