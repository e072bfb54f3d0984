// What is stored:
//
//   sized marks   the fields' context tree   the spelling's
//   marks         for each from 1 on, two bytes: a tag, or 255 for all others; a separator's number
//
// Marks that end a line come first. What is left over gets mark 0 if it ends a line, or else 255. A field's
// features are the marks of the last four, and of the two that ended the last line. A spelled byte's are the
// last four bytes.
//
// The lanes have the field symbols, then the spelling, then in the first lane all copies' numbers. Each lane
// has an equal stretch of the first two, and the last also what is left.

#include "format/legacy/version4.h"

#include <algorithm>

namespace prefixsort::text {
namespace {

constexpr unsigned kOtherTags = 255;
constexpr size_t kMostMarks = 254;

ByClass with_runs(ByClass tags) {
  tags[kCopyClass] = kCopyClass;
  for (unsigned alphabet = 0; alphabet < kAlphabets; ++alphabet) {
    for (unsigned size = 1; size <= kMostRunBytes; ++size) {
      const unsigned shape =
          alphabet == kDecimal ? std::min(size, 9U) - 1 : 7 + 2 * alphabet + (size >= 32 ? 1 : 0);
      tags[run_class(alphabet, size)] = kFirstRunClass + shape;
    }
  }
  return tags;
}

}  // namespace

Version4Coder::Version4Coder(ByteReader& stored, const ByClass& tags, const EndsLine& ends_line)
    : tags_(with_runs(tags)),
      marks_(load_marks(stored.sized(), ends_line)),
      fields_(stored, [this](uint32_t symbol) { return mark_of(symbol); }),
      spelling_(stored, [](uint32_t byte) { return byte; }) {}

std::vector<uint8_t> Version4Coder::load_marks(std::string_view pairs, const EndsLine& ends_line) {
  if (pairs.size() % 2 != 0 || pairs.size() > 2 * kMostMarks)
    fail(Fault::kCorrupt, "a text model's marks are damaged");
  const auto tag_of = [&](size_t mark) { return static_cast<uint8_t>(pairs[2 * mark - 2]); };
  const auto separator_of = [&](size_t mark) { return static_cast<uint8_t>(pairs[2 * mark - 1]); };
  std::array<uint8_t, kMostSeparators> others{};
  for (unsigned separator = 0; separator < kMostSeparators; ++separator)
    others[separator] = ends_line[separator] ? 0 : 255;
  for (size_t mark = 1; 2 * mark <= pairs.size(); ++mark) {
    if (tag_of(mark) == kOtherTags) others[separator_of(mark)] = mark;
    if (ends_line[separator_of(mark)]) line_ends_ = mark + 1;
  }
  std::vector<uint8_t> marks(1U << 16);
  for (size_t row = 0; row < marks.size(); row += kMostSeparators) std::ranges::copy(others, &marks[row]);
  for (size_t mark = 1; 2 * mark <= pairs.size(); ++mark)
    marks[tag_of(mark) << 8 | separator_of(mark)] = mark;
  return marks;
}

// Stops early if it runs past `end`.
template <typename Symbol>
[[gnu::always_inline]] inline void Version4Coder::take_symbols(const Version4Coder& self,
                                                               LaneReader& shared_reader, const char* end,
                                                               size_t lanes, std::span<Symbol> symbols) {
  constexpr bool kFields = sizeof(Symbol) > 1;
  const ContextTree& tree = kFields ? self.fields_ : self.spelling_;
  LaneReader reader = shared_reader;  // a copy that can live in registers
  const ContextTree::View view = tree.view();
  const uint32_t line_ends = kFields ? self.line_ends_ : 0;
  std::array<uint32_t, kMostLanes> recent{};
  recent.fill(kFields ? 0 : '\n');
  std::array<uint32_t, kMostLanes> line_end{};
  const auto take = [&](size_t lane, size_t place) __attribute__((always_inline)) {
    const ContextTree::Entry& entry = view.at(
        view.find_leaf(recent[lane], Features{line_end[lane]} << 32 | recent[lane]), reader.slot(lane));
    uint32_t marked = entry.key;
    reader.take(lane, entry.slots);
    if (marked == ContextTree::kEscape) [[unlikely]] {
      marked = tree.take_escaped(reader, lane);
      marked |= (kFields ? self.mark_of(marked) : marked) << 24;
    }
    recent[lane] = recent[lane] << 8 | marked >> 24;
    line_end[lane] =
        __builtin_unpredictable(marked >> 24 < line_ends) ? recent[lane] & 0xffff : line_end[lane];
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

LaneReader Version4Coder::take(std::string_view lanes, std::span<uint32_t> symbols,
                               std::span<uint8_t> spelling) const {
  const size_t count = symbols.size() + spelling.size() >= 512 ? kMostLanes : 1;
  LaneReader reader(lanes.data(), count);
  run_fastest<take_symbols<uint32_t>>(*this, reader, lanes.data() + lanes.size(), count, symbols);
  run_fastest<take_symbols<uint8_t>>(*this, reader, lanes.data() + lanes.size(), count, spelling);
  return reader;
}

}  // namespace prefixsort::text
