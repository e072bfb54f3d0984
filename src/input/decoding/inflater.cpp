// No loop here checks its bounds byte by byte. Instead the input has padding behind it and the output has
// slack, each enough for one more block header or symbol, and an overrun is found afterwards.

#include "input/decoding/inflater.h"

#include <cstring>
#include <utility>

#include "base/cpu.h"
#include "input/decoding/huffman_table.h"

namespace prefixsort {
namespace {

constexpr size_t kHistoryBytes = 32 << 10;
constexpr size_t kOutputBytes = 128 << 10;  // at a time, so that they stay in the cache
constexpr size_t kCopyBytes = 32;
constexpr size_t kSlackBytes = 2 + 258 + (2 * kCopyBytes);  // two literals, a match and its last copies
constexpr size_t kMostHeaderBytes = 640;                    // 74 bits, 316 lengths of up to 14, and a refill
constexpr size_t kMostSymbolBytes = 32;
static_assert(kMostHeaderBytes <= PackedInput::kPaddingBytes);

// An entry of a table:   value:16 | kind:4 | bits of the code:4 | bits of the code and its extra bits:8
constexpr uint32_t kLiteral = 1 << 15;
constexpr uint32_t kEndOfBlock = 1 << 14;
constexpr uint32_t kMissing = 1 << 13;  // a long code, or none
constexpr uint32_t kReserved = 1 << 12;
constexpr uint32_t kRare = kEndOfBlock | kMissing | kReserved;

constexpr auto kLengthEntries = [] {
  std::array<uint32_t, 288> entries{};
  for (uint32_t byte = 0; byte < 256; ++byte) entries[byte] = byte << 16 | kLiteral;
  entries[256] = kEndOfBlock;
  for (uint32_t i = 0, base = 3; i < 28; ++i) {
    const uint32_t extra_bits = i < 4 ? 0 : (i / 4) - 1;
    entries[257 + i] = base << 16 | extra_bits;
    base += 1U << extra_bits;
  }
  entries[285] = 258 << 16;
  entries[286] = entries[287] = kReserved;
  return entries;
}();

constexpr auto kDistanceEntries = [] {
  std::array<uint32_t, 32> entries{};
  for (uint32_t i = 0, base = 1; i < 30; ++i) {
    const uint32_t extra_bits = i < 2 ? 0 : (i / 2) - 1;
    entries[i] = base << 16 | extra_bits;
    base += 1U << extra_bits;
  }
  entries[30] = entries[31] = kReserved;
  return entries;
}();

// Of the code in which a block's header gives the lengths of the other two.
constexpr auto kHeaderEntries = [] {
  std::array<uint32_t, 19> entries{};
  for (uint32_t i = 0; i < entries.size(); ++i) entries[i] = i << 16;
  return entries;
}();

class BitReader {
 public:
  BitReader(const char* bytes, unsigned skipped_bits) : next_(bytes) {
    refill();
    skip(skipped_bits);
  }

  const char* next_byte() const { return next_; }
  uint64_t bits() const { return bits_; }
  size_t bits_taken_since(const char* start) const {
    return (8 * static_cast<size_t>(next_ - start)) - count();
  }

  // Afterwards 56 bits or more may be taken, and all 64 looked at.
  [[gnu::always_inline]] void refill() {
    uint64_t word = 0;
    std::memcpy(&word, next_, sizeof word);
    bits_ |= word << count();
    next_ += 7 - (count() / 8);
    count_ |= 56;
  }
  // Only the lowest six bits count, so an entry may be given as it is.
  [[gnu::always_inline]] void skip(uint32_t bits) {
    bits_ >>= bits % 64;
    count_ -= bits;
  }
  [[gnu::always_inline]] uint32_t take(unsigned bits) {
    const auto value = static_cast<uint32_t>(bits_ & ((uint64_t{1} << bits) - 1));
    skip(bits);
    return value;
  }
  // Takes a code and its extra bits, and gives the length or distance.
  [[gnu::always_inline]] size_t take_number(uint32_t entry) {
    const uint64_t extra = (bits_ & ((uint64_t{1} << (entry % 64)) - 1)) >> ((entry >> 8) % 64);
    skip(entry);
    return (entry >> 16) + extra;
  }

 private:
  unsigned count() const { return count_ % 64; }

