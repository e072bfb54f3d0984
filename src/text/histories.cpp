// Stored marks:
//
//   varint size   for each mark from 1 on, two bytes: a tag, or 255 for all others; a separator's number
//
// Those that end a line come first. What is left over gets mark 0 if it ends a line, or else 255.

#include "text/histories.h"

namespace prefixsort::text {
namespace {

constexpr unsigned kOtherTags = 255;
constexpr size_t kMostMarks = 254;

}  // namespace

void Marks::train(std::span<const uint32_t> symbols, const Lexicon& lexicon, uint32_t least_count,
                  std::string& out) {
  std::vector<uint32_t> counts(1U << 16);  // by tag << 8 | separator
  for (const uint32_t symbol : symbols)
    ++counts[lexicon.tags[symbol >> kSeparatorBits] << 8 | symbol % kMostSeparators];
  std::vector<std::pair<uint16_t, uint32_t>> seen;
  for (uint32_t pair = 0; pair < counts.size(); ++pair)
    if (counts[pair] > 0) seen.emplace_back(pair, counts[pair]);
  std::vector<uint16_t> chosen;
  do {
    chosen.clear();
    std::array<uint32_t, kMostSeparators> others{};
    for (const auto& [pair, count] : seen) {
      if (count >= least_count) chosen.push_back(pair);
      others[pair % kMostSeparators] += count >= least_count ? 0 : count;
    }
    for (unsigned separator = 0; separator < kMostSeparators; ++separator)
      if (others[separator] * 2 >= least_count) chosen.push_back(kOtherTags << 8 | separator);
    least_count += 1 + least_count / 8;
  } while (chosen.size() > kMostMarks);
  std::ranges::partition(chosen,
                         [&](uint16_t pair) { return lexicon.separators.ends_line(pair % kMostSeparators); });
  append_varint(out, 2 * chosen.size());
  for (const uint16_t pair : chosen) out += {static_cast<char>(pair >> 8), static_cast<char>(pair)};
}

Marks::Marks(ByteReader& stored, const Lexicon& lexicon) {
  const std::string_view pairs = stored.sized();
  if (pairs.size() % 2 != 0 || pairs.size() > 2 * kMostMarks)
    fail(Fault::kCorrupt, "a text model's marks are damaged");
  const auto tag_of = [&](size_t mark) { return static_cast<uint8_t>(pairs[2 * mark - 2]); };
  const auto separator_of = [&](size_t mark) { return static_cast<uint8_t>(pairs[2 * mark - 1]); };
  std::array<uint8_t, kMostSeparators> others{};
  for (unsigned separator = 0; separator < kMostSeparators; ++separator)
    others[separator] = lexicon.separators.ends_line(separator) ? 0 : 255;
  for (size_t mark = 1; 2 * mark <= pairs.size(); ++mark) {
    if (tag_of(mark) == kOtherTags) others[separator_of(mark)] = mark;
    if (lexicon.separators.ends_line(separator_of(mark))) line_ends_ = mark + 1;
  }
  for (size_t row = 0; row < marks_.size(); row += kMostSeparators) std::ranges::copy(others, &marks_[row]);
  for (size_t mark = 1; 2 * mark <= pairs.size(); ++mark)
    marks_[tag_of(mark) << 8 | separator_of(mark)] = mark;
  std::ranges::transform(lexicon.tags, rows_.begin(), [](uint8_t tag) { return tag << 8; });
}

}  // namespace prefixsort::text
