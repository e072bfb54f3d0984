// Static Huffman codes for symbols and numbers, and the streams of bits that hold them.

#pragma once

#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "tails/pieces.h"
#include "text/bits.h"

namespace prefixsort::tails {

// A number below 2^48 is a symbol for its top three bits and their place, and then its other bits.
constexpr size_t kNumberSymbols = 188;

inline uint64_t zigzag(int64_t value) {
  return static_cast<uint64_t>(value) << 1 ^ static_cast<uint64_t>(value >> 63);
}
inline int64_t unzigzag(uint64_t value) { return static_cast<int64_t>(value >> 1 ^ -(value & 1)); }

// Every symbol has a code, seen or not. A lone symbol takes no bits.
struct Code {
  static constexpr unsigned kMostBits = 12;

  // Builds the tables. With no lengths, all symbols are equally likely. Throws kCorrupt.
  void prepare(size_t symbols);
  size_t memory_bytes() const { return lengths.size() + (2 * (by_symbol.size() + by_bits.size())); }

  std::string lengths;              // the stored form
  std::vector<uint16_t> by_symbol;  // 16 x code + length
  std::vector<uint16_t> by_bits;    // 16 x symbol + length
  uint32_t mask = 0;
};

// Training counts symbols by running the real encoder.
class SymbolCounts {
 public:
  void count(const Code& code, unsigned symbol);
  uint64_t total(const Code& code) const;
  // Fits the code to what has been counted for it, if anything, unless it was fitted before.
  void fit(Code& code) const;

 private:
  std::unordered_map<const Code*, std::vector<uint32_t>> counts_;
};

// Writes up to 8 bytes past its end.
class Writer {
 public:
  Writer(char* out, SymbolCounts* tally) : start_(out), out_(out), tally_(tally) {}

  [[gnu::always_inline]] void put(uint64_t value, unsigned bits) {
    invariant(bits <= 56, "one write holds its bits");
    out_.put(value, bits);
    bits_ += bits;
  }
  [[gnu::always_inline]] void put(const Code& code, unsigned symbol, uint64_t low = 0,
                                  unsigned low_bits = 0) {
    if (tally_ != nullptr) [[unlikely]]
      tally_->count(code, symbol);
    const unsigned entry = code.by_symbol[symbol];
    put(entry / 16 | low << entry % 16, (entry % 16) + low_bits);
  }
  [[gnu::always_inline]] void put_number(const Code& code, uint64_t number) {
    const unsigned low_bits = std::bit_width(number | 4) - 3;
    put(code, (4 * low_bits) + static_cast<unsigned>(number >> low_bits), text::low_bits(number, low_bits),
        low_bits);
  }
  [[gnu::always_inline]] void put_all(const Writer& other) {
    size_t at = 0;
    for (; at + 56 < other.bits_; at += 56) put(text::low_bits(load8(other.start_ + (at / 8)), 56), 56);
    put(text::low_bits(load8(other.start_ + (at / 8)), other.bits_ - at), other.bits_ - at);
  }

  size_t bits() const { return bits_; }
  Padded bytes() const { return padded(start_, (bits_ + 7) / 8); }

 private:
  char* start_;
  text::BitWriter out_;
  size_t bits_ = 0;
  SymbolCounts* tally_;
};

// Past its end it reads padding, so a loop must ask `bits_left`.
class Reader {
 public:
  explicit Reader(Padded bytes) : bytes_(bytes.data()), end_(8 * bytes.size()) {}

  [[gnu::always_inline]] uint64_t peek() const { return text::bits_at(bytes_, std::min(at_, end_)); }
  [[gnu::always_inline]] uint64_t take(unsigned bits) {
    const uint64_t value = text::low_bits(peek(), bits);
    at_ += bits;
    return value;
  }
  [[gnu::always_inline]] unsigned take(const Code& code) {
    const unsigned entry = code.by_bits[peek() & code.mask];
    at_ += entry % 16;
    return entry / 16;
  }
  [[gnu::always_inline]] uint64_t take_number(const Code& code) {
    const uint64_t bits = peek();
    const unsigned entry = code.by_bits[bits & code.mask];
    const unsigned low_bits = std::max(entry / 64, 1U) - 1;
    at_ += entry % 16 + low_bits;
    return uint64_t{(entry / 16) - (4 * low_bits)} << low_bits | text::low_bits(bits >> entry % 16, low_bits);
  }

  // Negative after an overrun.
  int64_t bits_left() const { return static_cast<int64_t>(end_ - at_); }

 private:
  const char* bytes_;
  size_t end_;
  size_t at_ = 0;
};

// Text that nothing else predicts: its size, and its bytes one by one.
struct Spelling {
  void prepare();
  void put(std::string_view text, Writer& out) const;
  // At most one for each bit that is left.
  size_t take_size(Reader& in) const;
  char* take_bytes(size_t size, Reader& in, char* out) const;

  Code sizes;
  Code bytes;
};

}  // namespace prefixsort::tails