  const char* next_;
  uint64_t bits_ = 0;
  uint32_t count_ = 0;
};

struct Codes {
  HuffmanTable<11> lengths;  // and literals
  HuffmanTable<9> distances;
};

enum class Stop : uint8_t { kLimit, kEndOfBlock, kBadCode, kBadDistance };

[[gnu::always_inline]] inline void copy_step(char* to, const char* from) {
  std::memmove(to, from, kCopyBytes);
}

[[gnu::always_inline]] inline void copy_match(char* out, size_t distance, size_t length) {
  const char* from = out - distance;
  copy_step(out, from);
  if (length <= std::min(distance, kCopyBytes)) [[likely]]
    return;
  const char* const end = out + length;
  // A match that overlaps itself repeats a pattern, and each step doubles what there is to copy from.
  for (; distance < kCopyBytes && out + distance < end; distance *= 2) {
    out += distance;
    copy_step(out, from);
  }
  while ((out += kCopyBytes) < end) copy_step(out, from += kCopyBytes);
}

struct Output {
  const char* history;  // the earliest byte that a match may copy
  char* next;
  const char* limit;
};

// Each entry is looked up before the work on the one before it, so that the load is under way meanwhile.
[[gnu::always_inline]] inline Stop decode_symbols(const Codes& codes, BitReader& reader, const char* in_limit,
                                                  Output& output) {
  BitReader in = reader;  // copies, which stay in registers
  char* out = output.next;
  const char* const history = output.history;
  const char* const out_limit = output.limit;
  Stop stop = Stop::kLimit;
  const auto put_literal = [&](uint32_t entry) __attribute__((always_inline)) {
    in.skip(entry);
    *out++ = static_cast<char>(entry >> 16);
    return codes.lengths.find(in.bits());
  };
  in.refill();
  uint32_t entry = codes.lengths.find(in.bits());
  while (in.next_byte() < in_limit && out < out_limit) {
    if ((entry & kLiteral) != 0) {
      entry = put_literal(entry);
      if ((entry & kLiteral) != 0) {
        entry = put_literal(entry);
        if ((entry & kLiteral) != 0) {
          entry = put_literal(entry);
          in.refill();
          continue;
        }
      }
      in.refill();
    }
    if ((entry & kRare) != 0) [[unlikely]] {
      if ((entry & kMissing) != 0) entry = codes.lengths.find_long(in.bits());
      if ((entry & kLiteral) != 0) {
        entry = put_literal(entry);
        in.refill();
        continue;
      }
      if ((entry & kRare) != 0) {
        in.skip(entry);
        stop = (entry & kEndOfBlock) != 0 ? Stop::kEndOfBlock : Stop::kBadCode;
        break;
      }
    }
    // A match takes 48 bits at most, which leaves enough to look up the next entry.
    const size_t length = in.take_number(entry);
    entry = codes.distances.find(in.bits());
    if ((entry & kRare) != 0) [[unlikely]] {
      if ((entry & kMissing) != 0) entry = codes.distances.find_long(in.bits());
      if ((entry & kRare) != 0) {
        stop = Stop::kBadCode;
        break;
      }
    }
    const size_t distance = in.take_number(entry);
    entry = codes.lengths.find(in.bits());
    in.refill();
    if (distance > static_cast<size_t>(out - history)) [[unlikely]] {
      stop = Stop::kBadDistance;
      break;
    }
    copy_match(out, distance, length);
    out += length;
  }
  reader = in;
  output.next = out;
  return stop;
}

const Codes& fixed_codes() {
  static const Codes codes = [] {
    std::array<uint8_t, kLengthEntries.size()> lengths;
    lengths.fill(8);
    std::fill(&lengths[144], &lengths[256], 9);
    std::fill(&lengths[256], &lengths[280], 7);
    Codes fixed;
    fixed.lengths.build(lengths, kLengthEntries, kMissing);
    lengths.fill(5);
    fixed.distances.build(std::span(lengths).first(kDistanceEntries.size()), kDistanceEntries, kMissing);
    return fixed;
  }();
  return codes;
}

// Reads the header of a block with codes of its own. Returns false if it is not valid.
bool read_codes(BitReader& in, Codes& codes) {
  const size_t length_count = 257 + in.take(5);
  const size_t distance_count = 1 + in.take(5);
  const size_t header_count = 4 + in.take(4);
  if (length_count > 286 || distance_count > 30) return false;

  constexpr std::array<uint8_t, 19> kOrder = {16, 17, 18, 0, 8,  7, 9,  6, 10, 5,
                                              11, 4,  12, 3, 13, 2, 14, 1, 15};
  std::array<uint8_t, kOrder.size()> header_lengths{};
  for (const uint8_t symbol : std::span(kOrder).first(header_count)) {
    in.refill();
    header_lengths[symbol] = static_cast<uint8_t>(in.take(3));
  }
  HuffmanTable<7> header_code;
  if (!header_code.build(header_lengths, kHeaderEntries, kMissing) || header_code.find(1) == kMissing)
    return false;

  std::array<uint8_t, 286 + 30> room{};
  const auto lengths = std::span(room).first(length_count + distance_count);
  for (size_t at = 0; at < lengths.size();) {
    in.refill();
    const auto symbol = static_cast<uint8_t>(in.take_number(header_code.find(in.bits())));
    if (symbol < 16) {
      lengths[at++] = symbol;
      continue;
    }
    const size_t repeats = symbol == 18 ? 11 + in.take(7) : 3 + in.take(symbol - 14);
    if (repeats > lengths.size() - at || (symbol == 16 && at == 0)) return false;
    std::fill_n(&lengths[at], repeats, symbol == 16 ? lengths[at - 1] : 0);
    at += repeats;
  }
  return lengths[256] > 0 && codes.lengths.build(lengths.first(length_count), kLengthEntries, kMissing) &&
         codes.distances.build(lengths.subspan(length_count), kDistanceEntries, kMissing);
}

}  // namespace

class Inflater::State {
 public:
  explicit State(PackedInput& input) : input_(input) {}

