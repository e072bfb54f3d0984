// A stored model is a lexicon, then a context tree for each stream.

#include "text/model.h"

#include <cmath>

#include "text/lexicon_training.h"

namespace prefixsort::text {
namespace {

using Observations = std::vector<Observation>;

template <typename History>
void observe(auto symbols, const Lexicon& lexicon, Observations& out) {
  History history;
  for (const auto symbol : symbols) {
    out.push_back({history.features(), symbol});
    history.add(symbol, lexicon);
  }
}

// Calls `visit` with segments of the sample, and passes over `skipped` segments' worth after each.
void for_each_segment(std::string_view sample, const Lexicon& lexicon, auto visit, size_t skipped = 0) {
  constexpr size_t kTypicalBlockBytes = 32 << 10;
  for (Segment segment; !sample.empty();) {
    segment.cut(sample.substr(0, kTypicalBlockBytes), lexicon);
    visit(segment);
    sample.remove_prefix(std::min(sample.size(), segment.size() * (1 + skipped)));
  }
}

Lexicon train_lexicon(std::string_view sample, size_t most_words) {
  Lexicon wordless;
  wordless.separators = choose_separators(sample);
  std::vector<Segment> segments;
  for_each_segment(sample, wordless, [&](const Segment& segment) { segments.push_back(segment); });
  return choose_words(segments, wordless.separators, most_words);
}

struct BitCounter {
  void put(Share share) { bits += share.scale_bits - std::log2(share.width); }
  double bits = 14;  // one imagined field, for classes never seen
  double fields = 1;
};

// Sets each class's cost from a trial tree that codes every field and copies none.
void measure_costs(std::string_view sample, Lexicon& lexicon) {
  constexpr size_t kTrialBytes = 768 << 10;
  Observations all;
  Symbols symbols;
  for_each_segment(
      sample, lexicon,
      [&](const Segment& segment) {
        symbols.assign(segment, {}, lexicon);
        observe<FieldHistory>(symbols.fields(), lexicon, all);
      },
      sample.size() / kTrialBytes);
  std::string stored;
  train_context_tree(all, stored);
  ByteReader reader(stored);
  const ContextTree tree(reader);
  std::vector<BitCounter> counters(lexicon.class_count);
  for (const auto& [features, symbol] : all) {
    tree.put(counters[symbol >> kSeparatorBits], features, symbol);
    ++counters[symbol >> kSeparatorBits].fields;
  }
  for (size_t i = 0; i < counters.size(); ++i)
    lexicon.classes[i].cost_bits =
        std::lround(counters[i].bits / counters[i].fields) + lexicon.classes[i].index_bits;
}

}  // namespace

Model::Model(ByteReader& stored) : lexicon(stored) {
  for (ContextTree& tree : trees) tree = ContextTree(stored);
}

size_t Model::memory_bytes() const {
  size_t bytes = sizeof(Model) + lexicon.index.memory_bytes() + std::span(lexicon.words).size_bytes() +
                 std::span(lexicon.class_of_word).size_bytes();
  for (const ContextTree& tree : trees) bytes += tree.memory_bytes();
  return bytes;
}

std::string train_model(std::string_view sample, size_t most_words) {
  Lexicon lexicon = train_lexicon(sample, most_words);
  measure_costs(sample, lexicon);
  std::array<Observations, kStreams> observations;
  CopyFinder finder;
  Symbols symbols;
  for_each_segment(sample, lexicon, [&](const Segment& segment) {
    symbols.assign(segment, finder.find(segment, lexicon.separators), lexicon);
    observe<FieldHistory>(symbols.fields(), lexicon, observations[kFieldStream]);
    observe<SpellingHistory>(symbols.spelling(), lexicon, observations[kSpellingStream]);
    for (const auto& [features, symbol, stream] : symbols.copy_numbers())
      observations[stream].push_back({features, symbol});
  });
  std::string stored;
  lexicon.store(stored);
  for (Observations& some : observations) train_context_tree(std::move(some), stored);
  return stored;
}

}  // namespace prefixsort::text
