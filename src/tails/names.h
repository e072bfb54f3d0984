// Codes the names of WARC files, and other values that are mostly fixed text and digits.
//
//   crawl/segments/1764600651324.7/MAIN-20251208125524-20251208155524-00809.warc.gz
//
// An archive has millions of names, so a sample sees few. There are two ways to predict them:
//
// - A *stem* is a name without its serial number. If the sample has seen most stems, they are listed by the
//   time in them, and the line's timestamp says about where in the list to look.
// - A *template* is a name with *spans* that vary: numbers, letters, times near the timestamp, and copies.
//
// A time is stored by its low bits, and the timestamp gives the others. So a file's name has the same bits
// in all of its lines.

#pragma once

#include "tails/code.h"
#include "tails/words.h"

namespace prefixsort::tails {

constexpr size_t kStampBytes = 14;

struct Span {
  enum Kind : uint8_t {
    kNumber,     // up to 8 digits, from `base` on
    kLetters,    // up to 8 of the first `base` of 0-9, a-z and A-Z
    kStamp,      // the start of the line's timestamp
    kTime,       // from `base` seconds after the timestamp on
    kLaterTime,  // from `base` seconds after the time before it on
    kRepeat,     // what the name has at `base`
  };
  static constexpr unsigned kMostBits = 48;

  Kind kind;
  uint8_t at;
  uint8_t size;
  uint8_t bits;
  int64_t base;
};

struct Template {
  static constexpr size_t kMostBits = 512;

  Word text;
  std::vector<Span> spans;

  // Set by `NameCode::prepare`.
  std::array<uint32_t, (kMostWordBytes / kStride) + 1> fixed{};  // a bit for each byte outside the spans
  size_t bits = 0;
};

struct NameCode {
  static constexpr size_t kMostTemplates = 128;
  // The first way is a stem, or else the first template. As a part of the shape, it costs almost nothing.
  enum Variant : uint8_t { kFirstWay, kOtherWay, kVariants };

  // Throws kCorrupt.
  void prepare();
  // `stamp` is kStampBytes, padded. Returns the name's variant, or nothing if it wrote nothing and cannot.
  std::optional<unsigned> put(Padded name, const char* stamp, Writer& numbers, Writer& names) const;
  // Needs padded room for a byte for each bit of a short piece, and returns the end.
  char* take(unsigned variant, const char* stamp, Reader& numbers, Reader& names, char* out) const;

  std::vector<Template> templates;
  std::vector<Word> stems;  // with zeros for the serial number, if `has_serials`; else whole names
  bool has_serials = false;
  Code choices;  // a template, or last, spelling
  Code distances;
  Code serials;
  Spelling spelling;

  struct Serial {
    uint8_t at = 0;
    uint8_t size = 0;
  };
  // The last run of three or more digits near the end, or its last eight.
  static Serial serial_of(Padded name);
  // The first 14 digits in a row after the last slash, as a number, or 0.
  static uint64_t time_of(Padded name);

 private:
  bool put_stem(Padded name, const char* stamp, Writer& out) const;
  size_t expected_stem(const char* stamp) const;

  WordIndex stem_index_;
  std::vector<uint64_t> stem_times_;  // empty if the stems have none
  std::vector<Serial> stem_serials_;
};

// If the 14 bytes are a date and time. All months count as 31 days, which spoils few differences.
std::optional<int64_t> seconds_of(const char* stamp);
// 62 if it is neither a digit nor a letter.
unsigned letter_value(char byte);

struct NameSample {
  Padded name;
  const char* stamp;
};

// The stems and templates take about `most_bytes` when stored. Of the codes, it fits only the spelling.
NameCode train_names(std::span<const NameSample> samples, size_t most_bytes);

}  // namespace prefixsort::tails
