#include "text/lexicon_training.h"

#include <algorithm>
#include <map>
#include <unordered_map>
#include <utility>

namespace prefixsort::text {
namespace {

// Tags: 0 to 2 for the special classes, then runs, then groups of words, then single words.
constexpr unsigned kFirstRunTag = 3;
constexpr unsigned kFirstGroupTag = kFirstRunTag + 9 + 2 * kAlphabets;
constexpr unsigned kGroups = 2 * 12;
constexpr unsigned kFirstWordTag = kFirstGroupTag + kGroups;
constexpr size_t kMostSingleWords = 800;
constexpr uint32_t kBurstFields = 100;

struct Tally {
  Word word;
  uint32_t count = 0;
  uint32_t bursts = 0;    // sightings far from the last one, which a copy would not cover
  uint32_t foreseen = 0;  // those after the same field as the last time
  uint32_t leading = 0;   // sightings at the start of a line
  uint32_t last_position = 0;
  uint32_t last_before = 0;

  void add(uint32_t position, uint32_t before, bool starts_line) {
    bursts += count == 0 || position - last_position > kBurstFields ? 1 : 0;
    foreseen += last_before == before ? 1 : 0;
    leading += starts_line ? 1 : 0;
    last_position = position;
    last_before = before;
    ++count;
  }

  double weight() const { return bursts + (count - bursts) * 0.5; }
  bool is_number() const { return word.text()[0] >= '0' && word.text()[0] <= '9'; }

