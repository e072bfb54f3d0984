// The texts that a model holds.

#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tails/scan.h"
#include "text/bits.h"

namespace prefixsort::tails {

constexpr size_t kMostWordBytes = 255;

// It has the padding that one step of scan.h needs.
class Word {
 public:
  Word() : Word("") {}
  explicit Word(std::string_view text) : bytes_(text), size_(text.size()) {
    bytes_.append(2 * kStride, '\0');
  }
  Padded view() const { return padded(bytes_.data(), size_); }
  size_t size() const { return size_; }

 private:
  std::string bytes_;
  size_t size_;
};

// Finds a word's place in a list.
class WordIndex {
 public:
  static constexpr size_t kMostWords = 16384;

  WordIndex() = default;
  explicit WordIndex(const std::vector<Word>& words)
      : slots_(std::bit_ceil((4 * words.size()) + 64)), mask_(slots_.size() - 1) {
    for (size_t i = 0; i < words.size(); ++i) {
      size_t at = hash_of(words[i].view()) & mask_;
      while (slots_[at] != 0) at = (at + 1) & mask_;
      slots_[at] = i + 1;
    }
  }

  [[gnu::always_inline]] std::optional<uint32_t> find(const std::vector<Word>& words, Padded text) const {
    if (words.empty() || text.size() > kMostWordBytes) return {};
    for (size_t at = hash_of(text) & mask_; slots_[at] != 0; at = (at + 1) & mask_)
      if (equal(words[slots_[at] - 1].view(), text)) return slots_[at] - 1;
    return {};
  }

  [[gnu::always_inline]] static uint64_t hash_of(Padded text) {
    const size_t size = text.size();
    const size_t kept = 8 * std::min<size_t>(size, 7);
    const char* const last = text.data() + size - (kept / 8);
    uint64_t hash = mix(text::low_bits(load8(text.data()), kept) + size, text::low_bits(load8(last), kept));
#pragma nounroll
    for (size_t at = 7; at + 7 < size; at += 16)
      hash += mix(load8(&text[at]) + at, load8(&text[std::min(at + 8, size - 8)]));
    return hash;
  }

 private:
  [[gnu::always_inline]] static uint64_t mix(uint64_t one, uint64_t other) {
    const auto product =
        static_cast<unsigned __int128>(one ^ 0x9e3779b97f4a7c15) * (other ^ 0xbf58476d1ce4e5b9);
    return static_cast<uint64_t>(product ^ product >> 64);
  }

  std::vector<uint16_t> slots_;  // 1 + a place, or 0
  size_t mask_ = 0;
};

}  // namespace prefixsort::tails
