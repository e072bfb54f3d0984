// The reverse of pack.cpp and symbols.cpp. Each segment's bytes are first copied to a room that is so much
// longer that the hot loops need hardly check where they read.

#include "base/borrowed.h"
#include "text/model.h"
#include "text/prefetch.h"
#include "text/text_builder.h"

namespace prefixsort::text {
namespace {

constexpr size_t kMostSpellingBytes = kMostSegmentBytes + kMostSegmentFields;

struct Workspace {
  Room<char> packed;
  Room<uint32_t> symbols;
  Room<uint8_t> spelling;
  Room<Place> places;
  Room<uint16_t> line_starts;
};

// Fills both, and returns the reader for the copies' numbers.
LaneReader take_symbols(const Model& model, std::string_view coded, std::span<uint32_t> symbols,
                        std::span<uint8_t> spelling) {
  if (model.version4) return model.version4->take(coded, symbols, spelling);
  ByteReader rest(coded);
  model.field_coder.take(rest, symbols);
  model.spelling_coder.take(rest, spelling);
  return {rest.rest().data(), rest.done() ? size_t{0} : 1};
}

// Returns the size of the segment's text, or 0 for damage.
size_t read_segment(const Model& model, ByteReader& packed, std::span<char> text, Workspace& space) {
  const uint64_t header = packed.varint();
  const uint64_t fields = header / 2;
  const uint64_t spelling_bytes = packed.varint();
  const std::string_view index_bits = packed.sized();
  const std::string_view digit_bits = packed.sized();
  const std::string_view lanes = header % 2 == 1 ? packed.sized() : packed.bytes(packed.rest().size());
  if (fields > kMostSegmentFields || spelling_bytes > kMostSpellingBytes) return 0;
  // No field takes more than 5 bytes of index bits, and the rest is checked often enough.
  const std::string_view whole(index_bits.begin(), lanes.end());
  constexpr size_t kMoreBytes = 256;
  char* copy = space.packed.make(std::max<size_t>(whole.size(), 5 * fields) + kMoreBytes);
  std::memset(copy + whole.copy(copy, whole.size()), 0, kMoreBytes);
  const auto copy_of = [&](std::string_view part) {
    return std::string_view(copy + (part.data() - whole.data()), part.size());
  };
  const std::span symbols(space.symbols.make(fields), fields);
  const std::span spelling(space.spelling.make(spelling_bytes + 32), spelling_bytes);
  const Parts parts{symbols,
                    spelling,
                    copy_of(index_bits),
                    copy_of(digit_bits),
                    take_symbols(model, copy_of(lanes), symbols, spelling),
                    copy + whole.size()};
  if (parts.numbers.at > parts.end) return 0;
  std::fill_n(spelling.data() + spelling.size(), 32, kEndOfWord);
  prefetch_table(model.lexicon.words, fields);
  return build_text(model, parts, text.first(std::min(text.size(), kMostSegmentBytes)),
                    space.places.make(kMostSegmentFields + 1), space.line_starts.make(fields + 2));
}

// `room` is for the text and twice the phrases' slack.
bool read_text(const Model& model, ByteReader packed, std::span<char> room) {
  static_assert(kTextSlackBytes <= Phrases::kSlackBytes);
  Borrowed<Workspace> borrowed;
  Workspace& space = *borrowed;
  const size_t size = room.size() - 2 * Phrases::kSlackBytes;
  const uint64_t short_bytes = model.phrases.empty() ? 0 : packed.varint();
  if (short_bytes > size) return false;
  // Shortened text goes to the end, and grows from there towards the start.
  std::span text =
      short_bytes == 0 ? room.first(size) : room.first(size + Phrases::kSlackBytes).last(short_bytes);
  while (!packed.done()) {
    const size_t bytes = read_segment(model, packed, text, space);
    if (bytes == 0) return false;
    text = text.subspan(bytes);
  }
  return text.empty() && (short_bytes == 0 || model.phrases.expand(room, short_bytes) == size);
}

}  // namespace

bool unpack_text(const Model& model, std::string_view packed, std::string& raw) {
  const size_t size = raw.size();
  raw.resize(size + 2 * Phrases::kSlackBytes);
  bool is_whole = false;
  try {
    is_whole = read_text(model, ByteReader(packed), raw);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it is cut short
  }
  raw.resize(size);
  return is_whole;
}

}  // namespace prefixsort::text
