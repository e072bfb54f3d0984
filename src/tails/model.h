// What a TailCode knows. A tail is a chain of *fields*, each a fixed lead and then a value:
//
//   {"url": "  https://example.org/  ", "status": "  200  ", "length": "  5120  "}
//   \- lead -/ \----- value -------/ \--- lead ----/      \--- lead ----/       \/ a lead with no value
//
// Each field lists those that may follow it, so optional fields and mixed layouts need nothing more. A value
// has one of its field's *forms*: a certain word, a number, a digest, a URL, a name, or spelled text, which
// fits anything. A line's *shape* is its fields and their forms. A common shape has one short code.

#pragma once

#include "tails/names.h"
#include "tails/url.h"

namespace prefixsort::tails {

struct Form {
  enum Kind : uint8_t { kWord, kSpelled, kNumber, kDigest, kUrl, kName };

  unsigned variants() const {
    if (kind == kUrl) return kUrlVariants;
    return kind == kName ? NameCode::kVariants : 1;
  }

  Kind kind;
  uint8_t alphabet = 0;  // of a digest
  uint8_t size = 0;      // of a digest
  Word lead;             // such as "sha1:" or "https://www."
};

struct FieldCode {
  // Where its value ends.
  enum End : uint8_t { kAtSpace, kAtQuote, kAtCommaOrBrace, kAtEndOfLine };

  Word lead;
  End end = kAtEndOfLine;
  uint8_t columns = 0;         // if not 0, it starts only tails with that `count_columns`
  std::vector<uint16_t> next;  // the commonest first, and kRest last
  Code next_code;

  // Its forms are numbered: 0 is spelled, then come the words, and then these. These have a number for each
  // variant. URLs come last, the longest lead first.
  std::vector<Word> words;
  std::vector<Form> forms;
  Code form_code;
  Code numbers;
  bool follows_digest = false;  // lines with the same digest have the same number here
  NameCode names;

  // Set by `Model::prepare_fields`.
  WordIndex word_index;
  Word usual;  // the commonest word and the byte that ends it
  uint16_t first_step = 0;
  uint16_t first_form_step = 0;
};

// A field in one of its forms. All of a model's steps are numbered.
struct Step {
  uint32_t text_at;  // the fixed text before the value, in `TailModel::texts`
  uint16_t text_bytes;
  uint8_t field;
  Form::Kind kind;
  uint8_t variant;  // or a digest's alphabet
  uint8_t size;
};

constexpr size_t kMostFields = 128;
constexpr size_t kMostShapeSteps = 32;
constexpr size_t kMostShapes = 1024;
// Two fields are always there: one that comes before the tail, and one for a rest that nothing else fits.
constexpr uint16_t kStart = 0;
constexpr uint16_t kRest = 1;

// How a block stores the sizes of pieces. See tail_column.cpp.
struct ColumnCodes {
  std::array<Code, kPieces> sizes;
  Code kept;
  Code added;
};

struct TailModel {
  // All three throw kCorrupt.
  static TailModel load(std::string_view stored);
  void prepare_fields();
  void prepare_shapes();
  std::string store();
  std::vector<Code*> codes();

  std::vector<FieldCode> fields;
  std::vector<Word> shapes;  // the numbers of their steps, two bytes each
  Code shape_code;           // 1 + a shape, or 0 if its fields and forms follow
  UrlCode urls;
  Spelling spelling;
  ColumnCodes column;

  // Derived from those.
  std::string texts;
  std::vector<Step> steps;
  WordIndex shape_index;
  std::vector<Step> programs;            // each shape's steps, with words joined to the text of the next
  std::vector<uint32_t> program_starts;  // and the end of the last
  size_t memory_bytes = 0;
};

// The number of values between spaces, up to a JSON object.
[[gnu::always_inline]] inline size_t count_columns(Padded tail) {
  size_t count = 1;
  for (size_t at = 0; at < tail.size(); at += kStride) {
    const uint32_t spaces = first_bits(mask_of(&tail[at], ' '), tail.size() - at);
    const uint32_t objects = first_bits(spaces & mask_of(&tail[at] + 1, '{'), tail.size() - at - 1);
    count += std::popcount(spaces & (objects ^ (objects - 1)));
    if (objects != 0) break;
  }
  return std::min<size_t>(count, UINT8_MAX);
}

[[gnu::always_inline]] inline size_t value_bytes(Padded rest, FieldCode::End end) {
  if (end == FieldCode::kAtQuote) return find_byte(rest, '"');
  if (end == FieldCode::kAtSpace) return find_byte(rest, ' ');
  return end == FieldCode::kAtCommaOrBrace ? find_byte(rest, ',', '}') : rest.size();
}

// What predicts a tail.
struct Head {
  [[gnu::always_inline]] explicit Head(Padded head)
      : Head(head, head.size() >= kStampBytes + 2 && head[head.size() - kStampBytes - 2] == ' ') {}

  Surt surt;
  const char* stamp;

 private:
  static constexpr std::array<char, kPaddingBytes> kNoStamp{};

  [[gnu::always_inline]] Head(Padded head, bool is_usual)
      : surt(padded(head.data(), is_usual ? head.size() - kStampBytes - 2 : find_byte(head, ' '))) {
    const size_t start = is_usual ? head.size() - kStampBytes - 1 : find_byte(head, ' ') + 1;
    stamp = start + kStampBytes <= head.size() ? &head[start] : kNoStamp.data();
  }
};

// For training: counts the symbols of a tail, and returns its shape.
std::string tally_tail(const TailModel& model, Padded key, size_t head_bytes, SymbolCounts& tally,
                       ByteBuffer& out);
// Counts the symbols of a shape, as if it had no code.
void tally_shape(const TailModel& model, std::string_view shape, SymbolCounts& tally);
void pack_tail(const TailModel& model, Padded key, size_t head_bytes, ByteBuffer& out);
void unpack_key(const TailModel& model, Padded head, const Pieces& pieces, ByteBuffer& out);

}  // namespace prefixsort::tails
