// Release 0.4.0 coded the field symbols and the spelling with context trees and rANS. Its tight files hold
// such models, so this reads them, and must never change.

#pragma once

#include <span>

#include "format/legacy/context_tree.h"
#include "text/lexicon.h"

namespace prefixsort::text {

// A field's symbol is its class << 8 | the number of its separator.
constexpr unsigned kSeparatorBits = 8;
constexpr unsigned kMostSeparators = 1U << kSeparatorBits;
using ByClass = std::array<uint8_t, 1U << (kSymbolBits - kSeparatorBits)>;
using EndsLine = std::array<bool, kMostSeparators>;

class Version4Coder {
 public:
  // Throws kCorrupt.
  Version4Coder(ByteReader& stored, const ByClass& tags, const EndsLine& ends_line);

  // Fills both, the symbols with their marks << 24. Returns the reader for the copies' numbers, which is past
  // the end of `lanes` if those are damaged. It reads up to 256 bytes beyond them.
  LaneReader take(std::string_view lanes, std::span<uint32_t> symbols, std::span<uint8_t> spelling) const;

 private:
  // A field symbol stands in later contexts as one byte, its mark. The commonest pairs of tag and separator
  // have a mark each, and the others go by their separator.
  std::vector<uint8_t> load_marks(std::string_view pairs, const EndsLine& ends_line);
  uint8_t mark_of(uint32_t symbol) const {
    return marks_[tags_[symbol >> kSeparatorBits] << kSeparatorBits | symbol % kMostSeparators];
  }
  template <typename Symbol>
  static void take_symbols(const Version4Coder& self, LaneReader& shared_reader, const char* end,
                           size_t lanes, std::span<Symbol> symbols);

  ByClass tags_;                // classes of one tag make the same context
  uint32_t line_ends_ = 1;      // the marks below this end a line
  std::vector<uint8_t> marks_;  // by tag and separator
  ContextTree fields_;
  ContextTree spelling_;
};

}  // namespace prefixsort::text
