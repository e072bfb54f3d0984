// A stored model is its phrases, a lexicon, an automaton for the fields and one for the spelling, and a
// context tree for each number of a copy.

#include "text/model.h"

#include <cmath>

#include "text/context_tree_training.h"
#include "text/lexicon_training.h"

namespace prefixsort::text {
namespace {

// The trees learn from less text than the lexicon needs.
std::vector<TextSegment> cut_some(std::string_view sample, const Lexicon& lexicon, size_t most_bytes,
                                  size_t piece_bytes) {
  const size_t block_bytes = std::min(most_bytes / 32, piece_bytes);
  std::vector<TextSegment> segments;
  for (size_t at = 0, taken = 0; at < sample.size(); at = std::max(taken, taken * sample.size() / most_bytes))
    taken += segments.emplace_back().cut(sample.substr(at, block_bytes), lexicon);
  return segments;
}

class Trainer {
 public:
  // `whole_bytes` is the sample's size before its phrases were replaced.
  Trainer(std::string_view sample, size_t whole_bytes, size_t most_bytes, size_t piece_bytes)
      : most_bytes_(most_bytes),
        kept_share_(static_cast<double>(sample.size()) /
                    static_cast<double>(std::max<size_t>(whole_bytes, 1))),
        lexicon_(train_lexicon(sample, most_bytes * 2 / 5)),
        segments_(cut_some(sample, lexicon_, std::clamp<size_t>(24 * most_bytes, 256 << 10, 1 << 20),
                           piece_bytes)) {
    for (const TextSegment& segment : segments_) fields_ += segment.fields().size();
    price_bits_ = static_cast<float>(fields_) / static_cast<float>(most_bytes);
  }

  std::string train() {
    measure_costs();
    decide_on_copies();
    std::string stored;
    lexicon_.store(stored);
    return stored + train_coders(std::max(most_bytes_, stored.size() + 1) - stored.size());
  }

 private:
  const Symbols& symbols_of(const TextSegment& segment) {
    symbols_.assign(segment, finder_.find(segment, lexicon_), lexicon_, field_coder_);
    return symbols_;
  }

  // Sets each class's cost from a trial that codes every field and copies none.
  void measure_costs() {
    std::vector<uint32_t> all;
    for (size_t i = 0; i < segments_.size(); i += 1 + segments_.size() / 10)
      std::ranges::copy(symbols_of(segments_[i]).fields, std::back_inserter(all));
    std::string stored;
    std::vector<float> bits;
    train_automaton(all, price_bits_ / 2, 2, stored, &bits);
    struct Sum {
      float bits = 14;  // one imagined field, for classes never seen
      float fields = 1;
    };
    std::vector<Sum> sums(lexicon_.class_count);
    for (size_t i = 0; i < all.size(); ++i) {
      sums[all[i] >> kSeparatorBits].bits += bits[i];
      ++sums[all[i] >> kSeparatorBits].fields;
    }
    for (Class& one : std::span(lexicon_.classes).first(sums.size()))
      one.cost_bits = std::lround(sums[one.leader].bits / sums[one.leader].fields) + one.bits;
  }

  // Copies take a fifth of the time, so they must save a bit on 25 bytes of the whole text.
  void decide_on_copies() {
    lexicon_.has_copies = true;
    size_t saved_bits = 0;
    size_t bytes = 0;
    for (const TextSegment& segment : segments_) {
      finder_.find(segment, lexicon_);
      saved_bits += finder_.saved_bits();
      bytes += segment.size();
    }
    lexicon_.has_copies = static_cast<double>(saved_bits * 25) * kept_share_ > static_cast<double>(bytes);
  }

  // Their contexts depend on the fields' coder.
  std::array<Observations, kStreams> observe_copies(ByteReader stored_field_coder) {
    std::array<Observations, kStreams> all;
    if (!lexicon_.has_copies) return all;
    field_coder_ = Automaton(stored_field_coder);
    for (const TextSegment& segment : segments_) {
      for (const auto& [features, symbol, stream] : symbols_of(segment).copy_numbers)
        all[stream].add(features, symbol);
    }
    return all;
  }

  // Raises the price until they fit, or gives up.
  std::string train_coders(size_t most_bytes) {
    constexpr int kRounds = 5;
    std::vector<uint32_t> fields;
    fields.reserve(fields_);
    std::vector<uint32_t> spelling;
    for (const TextSegment& segment : segments_) {
      const Symbols& symbols = symbols_of(segment);
      fields.insert(fields.end(), symbols.fields.begin(), symbols.fields.end());
      spelling.insert(spelling.end(), symbols.spelling.begin(), symbols.spelling.end());
    }
    for (int tries = 1;; ++tries) {
      std::string stored;
      train_automaton(fields, price_bits_, kRounds, stored);
      const std::array<Observations, kStreams> numbers = observe_copies(ByteReader(stored));
      train_automaton(spelling, price_bits_, kRounds, stored);
      for (const Observations& some : numbers) train_context_tree(some, price_bits_, stored);
      if (stored.size() <= most_bytes || tries == 4) return stored;
      const float excess = static_cast<float>(stored.size()) / static_cast<float>(most_bytes);
      price_bits_ = (price_bits_ + 2) * std::min(std::pow(1.1F * excess, 1.2F), 8.0F);
    }
  }

  size_t most_bytes_;
  double kept_share_;
  Lexicon lexicon_;
  std::vector<TextSegment> segments_;
  size_t fields_ = 0;
  float price_bits_;  // what a byte of the model must save on the segments
  Automaton field_coder_;
  CopyFinder finder_;
  Symbols symbols_;
};

}  // namespace

Model::Model(ByteReader& stored, uint64_t version)
    : phrases(Phrases::load(stored, version > 4)), lexicon(stored, version > 4) {
  if (version == 4) {
    version4.emplace(stored, lexicon);
  } else {
    for (Automaton* coder : {&field_coder, &spelling_coder})
      *coder = version == 5 ? Automaton(stored, 512) : Automaton(stored);
  }
  for (ContextTree& tree : trees) tree = ContextTree(stored, [](uint32_t /*symbol*/) { return 0; });
}

size_t Model::memory_bytes() const {
  size_t bytes = sizeof(Model) + phrases.memory_bytes() + lexicon.memory_bytes() +
                 field_coder.memory_bytes() + spelling_coder.memory_bytes();
  if (version4) bytes += version4->memory_bytes();
  for (const ContextTree& tree : trees) bytes += tree.memory_bytes();
  return bytes;
}

std::string train_model(std::string_view sample, size_t most_bytes, size_t piece_bytes) {
  const Phrases phrases = train_phrases(sample, most_bytes / 2);
  std::string stored;
  phrases.store(stored);
  const size_t whole_bytes = sample.size();
  std::string shortened;
  if (!phrases.empty()) sample = shortened = phrases.shorten_in_pieces(sample);
  return stored + std::make_unique<Trainer>(sample, whole_bytes,
                                            std::max(most_bytes, 2 * stored.size()) - stored.size(),
                                            piece_bytes)
                      ->train();
}

}  // namespace prefixsort::text