  void start() {
    output_ = {buffer_.data(), buffer_.data(), buffer_.data() + kHistoryBytes + kOutputBytes};
    place_ = Place::kBetweenBlocks;
    is_last_block_ = false;
  }

  std::string_view next() {
    if (output_.next >= output_.limit) {
      std::memcpy(buffer_.data(), output_.next - kHistoryBytes, kHistoryBytes);
      output_.next = buffer_.data() + kHistoryBytes;
    }
    const char* const begin = output_.next;
    while (output_.next < output_.limit) {
      if (place_ == Place::kInCodedBlock) {
        decode();
      } else if (place_ == Place::kInStoredBlock) {
        copy_stored();
      } else if (!is_last_block_) {
        read_header();
      } else {
        input_.skip(std::exchange(used_bits_, 0) > 0 ? 1 : 0);
        break;
      }
    }
    return {begin, output_.next};
  }

 private:
  enum class Place : uint8_t { kBetweenBlocks, kInStoredBlock, kInCodedBlock };

  // Moves the input past what was read from `packed`. Call it before any other damage is reported, since
  // that may have been in the padding.
  void advance(std::string_view packed, const BitReader& in) {
    const size_t bits = in.bits_taken_since(packed.data());
    if (bits > 8 * packed.size()) throw Damage("it is cut short");
    input_.skip(bits / 8);
    used_bits_ = bits % 8;
  }

  void read_header() {
    const std::string_view packed = input_.peek(kMostHeaderBytes);
    BitReader in(packed.data(), used_bits_);
    is_last_block_ = in.take(1) != 0;
    const uint32_t type = in.take(2);
    bool is_valid = type != 3;
    if (type == 0) {
      in.skip(-in.bits_taken_since(packed.data()) % 8);
      stored_bytes_ = in.take(16);
      is_valid = stored_bytes_ + in.take(16) == 0xffff;
    } else if (type == 2) {
      is_valid = read_codes(in, own_codes_);
    }
    advance(packed, in);
    if (!is_valid) throw Damage("a block's header is not valid");
    place_ = type == 0 ? Place::kInStoredBlock : Place::kInCodedBlock;
    codes_ = type == 1 ? &fixed_codes() : &own_codes_;
  }

  void copy_stored() {
    const size_t wanted_bytes = std::min(stored_bytes_, static_cast<size_t>(output_.limit - output_.next));
    const size_t got = input_.peek().copy(output_.next, wanted_bytes);
    if (got == 0 && wanted_bytes > 0) throw Damage("it is cut short");
    input_.skip(got);
    output_.next += got;
    stored_bytes_ -= got;
    if (stored_bytes_ == 0) place_ = Place::kBetweenBlocks;
  }

  void decode() {
    const std::string_view packed = input_.peek(2 * kMostSymbolBytes);
    // At the file's end the reader must be let into the padding, as it reads ahead of what it has taken.
    const bool at_end = packed.size() < 2 * kMostSymbolBytes;
    const char* const limit = at_end ? packed.end() + kMostSymbolBytes : packed.end() - kMostSymbolBytes;
    BitReader in(packed.data(), used_bits_);
    const Stop stop = run_fastest<decode_symbols>(*codes_, in, limit, output_);
    advance(packed, in);
    if (stop == Stop::kBadCode) throw Damage("a code is not valid");
    if (stop == Stop::kBadDistance) throw Damage("a match starts before the data does");
    if (stop == Stop::kEndOfBlock) place_ = Place::kBetweenBlocks;
  }

  PackedInput& input_;
  unsigned used_bits_ = 0;  // of the input's next byte
  Place place_ = Place::kBetweenBlocks;
  bool is_last_block_ = false;
  size_t stored_bytes_ = 0;  // still to come in this block
  const Codes* codes_ = nullptr;
  Codes own_codes_;
  Output output_{};
  std::array<char, kHistoryBytes + kOutputBytes + kSlackBytes> buffer_;
};

Inflater::Inflater(PackedInput& input) : state_(std::make_unique<State>(input)) {}

Inflater::~Inflater() = default;

void Inflater::start() { state_->start(); }

std::string_view Inflater::next() { return state_->next(); }

}  // namespace prefixsort
