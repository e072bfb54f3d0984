// The reverse of pack.cpp and symbols.cpp. Each segment's bytes are first copied to a room that is so much
// longer that the hot loops need hardly check where they read.

#include "base/cpu.h"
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

// Stops early if it runs past `end`.
template <typename History>
[[gnu::always_inline]] inline void take_symbols(LaneReader& shared_reader, const char* end, size_t lanes,
                                                std::span<typename History::Symbol> symbols,
                                                const ContextTree& tree, const Marks& marks) {
  tree.prefetch_for_reading(symbols.size());
  LaneReader reader = shared_reader;  // a copy that can live in registers
  const ContextTree::View view = tree.view();
  const uint32_t line_ends = marks.line_ends();
  std::array<History, kMostLanes> histories{};
  const auto take = [&](size_t lane, size_t place) __attribute__((always_inline)) {
    History& history = histories[lane];
    const ContextTree::Entry& entry =
        view.at(view.find_leaf(history.last(), history.features()), reader.slot(lane));
    uint32_t marked = entry.key;
    reader.take(lane, entry.slots);
    if (marked == ContextTree::kEscape) [[unlikely]] {
      marked = tree.take_escaped(reader, lane);
      marked |= uint32_t{History::mark_of(marked, marks)} << 24;
    }
    history.add(marked >> 24, line_ends);
    symbols[place] = marked;
  };
  if (lanes == 1) {
    for (size_t i = 0; i < symbols.size() && reader.at <= end; ++i) take(0, i);
  } else {
    const size_t each = symbols.size() / kMostLanes;
    for (size_t i = 0; i < each && reader.at <= end; ++i) {
#pragma unroll
      for (size_t lane = 0; lane < kMostLanes; ++lane) take(lane, lane * each + i);
    }
    for (size_t i = each * kMostLanes; i < symbols.size(); ++i) take(kMostLanes - 1, i);
  }
  shared_reader = reader;
}

[[gnu::always_inline]] inline void take_fields(const Model& model, size_t lanes, std::span<uint32_t> symbols,
                                               Parts& parts) {
  take_symbols<FieldHistory>(parts.numbers, parts.end, lanes, symbols, model.trees[kFieldStream],
                             model.marks);
}

[[gnu::always_inline]] inline void take_spelling(const Model& model, size_t lanes, std::span<uint8_t> bytes,
                                                 Parts& parts) {
  take_symbols<SpellingHistory>(parts.numbers, parts.end, lanes, bytes, model.trees[kSpellingStream],
                                model.marks);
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
  std::memset(std::ranges::copy(whole, copy).out, 0, kMoreBytes);
  const auto copy_of = [&](std::string_view part) {
    return std::string_view(copy + (part.data() - whole.data()), part.size());
  };
  const std::span symbols(space.symbols.make(fields), fields);
  const std::span spelling(space.spelling.make(spelling_bytes + 32), spelling_bytes);
  const size_t lane_count = lanes_for(fields + spelling_bytes);
  Parts parts{symbols,
              spelling,
              copy_of(index_bits),
              copy_of(digit_bits),
              LaneReader(copy_of(lanes).data(), lane_count),
              copy + whole.size()};
  run_fastest<take_fields>(model, lane_count, symbols, parts);
  run_fastest<take_spelling>(model, lane_count, spelling, parts);
  if (parts.numbers.at > parts.end) return 0;
  std::fill_n(spelling.data() + spelling.size(), 32, kEndOfWord);
  prefetch_table(model.lexicon.words, fields);
  return build_text(model, parts, text.first(std::min(text.size(), kMostSegmentBytes)),
                    space.places.make(kMostSegmentFields + 1), space.line_starts.make(fields + 2));
}

// `room` is for the text and twice the phrases' slack.
bool read_text(const Model& model, ByteReader packed, std::span<char> room) {
  static_assert(kTextSlackBytes <= Phrases::kSlackBytes);
  thread_local Workspace space;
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
