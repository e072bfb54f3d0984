#include "text/lexicon_training.h"

#include <algorithm>
#include <map>
#include <unordered_map>
#include <utility>

#include "text/tune.h"

namespace prefixsort::text {
namespace {

// Tags: 0 to 2 for the special classes, then runs, then groups of words, then single words.
constexpr unsigned kFirstRunTag = 3;
constexpr unsigned kFirstGroupTag = kFirstRunTag + 9 + 2 * kAlphabets;
constexpr unsigned kGroups = 2 * 12;
constexpr unsigned kFirstWordTag = kFirstGroupTag + kGroups;
constexpr size_t kMostSingleWords = 1000;

struct Tally {
  Word word;
  uint32_t count = 0;
  uint32_t bursts = 0;     // sightings far from the last one, which a copy would not cover
  uint32_t foreseen = 0;   // those after the same field as the last time
  uint32_t leading = 0;    // sightings at the start of a line
  uint32_t last_position = 0;
  uint32_t last_before = 0;

  double weight() const { return bursts + (count - bursts) * TUNE(ALPHA, 0.5); }
  bool is_number() const { return word.text()[0] >= '0' && word.text()[0] <= '9'; }

  // Words of one group turn up in the same contexts, more or less.
  unsigned group() const {
    const unsigned shape = is_number() ? 2 + std::min(word.size(), 9U) : word.text()[0] >= 'a' ? 0 : word.text().back() >= 'a' ? 1 : 2;
    return shape * 2 + (leading * 3 > count * 2 ? 1 : 0);
  }
};

std::vector<Tally> count_words(std::span<const Segment> segments, const Separators& separators) {
  constexpr size_t kMostCounted = 250'000;
  size_t fields = 0;
  for (const Segment& segment : segments) fields += segment.fields().size();
  WordSet seen(std::min(fields, kMostCounted));
  std::vector<Tally> tallies;
  uint32_t position = 0;
  uint32_t before = 0;
  bool leading = true;
  for (const Segment& segment : segments) {
    for (const Field& field : segment.fields()) {
      const Word word = may_be_word(field) ? Word::at(segment.text() + field.start, field.size) : Word{field.body_class};
      uint32_t number = may_be_word(field) ? seen.find(word, word.hash()) : WordSet::kAbsent;
      if (number == WordSet::kAbsent && may_be_word(field) && seen.size() < kMostCounted) {
        number = seen.add(word);
        tallies.push_back({word});
      }
      if (number != WordSet::kAbsent) {
        Tally& tally = tallies[number];
        tally.bursts += tally.count == 0 || position - tally.last_position > TUNE(GAP, 500) ? 1 : 0;
        tally.foreseen += tally.last_before == before ? 1 : 0;
        tally.leading += leading ? 1 : 0;
        tally.last_position = position;
        tally.last_before = before;
        ++tally.count;
      }
      ++position;
      leading = separators.ends_line(field.separator);
      before = word.hash() + field.separator;
    }
  }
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
    if (tally.is_number() && tally.word.size() > 2)
      return tally.bursts + tally.count / 16 < 3 + TUNE(NUMX, 3) * expected[tally.word.size()];
    return tally.bursts + tally.count / 16 < TUNE(LEAST, 2);
  });
}

void add_class(Lexicon& lexicon, std::span<Tally> members, unsigned tag) {
  std::ranges::sort(members, {}, [](const Tally& tally) { return tally.word.text(); });  // for front coding
  lexicon.class_of_word.insert(lexicon.class_of_word.end(), members.size(), lexicon.classes.size());
  lexicon.classes.emplace_back(lexicon.words.size(), std::countr_zero(members.size()), tag);
  for (const Tally& tally : members) lexicon.words.add(tally.word);
}

// Cuts words, commonest first, into classes of 2^n that are about equally common.
void add_group(Lexicon& lexicon, std::span<Tally> members, unsigned tag) {
  while (!members.empty() && lexicon.classes.size() < kMostClasses) {
    size_t size = 1;
    while (size * 2 <= std::min<size_t>(members.size(), 1U << kMostIndexBits) &&
           members[size * 2 - 1].weight() * TUNE(RATIO, 2) >= members[0].weight())
      size *= 2;
    add_class(lexicon, members.first(size), tag);
    members = members.subspan(size);
  }
}

void tag_fixed_classes(Lexicon& lexicon) {
  for (unsigned number = 0; number < kFirstRunClass; ++number) lexicon.classes[number].tag = number;
  for (unsigned alphabet = 0; alphabet < kAlphabets; ++alphabet) {
    for (unsigned size = 1; size <= kMostRunBytes; ++size) {
      const unsigned shape = alphabet == kDecimal ? std::min(size, 9U) : 8 + 2 * alphabet + (size >= 32 ? 1 : 0);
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
    if (count >= TUNE(SEPMIN, 8)) weights[separator] += count;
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
  lexicon.words = WordSet(tallies.size());
  tag_fixed_classes(lexicon);
  // A word that its context foretells gets a class to itself, so that the context can say so.
  std::array<std::vector<Tally>, kGroups> groups;
  size_t singles = 0;
  for (Tally& tally : tallies) {
    if (singles < TUNE(SINGLES, 1000) && tally.count >= TUNE(SMIN, 16) && tally.foreseen > tally.count * TUNE(FORE, 0.2)) {
      add_class(lexicon, {&tally, 1}, kFirstWordTag + singles++ % (256 - kFirstWordTag));
    } else {
      groups[tally.group()].push_back(tally);
    }
  }
  for (unsigned group = 0; group < kGroups; ++group) add_group(lexicon, groups[group], kFirstGroupTag + group);
  return lexicon;
}

}  // namespace prefixsort::text
