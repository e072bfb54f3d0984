// Stored form, all in single bytes:
//
//   sized alphabet | the home state of each of its bytes | rows of code lengths | rows of next states
//
// Each state but the literal one has a row of each kind, with a place for each byte of the alphabet. A length
// of 0 means that the byte is escaped, and the escape's own length ends the row. A next state of 0 means the
// byte's home, which is also where an escaped byte leads.
//
// Packed text is cut into four equal lanes, whose look-ups overlap. The last also takes what is left.
//
//   three sized lanes | the last lane

#include "text/chain_code.h"

#include <algorithm>

#include "base/borrowed.h"
#include "base/cpu.h"
#include "base/varint.h"
#include "text/bits.h"
#include "text/prefetch.h"
#include "text/room.h"

namespace prefixsort::text {
namespace {

constexpr size_t kLanes = 4;
constexpr size_t kRow = 256;
constexpr size_t kStretchBytes = 256;

// A step: bits taken:6 | bytes given:2 | next state:8 | those bytes:16, lowest first.
constexpr uint32_t step_of(uint32_t bits, uint32_t next_state, uint32_t payload) {
  return bits | next_state << 8 | payload << 16;
}
constexpr uint32_t bits_of(uint32_t entry) { return entry & 63; }
constexpr uint32_t row_of(uint32_t entry) { return entry & 0xff00; }
constexpr uint32_t state_of(uint32_t entry) { return row_of(entry) / kRow; }
constexpr uint32_t payload_of(uint32_t entry) { return entry >> 16; }
constexpr uint32_t bytes_of(uint32_t step) { return (step >> 6) & 3; }
constexpr uint32_t kOneByte = 1 << 6;

// A code: its bits less one:4 | the next state's row:12 | its value:16.
// Rows of codes are staggered, or the common bytes of all states would share a few sets of the cache.
constexpr size_t kCodeRow = kRow + 16;
constexpr uint32_t kCodeRowMask = 0xfff0;
constexpr uint32_t code_of(uint32_t bits, uint32_t next_state, uint32_t value) {
  return (bits - 1) | next_state * kCodeRow | value << 16;
}
constexpr uint32_t code_bits_of(uint32_t code) { return (code & 15) + 1; }

[[noreturn]] void fail_to_load() { fail(Fault::kCorrupt, "a text model's chain code is damaged"); }

// Canonical codes, with the first bit lowest.
std::vector<uint32_t> codes_of(std::string_view lengths) {
  if (std::ranges::any_of(lengths, [](uint8_t bits) { return bits > kMostCodeBits; })) fail_to_load();
  std::vector<uint32_t> codes(lengths.size());
  uint32_t used = 0;
  for (unsigned bits = 1; bits <= kMostCodeBits; ++bits) {
    for (size_t at = 0; at < lengths.size(); ++at) {
      if (static_cast<uint8_t>(lengths[at]) != bits) continue;
      codes[at] = __builtin_bitreverse8(static_cast<uint8_t>(used));
      used += kRow >> bits;
    }
  }
  if (used > kRow) fail_to_load();
  return codes;
}

// The codes of a stretch of each lane.
using Found = std::array<std::array<uint32_t, kStretchBytes>, kLanes>;

[[gnu::always_inline]] inline void put_singly(std::span<const uint32_t> codes, BitWriter& writer) {
  for (const uint32_t code : codes) writer.put(payload_of(code), code_bits_of(code));
}

// The first loop runs on vectors, and leaves the second a quarter of the steps.
[[gnu::always_inline]] inline void put_stretch(const uint32_t* codes, BitWriter& shared_writer) {
  std::array<uint64_t, kStretchBytes / 2> pairs;  // the value, then its length in the low byte
  for (size_t at = 0; at < pairs.size(); ++at) {
    uint64_t both = 0;
    std::memcpy(&both, codes + 2 * at, sizeof both);
    const uint64_t first_bits = (both & 15) + 1;
    pairs[at] =
        (((both >> 16) & 0xffff) | (both >> 48) << first_bits) << 8 | (first_bits + (both >> 32 & 15) + 1);
  }
  std::array<uint64_t, kStretchBytes / 4> values;
  std::array<uint64_t, kStretchBytes / 4> bits;
  for (size_t at = 0; at < values.size(); ++at) {
    values[at] = pairs[2 * at] >> 8 | pairs[2 * at + 1] >> 8 << (pairs[2 * at] & 63);
    bits[at] = (pairs[2 * at] + pairs[2 * at + 1]) & 0xff;
  }
  BitWriter writer = shared_writer;  // a copy that can live in registers
#pragma unroll 4
  for (size_t at = 0; at < values.size(); ++at) {
    if (bits[at] <= 56) [[likely]] {
      writer.put(values[at], bits[at]);
    } else {
      put_singly({codes + 4 * at, 4}, writer);
    }
  }
  shared_writer = writer;
}

[[gnu::always_inline]] inline void pack_lanes(const uint32_t* codes, std::string_view raw,
                                              std::array<BitWriter, kLanes>& writers) {
  const size_t each = raw.size() / kLanes;
  const auto* text = reinterpret_cast<const uint8_t*>(raw.data());
  std::array<uint32_t, kLanes> last{};
  last.fill(code_of(1, kFirstState, 0));
  const auto find = [&](size_t lane, uint8_t byte) __attribute__((always_inline)) {
    return last[lane] = codes[(last[lane] & kCodeRowMask) + byte];
  };
  Found found;
  for (size_t done = 0; done < each; done += kStretchBytes) {
    const size_t bytes = std::min(kStretchBytes, each - done);
#pragma clang loop vectorize(disable) unroll_count(4)
    for (size_t at = 0; at < bytes; ++at) {
#pragma unroll
      for (size_t lane = 0; lane < kLanes; ++lane)
        found[lane][at] = find(lane, text[lane * each + done + at]);
    }
    for (size_t lane = 0; lane < kLanes; ++lane) {
      if (bytes == kStretchBytes) put_stretch(found[lane].data(), writers[lane]);
      if (bytes < kStretchBytes) put_singly({found[lane].data(), bytes}, writers[lane]);
    }
  }
  for (size_t at = kLanes * each; at < raw.size(); ++at) {
    const uint32_t code = find(kLanes - 1, text[at]);
    put_singly({&code, 1}, writers.back());
  }
}

struct UnpackingLane {
  size_t taken_bits = 0;
  char* out = nullptr;
  char* end = nullptr;
  uint32_t step = step_of(0, kFirstState, 0);
};

// Goes on while no lane is near the end of its bits or of its text.
[[gnu::always_inline]] inline void unpack_together(const uint32_t* steps, std::string_view packed,
                                                   std::array<UnpackingLane, kLanes>& lanes) {
  constexpr size_t kSteps = 7;
  constexpr uint64_t kMark = uint64_t{1} << (kSteps * kMostCodeBits);  // sinks as bits are taken
  const auto safe_rounds = [&] {
    size_t rounds = SIZE_MAX;
    for (const UnpackingLane& lane : lanes) {
      rounds = std::min({rounds, static_cast<size_t>(lane.end - lane.out) / (2 * kSteps),
                         (packed.size() - lane.taken_bits / 8) / sizeof kMark});
    }
    return rounds;
  };
  for (size_t rounds = 0; (rounds = safe_rounds()) > 0;) {
    std::array<uint64_t, kLanes> bits{};
    std::array<uint32_t, kLanes> step{};
    std::array<char*, kLanes> out{};
#pragma unroll
    for (size_t lane = 0; lane < kLanes; ++lane) step[lane] = lanes[lane].step, out[lane] = lanes[lane].out;
    for (; rounds > 0; --rounds) {
#pragma unroll
      for (size_t lane = 0; lane < kLanes; ++lane)
        bits[lane] = (bits_at(packed.data(), lanes[lane].taken_bits) & (kMark - 1)) | kMark;
#pragma unroll
      for (size_t turn = 0; turn < kSteps * kLanes; ++turn) {
        const size_t lane = turn % kLanes;
        step[lane] = steps[row_of(step[lane]) | (bits[lane] & 0xff)];
        const auto text = static_cast<uint16_t>(payload_of(step[lane]));
        std::memcpy(out[lane], &text, sizeof text);
        out[lane] += bytes_of(step[lane]);
        bits[lane] >>= bits_of(step[lane]);
      }
#pragma unroll
      for (size_t lane = 0; lane < kLanes; ++lane)
        lanes[lane].taken_bits += __builtin_clzll(bits[lane]) - __builtin_clzll(kMark);
    }
#pragma unroll
    for (size_t lane = 0; lane < kLanes; ++lane) lanes[lane].step = step[lane], lanes[lane].out = out[lane];
  }
}

bool unpack_rest(const uint32_t* steps, std::string_view packed, UnpackingLane lane) {
  while (lane.out < lane.end) {
    const size_t at = lane.taken_bits / 8;
    if (at >= packed.size()) return false;
    const uint32_t low = static_cast<uint8_t>(packed[at]);
    const uint32_t high = at + 1 < packed.size() ? static_cast<uint8_t>(packed[at + 1]) : 0;
    lane.step = steps[row_of(lane.step) | (((low | high << 8) >> lane.taken_bits % 8) & 0xff)];
    lane.taken_bits += bits_of(lane.step);
    lane.out[0] = static_cast<char>(payload_of(lane.step));
    if (lane.end - lane.out > 1) lane.out[1] = static_cast<char>(payload_of(lane.step) >> 8);
    lane.out += std::min<ptrdiff_t>(bytes_of(lane.step), lane.end - lane.out);
  }
  return true;
}

}  // namespace

ChainCode::ChainCode(std::string_view stored) {
  ByteReader fields(stored);
  const std::string_view alphabet = fields.sized();
  const std::string_view homes = fields.bytes(alphabet.size());
  const size_t rows = fields.rest().size() / (2 * alphabet.size() + 1);
  ByteReader lengths(fields.bytes(rows * (alphabet.size() + 1)));
  const auto is_no_state = [&](uint8_t state) { return state > rows; };
  if (rows == 0 || rows >= kMostChainStates || std::ranges::any_of(homes, is_no_state) ||
      std::ranges::any_of(fields.rest(), is_no_state) || homes.find('\0') != std::string_view::npos)
    fail_to_load();
  codes_.resize((rows + 1) * kCodeRow);
  steps_.resize((rows + 1) * kRow);
  for (uint32_t byte = 0; byte < kRow; ++byte) {
    const size_t place = alphabet.find(static_cast<char>(byte));
    const uint8_t home = place == std::string_view::npos ? kFirstState : homes[place];
    steps_[kLiteralState * kRow + byte] = step_of(8, home, byte) + kOneByte;
  }
  for (size_t state = kFirstState; state <= rows; ++state)
    add_state(state, alphabet, lengths.bytes(alphabet.size() + 1), fields.bytes(alphabet.size()));
  pair_up_steps();
}

void ChainCode::add_state(size_t state, std::string_view alphabet, std::string_view bits,
                          std::string_view nexts) {
  const std::vector<uint32_t> codes = codes_of(bits);
  const uint32_t escape_bits = static_cast<uint8_t>(bits.back());
  if (escape_bits == 0) fail_to_load();
  const auto home_of = [&](uint32_t byte) { return state_of(steps_[kLiteralState * kRow + byte]); };
  for (uint32_t byte = 0; byte < kRow; ++byte) {
    codes_[state * kCodeRow + byte] =
        code_of(escape_bits + 8, home_of(byte), codes.back() | byte << escape_bits);
  }
  std::fill_n(&steps_[state * kRow], kRow, step_of(escape_bits, kLiteralState, 0));
  for (size_t place = 0; place < alphabet.size(); ++place) {
    if (bits[place] == 0) continue;
    const uint8_t byte = alphabet[place];
    const uint32_t next = nexts[place] == 0 ? home_of(byte) : static_cast<uint8_t>(nexts[place]);
    codes_[state * kCodeRow + byte] = code_of(bits[place], next, codes[place]);
    for (uint32_t ahead = codes[place]; ahead < kRow; ahead += 1U << bits[place])
      steps_[state * kRow + ahead] = step_of(bits[place], next, byte) + kOneByte;
  }
}

// Where the 8 bits hold a second code too, one step takes both.
void ChainCode::pair_up_steps() {
  const std::vector<uint32_t> single = steps_;
  for (size_t at = 0; at < single.size(); ++at) {
    const uint32_t first = single[at];
    const uint32_t second = single[row_of(first) | (at % kRow) >> bits_of(first)];
    const uint32_t bits = bits_of(first) + bits_of(second);
    if (bits > kMostCodeBits) continue;
    steps_[at] = step_of(bits, state_of(second), payload_of(first) | payload_of(second) << 8) +
                 (bytes_of(first) + bytes_of(second)) * kOneByte;
  }
}

size_t ChainCode::pack(std::string_view raw, std::span<char> room) const {
  struct LaneRoom : Room<char> {};
  Borrowed<LaneRoom> space;
  const size_t lane_room = 2 * (raw.size() / kLanes + kLanes) + 64;
  char* const starts = space->make(kLanes * lane_room);
  std::array writers = {BitWriter(starts), BitWriter(starts + lane_room), BitWriter(starts + 2 * lane_room),
                        BitWriter(starts + 3 * lane_room)};
  prefetch_table(codes_, raw.size() / 4);
  run_fastest<pack_lanes>(codes_.data(), raw, writers);
  char* out = room.data();
  for (size_t lane = 0; lane < kLanes; ++lane) {
    const std::string_view bits(starts + lane * lane_room, writers[lane].end());
    if (out - room.data() + kMaxVarintBytes + bits.size() > room.size()) return 0;
    if (lane + 1 < kLanes) out = put_varint(out, bits.size());
    out = std::ranges::copy(bits, out).out;
  }
  return out - room.data();
}

bool ChainCode::unpack(std::string_view packed, std::span<char> raw) const {
  std::array<UnpackingLane, kLanes> lanes;
  const size_t each = raw.size() / kLanes;
  ByteReader fields(packed);
  for (size_t lane = 0; lane < kLanes; ++lane) {
    const bool last = lane + 1 == kLanes;
    const std::string_view bits = last ? fields.rest() : fields.sized();
    lanes[lane] = {8 * static_cast<size_t>(bits.data() - packed.data()), raw.data() + lane * each,
                   raw.data() + (last ? raw.size() : (lane + 1) * each)};
  }
  prefetch_table(steps_, raw.size() / 4);
  run_fastest<unpack_together>(steps_.data(), packed, lanes);
  return std::ranges::all_of(
      lanes, [&](const UnpackingLane& lane) { return unpack_rest(steps_.data(), packed, lane); });
}

}  // namespace prefixsort::text
