// A stored model is its phrases, a lexicon, its marks, and a context tree for each stream.

#include "text/model.h"

#include <cmath>

#include "text/context_tree_training.h"
#include "text/lexicon_training.h"

namespace prefixsort::text {
namespace {

// The trees learn from less text than the lexicon needs.
std::vector<TextSegment> cut_some(std::string_view sample, const Lexicon& lexicon, size_t most_bytes) {
  const size_t block_bytes = std::clamp<size_t>(most_bytes / 32, 4 << 10, 32 << 10);
  std::vector<TextSegment> segments;
  for (size_t at = 0, taken = 0; at < sample.size(); at = std::max(taken, taken * sample.size() / most_bytes))
    taken += segments.emplace_back().cut(sample.substr(at, block_bytes), lexicon);
  return segments;
}

template <typename History>
void observe(std::span<const typename History::Symbol> symbols, const Marks& marks, Observations& out) {
  History history;
  for (const uint32_t symbol : symbols) {
    out.add(history.features(), symbol);
    history.add(History::mark_of(symbol, marks), marks.line_ends());
  }
}

struct BitCounter {
  void put(size_t /*lane*/, Slots slots) { bits += kScaleBits - std::log2(static_cast<float>(slots.width)); }
  float bits = 14;  // one imagined field, for classes never seen
  float fields = 1;
};

class Trainer {
 public:
  // `whole_bytes` is the sample's size before its phrases were replaced.
  Trainer(std::string_view sample, size_t whole_bytes, size_t most_bytes)
      : most_bytes_(most_bytes),
        kept_share_(static_cast<double>(sample.size()) /
                    static_cast<double>(std::max<size_t>(whole_bytes, 1))),
        lexicon_(train_lexicon(sample, most_bytes * 2 / 5)),
        segments_(cut_some(sample, lexicon_, std::clamp<size_t>(24 * most_bytes, 256 << 10, 1 << 20))) {
    for (const TextSegment& segment : segments_) fields_ += segment.fields().size();
    price_bits_ = static_cast<float>(fields_) / static_cast<float>(most_bytes);
  }

  std::string train() {
    choose_marks();
    measure_costs();
    decide_on_copies();
    if (lexicon_.has_copies) choose_marks();
    std::string stored;
    lexicon_.store(stored);
    stored += stored_marks_;
    return stored + train_trees(std::max(most_bytes_, stored.size() + 1) - stored.size());
  }

 private:
  const Symbols& symbols_of(const TextSegment& segment) {
    symbols_.assign(segment, finder_.find(segment, lexicon_), lexicon_, marks_);
    return symbols_;
  }

  void choose_marks() {
    std::vector<uint32_t> all;
    all.reserve(fields_);
    for (const TextSegment& segment : segments_) {
      const std::span<const uint32_t> some = symbols_of(segment).fields;
      all.insert(all.end(), some.begin(), some.end());
    }
    stored_marks_.clear();
    Marks::train(all, lexicon_, static_cast<uint32_t>(150 + 40 * price_bits_), stored_marks_);
    ByteReader reader(stored_marks_);
    marks_ = Marks(reader, lexicon_);
  }

  // Sets each class's cost from a trial tree that codes every field and copies none.
  void measure_costs() {
    Observations all;
    for (size_t i = 0; i < segments_.size(); i += 1 + segments_.size() / 10)
      observe<FieldHistory>(symbols_of(segments_[i]).fields, marks_, all);
    std::string stored;
    train_context_tree(all, Root::kFirstFeature, price_bits_ / 2, stored);
    ByteReader reader(stored);
    const ContextTree tree(reader, [](uint32_t /*symbol*/) { return 0; });
    std::vector<BitCounter> counters(lexicon_.class_count);
    for (size_t i = 0; i < all.symbols.size(); ++i) {
      BitCounter& counter = counters[all.symbols[i] >> kSeparatorBits];
      tree.put(counter, 0, tree.find_leaf(all.features[i]), all.symbols[i]);
      ++counter.fields;
    }
    for (size_t i = 0; i < counters.size(); ++i)
      lexicon_.classes[i].cost_bits =
          std::lround(counters[i].bits / counters[i].fields) + lexicon_.classes[i].index_bits;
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

  // Raises the price until they fit, or gives up.
  std::string train_trees(size_t most_bytes) {
    std::array<Observations, kStreams> all;
    all[kFieldStream].features.reserve(fields_);
    all[kFieldStream].symbols.reserve(fields_);
    for (const TextSegment& segment : segments_) {
      const Symbols& symbols = symbols_of(segment);
      observe<FieldHistory>(symbols.fields, marks_, all[kFieldStream]);
      observe<SpellingHistory>(symbols.spelling, marks_, all[kSpellingStream]);
      for (const auto& [features, symbol, stream] : symbols.copy_numbers) all[stream].add(features, symbol);
    }
    for (int tries = 1;; ++tries) {
      std::string stored;
      for (size_t stream = 0; stream < kStreams; ++stream)
        train_context_tree(all[stream], stream <= kSpellingStream ? Root::kFirstFeature : Root::kAnyFeature,
                           price_bits_, stored);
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
  std::string stored_marks_;
  Marks marks_;
  CopyFinder finder_;
  Symbols symbols_;
};

}  // namespace

Model::Model(ByteReader& stored) : phrases(stored), lexicon(stored), marks(stored, lexicon) {
  for (size_t stream = 0; stream < kStreams; ++stream)
    trees[stream] = ContextTree(stored, [&](uint32_t symbol) {
      return stream == kFieldStream ? FieldHistory::mark_of(symbol, marks)
                                    : SpellingHistory::mark_of(symbol, marks);
    });
}

size_t Model::memory_bytes() const {
  size_t bytes = sizeof(Model) + lexicon.memory_bytes();
  for (const ContextTree& tree : trees) bytes += tree.memory_bytes();
  return bytes;
}

std::string train_model(std::string_view sample, size_t most_bytes) {
  const Phrases phrases = train_phrases(sample);
  std::string stored;
  phrases.store(stored);
  const size_t whole_bytes = sample.size();
  std::string shortened;
  if (!phrases.empty()) {
    // Piece by piece, so that a stray control byte costs only its own.
    constexpr size_t kPieceBytes = 32 << 10;
    std::string room(kPieceBytes + Phrases::kSlackBytes, '\0');
    for (size_t at = 0; at < sample.size(); at += kPieceBytes) {
      const std::string_view piece = sample.substr(at, kPieceBytes);
      const std::string_view shorter = phrases.shorten(piece, room.data());
      shortened += shorter.empty() ? piece : shorter;
    }
    sample = shortened;
  }
  return stored + std::make_unique<Trainer>(sample, whole_bytes,
                                            std::max(most_bytes, 2 * stored.size()) - stored.size())
                      ->train();
}

}  // namespace prefixsort::text