  // Words of one group turn up in the same contexts, more or less.
  unsigned group() const {
    const unsigned shape = is_number()                 ? 2 + std::min(word.size(), 9U)
                           : word.text()[0] >= 'a'     ? 0
                           : word.text().back() >= 'a' ? 1
                                                       : 2;
    return shape * 2 + (leading * 3 > count * 2 ? 1 : 0);
  }
};

std::vector<Tally> count_words(std::span<const Segment> segments, const Separators& separators) {
  size_t fields = 0;
  for (const Segment& segment : segments) fields += segment.fields().size();
  const size_t most_tallies = std::min<size_t>(fields + 1, 1 << 18);
  std::vector<uint32_t> numbers(std::bit_ceil(most_tallies * 2));
  std::vector<Tally> tallies(1);  // the first takes whatever finds no room
  const auto tally_of = [&](const Word& word) -> Tally& {
    size_t at = word.hash() & (numbers.size() - 1);
    while (numbers[at] != 0 && tallies[numbers[at]].word != word) at = (at + 1) & (numbers.size() - 1);
    if (numbers[at] == 0 && tallies.size() < most_tallies) {
      numbers[at] = tallies.size();
      tallies.push_back({word});
    }
    return tallies[numbers[at]];
  };
  uint32_t position = 0;
  Field before{};
  for (const Segment& segment : segments) {
    for (const Field& field : segment.fields()) {
      if (field.size > 0 && field.body_class <= kLastWordlikeClass)
        tally_of(Word::at(segment.text() + field.start, field.size))
            .add(position, before.identity, separators.ends_line(before.separator));
      ++position;
      before = field;
    }
  }
  tallies.erase(tallies.begin());
  return tallies;
}

// Keeps what was seen in two places, but no number that chance alone would have repeated as often.
void drop_rare_words(std::vector<Tally>& tallies) {
  std::array<double, kMostWordBytes + 1> expected{};
  for (const Tally& tally : tallies)
    if (tally.is_number()) expected[tally.word.size()] += tally.count;
  double values = 1;
  for (double& count : expected) count /= std::exchange(values, values * 10);
  std::erase_if(tallies, [&](const Tally& tally) {
    const uint32_t sightings = tally.bursts + tally.count / 16;
    if (tally.is_number() && tally.word.size() > 2) return sightings < 3 + 3 * expected[tally.word.size()];
    return sightings < 2;
  });
}

void add_class(Lexicon& lexicon, std::span<Tally> members, unsigned tag) {
  std::ranges::sort(members, {}, [](const Tally& tally) { return tally.word.text(); });  // for front coding
  std::vector<Word> words;
  for (const Tally& tally : members) words.push_back(tally.word);
  lexicon.classes[lexicon.class_count].tag = tag;
  lexicon.add_class(words);
}

// Cuts words, commonest first, into classes of 2^n that are about equally common.
void add_group(Lexicon& lexicon, std::span<Tally> members, unsigned tag) {
  while (!members.empty() && lexicon.class_count < kMostClasses) {
    const bool crowded = lexicon.class_count + kGroups * kMostIndexBits / 2 > kMostClasses;
    size_t size = 1;
    while (size * 2 <= std::min<size_t>(members.size(), 1U << kMostIndexBits) &&
           (crowded || members[size * 2 - 1].weight() * 1.3 >= members[0].weight()))
      size *= 2;
    add_class(lexicon, members.first(size), tag);
    members = members.subspan(size);
  }
}

void tag_fixed_classes(Lexicon& lexicon) {
  for (unsigned number = 0; number < kFirstRunClass; ++number) lexicon.classes[number].tag = number;
  for (unsigned alphabet = 0; alphabet < kAlphabets; ++alphabet) {
    for (unsigned size = 1; size <= kMostRunBytes; ++size) {
      const unsigned shape =
          alphabet == kDecimal ? std::min(size, 9U) : 8 + 2 * alphabet + (size >= 32 ? 1 : 0);
      lexicon.classes[run_class(alphabet, size)].tag = kFirstRunTag + shape;
    }
  }
}

}  // namespace

Separators choose_separators(std::string_view sample) {
  constexpr size_t kStrideBytes = 4096;
  std::unordered_map<Separator, uint32_t> counts;
  // A quarter of a large sample is plenty.
  const size_t step = sample.size() > (1U << 20) ? 4 * kStrideBytes : kStrideBytes;
  for (size_t first = 0; first < sample.size(); first += step) {
    for (size_t at = first; at < first + kStrideBytes && at + sizeof(Separator) <= sample.size();) {
      const unsigned size = separator_size(&sample[at], kMostSeparatorBytes);
      if (size > 0) ++counts[separator_at(&sample[at], size)];
      at += std::max(size, 1U);
    }
  }
  // Single bytes stand in for longer separators that have no number, so they come first.
  std::map<Separator, uint32_t> weights = {{separator_at("\n-------", 1), 1U << 30}};
  for (const auto& [separator, count] : counts) {
    if (count >= 8) weights[separator] += count;
    weights[separator_at(reinterpret_cast<const char*>(&separator), 1)] += count * 8;
  }
  std::vector<std::pair<Separator, uint32_t>> ranked(weights.begin(), weights.end());
  std::ranges::sort(ranked, std::greater(), [](const auto& entry) { return entry.second; });
  Separators separators;
  for (const auto& [separator, weight] : ranked) separators.add(separator);
  return separators;
}

Lexicon choose_words(std::span<const Segment> segments, const Separators& separators, size_t most_words) {
  std::vector<Tally> tallies = count_words(segments, separators);
  drop_rare_words(tallies);
  std::ranges::sort(tallies, std::greater(), &Tally::weight);
  tallies.resize(std::min({tallies.size(), most_words, kMostWords}));
  Lexicon lexicon;
  lexicon.separators = separators;
  tag_fixed_classes(lexicon);
  // A word that its context foretells gets a class to itself, so that the context can say so.
  std::array<std::vector<Tally>, kGroups> groups;
  size_t singles = 0;
  for (Tally& tally : tallies) {
    if (singles < kMostSingleWords && tally.count >= 16 && tally.foreseen * 7 > tally.count) {
      add_class(lexicon, {&tally, 1}, kFirstWordTag + singles++ % (256 - kFirstWordTag));
    } else {
      groups[tally.group()].push_back(tally);
    }
  }
  for (unsigned group = 0; group < kGroups; ++group)
    add_group(lexicon, groups[group], kFirstGroupTag + group);
  lexicon.index_words();
  return lexicon;
}

}  // namespace prefixsort::text
