// A stored model is a lexicon, then a context tree for each stream.

#include "text/model.h"

#include <cmath>

#include "text/lexicon_training.h"
#include "text/tune.h"

namespace prefixsort::text {
namespace {

struct ObservingSink {
  void put(Stream stream, Features features, uint32_t symbol, uint32_t /*extra*/, uint8_t /*extra_bits*/) {
    observations[stream].push_back({features, symbol});
  }
  void put_bits(uint32_t /*value*/, uint8_t /*bits*/) {}
  static bool full() { return false; }

  std::array<std::vector<Observation>, kStreams> observations;
};

// Keeps an even share of the observations.
std::vector<Observation> thin(std::vector<Observation> all, size_t most) {
  if (all.size() <= most) return all;
  for (size_t i = 0; i < most; ++i) all[i] = all[i * all.size() / most];
  all.resize(most);
  return all;
}

// Sets each class's cost from a trial tree that codes every field and copies none.
void measure_costs(std::span<const Segment> segments, Lexicon& lexicon) {
  ObservingSink sink;
  for (const Segment& segment : segments) SymbolWriter(lexicon, sink).write(segment, {});
  const std::vector<Observation>& all = sink.observations[kFieldStream];
  std::string stored;
  train_context_tree(thin(all, all.size() / 4), stored);
  ByteReader reader(stored);
  const ContextTree tree(reader);
  std::vector<double> bits(lexicon.classes.size(), 14);  // one imagined field, for classes never seen
  std::vector<double> counts(lexicon.classes.size(), 1);
  for (size_t i = 1; i < all.size(); i += 7) {
    std::array<Step, 3> steps{};
    const size_t body_class = all[i].symbol >> kSeparatorBits;
    for (const Step& step : std::span(steps.data(), tree.put(steps.data(), all[i].features, all[i].symbol)))
      bits[body_class] += step.scale_bits - std::log2(step.width);
    ++counts[body_class];
  }
  for (size_t i = 0; i < bits.size(); ++i)
    lexicon.classes[i].cost_bits = std::lround(bits[i] / counts[i]) + lexicon.classes[i].index_bits;
}

}  // namespace

Model::Model(ByteReader& stored) : lexicon(stored) {
  for (ContextTree& tree : trees) tree = ContextTree(stored);
}

size_t Model::memory_bytes() const {
  size_t bytes = sizeof(Model) + lexicon.words.memory_bytes() + std::span(lexicon.class_of_word).size_bytes();
  for (const ContextTree& tree : trees) bytes += tree.memory_bytes();
  return bytes;
}

std::string train_model(std::string_view sample, size_t most_words) {
  constexpr size_t kTypicalBlockBytes = 32 << 10;
  const Separators separators = choose_separators(sample);
  std::vector<Segment> segments;
  for (; !sample.empty(); sample.remove_prefix(segments.back().size()))
    segments.emplace_back().cut(sample.substr(0, kTypicalBlockBytes), separators);
  Lexicon lexicon = choose_words(segments, separators, most_words);
  for (Segment& segment : segments) segment.look_up(lexicon);
  measure_costs(segments, lexicon);
  ObservingSink sink;
  CopyFinder finder;
  for (Segment& segment : segments) {
    segment.cut(std::string(segment.text(), segment.size()), separators);
    segment.look_up(lexicon);
    SymbolWriter(lexicon, sink).write(segment, finder.find(segment, separators));
  }
  if (TUNE(V,0)) {size_t b=0,f=0; for(auto&s:segments) b+=s.size(),f+=s.fields().size(); fprintf(stderr,"bytes %zu fields %zu words %zu classes %zu:",b,f,lexicon.words.size(),lexicon.classes.size()); for(auto&o:sink.observations) fprintf(stderr," %zu",o.size()); fprintf(stderr,"\n");} //DEBUG
  std::string stored;
  lexicon.store(stored);
  for (auto& observations : sink.observations) train_context_tree(std::move(observations), stored);
  return stored;
}

}  // namespace prefixsort::text
