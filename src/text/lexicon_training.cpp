#include "text/lexicon_training.h"

#include <algorithm>
#include <utility>

#include "text/boundaries.h"

namespace prefixsort::text {
namespace {

constexpr unsigned kGroups = 2 * 12;
constexpr size_t kMostSingleWords = 200;
constexpr uint32_t kVeryCommonCount = 800;
constexpr uint32_t kBurstFields = 100;

struct Tally {
  Word word;
  uint32_t count = 0;
  uint32_t bursts = 0;    // sightings far from the last one, which a copy would not cover
  uint32_t foreseen = 0;  // those after the same field as the last time
  uint32_t leading = 0;   // sightings at the start of a line
  uint32_t last_position = 0;
  uint16_t last_before = 0;

  void add(uint32_t position, uint16_t before, bool starts_line) {
    bursts += count == 0 || position - last_position > kBurstFields ? 1 : 0;
    foreseen += last_before == before ? 1 : 0;
    leading += starts_line ? 1 : 0;
    last_position = position;
    last_before = before;
    ++count;
  }

  uint32_t weight() const { return bursts + count; }  // a sighting within a burst counts half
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

// Counts the words of a sample.
class Census {
 public:
  explicit Census(size_t sample_bytes)
      : most_tallies_(std::min<size_t>(sample_bytes / 4 + 16, 1 << 17)),
        numbers_(std::bit_ceil(most_tallies_ * 2)) {
    tallies.reserve(most_tallies_);
  }

  void add(const Cut cut) {
    uint16_t before = 0;
    bool starts_line = true;
    for (size_t i = 0; i < cut.count; ++i) {
      const unsigned size = cut.ends[i] - cut.starts[i];
      const Word word = Word::at(cut.text + cut.starts[i], size);
      if (size <= kMostWordBytes) tally_of(word).add(++position_, before, starts_line);
      const char last_byte = cut.text[cut.starts[i + 1] - 1];
      before = (word.hash() + last_byte) * 0x9e3779b1 >> 16;
      starts_line = last_byte == '\n';
    }
  }

  std::vector<Tally> tallies = std::vector<Tally>(1);  // the first takes whatever finds no room

 private:
  Tally& tally_of(const Word& word) {
    size_t at = word.hash() * 0x9e3779b97f4a7c15 >> 32 & (numbers_.size() - 1);
    while (numbers_[at] != 0 && tallies[numbers_[at]].word != word) at = (at + 1) & (numbers_.size() - 1);
    if (numbers_[at] == 0 && tallies.size() < most_tallies_) {
      numbers_[at] = tallies.size();
      tallies.push_back({word});
    }
    return tallies[numbers_[at]];
  }

  size_t most_tallies_;
  std::vector<uint32_t> numbers_;
  uint32_t position_ = 0;
};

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

// Keeps the commonest words that about fit.
void keep_commonest(std::vector<Tally>& tallies, size_t most_bytes) {
  std::vector<uint64_t> ranks;  // sorting these is faster than sorting tallies
  for (const Tally& tally : tallies) ranks.push_back(uint64_t{~tally.weight()} << 32 | ranks.size());
  std::ranges::sort(ranks);
  std::vector<Tally> kept;
  for (size_t bytes = 0; const uint32_t number : ranks) {
    bytes += tallies[number].word.size();
    if (bytes > most_bytes || kept.size() + 1 == kMostWords) break;
    kept.push_back(tallies[number]);
  }
  tallies = std::move(kept);
}

using WordClass = std::vector<Word>;

// Cuts words, commonest first, into classes of 2^n that are about equally common.
void add_group(std::span<const Tally> members, double spread, std::vector<WordClass>& classes) {
  while (!members.empty() && kFirstWordClass + classes.size() < kMostClasses) {
    const bool crowded = kFirstWordClass + classes.size() + kGroups * 4 > kMostClasses;
    size_t size = 1;
    while (size * 2 <= std::min<size_t>(members.size(), 1U << kMostIndexBits) &&
           (crowded || members[size * 2 - 1].weight() * spread >= members[0].weight()))
      size *= 2;
    WordClass& words = classes.emplace_back(size);
    std::ranges::transform(members.first(size), words.begin(), &Tally::word);
    // For front coding.
    std::ranges::sort(words, {},
                      [](const Word& word) { return std::pair(__builtin_bswap64(word.low), word.high); });
    members = members.subspan(size);
  }
}

std::vector<WordClass> make_classes(std::span<const Tally> tallies, uint32_t least_count) {
  std::vector<WordClass> classes = {{Word()}};
  // A word that is very common, or that its context foretells, gets a class to itself.
  std::array<std::vector<Tally>, kGroups> groups;
  for (const Tally& tally : tallies) {
    const bool foretold = tally.count >= 24 + 8 * least_count && tally.foreseen * 2 > tally.count;
    if (classes.size() < kMostSingleWords && (foretold || tally.count > kVeryCommonCount)) {
      classes.push_back({tally.word});
    } else {
      groups[tally.group()].push_back(tally);
    }
  }
  // A model that has had to drop words can afford few classes too.
  const double spread = std::clamp(1.0 + least_count, 3.0, 8.0);
  for (const std::vector<Tally>& group : groups) add_group(group, spread, classes);
  std::ranges::sort(classes, std::greater(), [](const WordClass& one) { return one.size(); });
  return classes;
}

}  // namespace

Lexicon train_lexicon(std::string_view sample, size_t most_word_bytes) {
  Census census(sample.size());
  Boundaries boundaries;
  for (size_t at = 0; at < sample.size(); at += kMostSegmentBytes)
    census.add(boundaries.find(sample.substr(at, kMostSegmentBytes)));
  std::vector<Tally>& tallies = census.tallies;
  std::erase_if(tallies, [](const Tally& tally) { return tally.word.size() == 0; });
  drop_rare_words(tallies);
  keep_commonest(tallies, most_word_bytes);
  const uint32_t least_count = tallies.empty() ? 2 : tallies.back().weight() / 2;
  Lexicon lexicon;
  for (const WordClass& one : make_classes(tallies, least_count)) {
    lexicon.add_class(std::countr_zero(one.size()));
    lexicon.words.insert(lexicon.words.end(), one.begin(), one.end());
  }
  lexicon.index_words();
  return lexicon;
}

}  // namespace prefixsort::text
