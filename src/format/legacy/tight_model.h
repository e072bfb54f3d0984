// The text models of releases 0.4.0 to 0.7.0, versions 4 and 5, which tight files hold. They only unpack.

#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "format/legacy/version4.h"
#include "text/automaton.h"
#include "text/phrases.h"

namespace prefixsort {

struct TightModel {
  // What a word's first 8 plain bits tell of it.
  struct WordCode {
    uint16_t first_word = 0;  // of its class, less that of its row
    uint8_t prefix_bits = 0;
    uint8_t bits = 0;  // with the index
  };
  struct WordRow {
    uint16_t first_word = 0;
    uint16_t first_code = 0;
  };
  // A letter of an automaton.
  struct Letter {
    uint32_t symbol = 0;  // with its mark << 24; 0 if the symbol follows in plain bits
    uint8_t escape_bits = 0;
    uint8_t home = 0;
  };
  struct Coder {
    static constexpr unsigned kMostEscapeBits = 12;
    text::Automata automaton;
    std::vector<Letter> letters = {{}};
    std::array<uint16_t, 1U << kMostEscapeBits> escaped{};  // by the next bits: a letter
  };

  // The model with this checksum if the process has loaded it lately, or else what `read` returns, loaded.
  // Loading takes milliseconds, and many files hold the same model.
  static std::shared_ptr<const TightModel> cached(uint64_t id, const std::function<std::string()>& read);

  explicit TightModel(std::string_view stored);  // throws kCorrupt
  // As `unpack` in codec.h. See tight_text.cpp.
  void unpack(std::string_view packed, size_t max_bytes, std::string& raw) const;

  text::Phrases phrases;
  std::array<uint64_t, text::kMostSeparators> separators{};  // their bytes, with the count in the last
  text::EndsLine ends_line{};
  std::vector<text::Word> words;
  std::array<WordRow, sizeof(text::ByClass)> word_rows{};
  std::vector<WordCode> word_codes;
  bool has_copies = false;
  std::array<Coder, 2> coders;                  // of the fields and the spelling
  std::optional<text::Version4Coder> version4;  // in their place
  std::array<text::ContextTree, 3> trees;       // of a copy's lines back, column and count
};

}  // namespace prefixsort
