// Codes text byte by byte with one look-up each. A small trained automaton follows the text, and each of
// its states has a prefix code for the next byte. It finds no repeats, but where those are short it packs
// tighter than zstd in under half the time.

#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace prefixsort::text {

constexpr unsigned kMostCodeBits = 8;
constexpr size_t kMostChainStates = 128;
constexpr uint8_t kLiteralState = 0;  // after an escape: the next 8 bits are a byte
constexpr uint8_t kFirstState = 1;

class ChainCode {
 public:
  // Loads the stored form. Throws kCorrupt.
  explicit ChainCode(std::string_view stored);

  // Returns the packed length, or 0 if it does not fit.
  size_t pack(std::string_view raw, std::span<char> room) const;
  // Whether `packed` held enough to fill `raw`.
  bool unpack(std::string_view packed, std::span<char> raw) const;

 private:
  void add_state(size_t state, std::string_view alphabet, std::string_view bits, std::string_view nexts);
  void pair_up_steps();

  std::vector<uint32_t> codes_;  // by state and byte
  std::vector<uint32_t> steps_;  // by state and the next 8 bits
};

// Returns the stored form, which packs to about 4 KB. A round takes some 4 ns a byte of the sample.
std::string train_chain(std::string_view sample, size_t rounds = 4);

}  // namespace prefixsort::text
