// A stored model is its phrases, a lexicon, and an automaton for each stream.

#include "text/model.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "text/lexicon_training.h"
#include "text/symbols.h"

namespace prefixsort::text {
namespace {

constexpr std::array<size_t, kStreams> kMostStates = {Automata::kMostStates, Automata::kMostStates, 50, 60};

size_t letters_of(size_t stream, const Lexicon& lexicon) {
  if (stream == kCopyStream) return lexicon.has_copies ? kMostCopiedFields + Number::kSymbols : 1;
  return stream == kFieldStream ? 1 + lexicon.symbols.size() : 256;
}

// Pieces from all over a text, of about `most_bytes` in all.
std::vector<std::string_view> some_of(std::string_view text, size_t most_bytes, size_t piece_bytes) {
  std::vector<std::string_view> pieces;
  for (size_t at = 0, taken = 0; at < text.size(); at = std::max(taken, taken * text.size() / most_bytes))
    taken += pieces.emplace_back(text.substr(at, std::min(most_bytes / 32, piece_bytes))).size();
  return pieces;
}

class Trainer {
 public:
  // `whole_bytes` is the sample's size before its phrases were replaced. The automata learn from less text
  // than the lexicon needs.
  Trainer(std::string_view sample, size_t whole_bytes, size_t most_bytes, size_t piece_bytes)
      : most_bytes_(most_bytes),
        kept_share_(static_cast<double>(sample.size()) /
                    static_cast<double>(std::max<size_t>(whole_bytes, 1))),
        lexicon_(train_lexicon(sample, most_bytes * 2 / 5)),
        pieces_(some_of(sample, std::clamp<size_t>(24 * most_bytes, 256 << 10, 1 << 20), piece_bytes)) {}

  std::string train(std::string_view numbers) {
    choose_symbols();
    measure_costs();
    decide_on_copies();
    if (lexicon_.has_copies) choose_symbols();
    std::string stored;
    lexicon_.store(stored);
    return stored + train_automata(numbers, std::max(most_bytes_, stored.size() + 1) - stored.size());
  }

 private:
  using Sample = std::array<std::vector<uint16_t>, kStreams>;

  // Without any, all are rare.
  void choose_symbols() {
    lexicon_.set_symbols({});
    lexicon_.index_symbols();
    // A hash table, with room after its end. What finds no place is rare anyway.
    std::vector<std::pair<int32_t, Symbol>> ranked(1 << 15);
    size_t fields = 0;
    for (const std::string_view piece : pieces_) {
      symbols_.assign(piece, lexicon_);
      fields += symbols_.rare.size();
      for (const Symbol symbol : symbols_.rare) {
        auto* place = &ranked[Symbol::hash_of(symbol.kind, symbol.separator) * 0x85ebca6b >> 18];
        for (int tries = 0; tries < 8 && place->first > 0 && place->second != symbol; ++tries) ++place;
        if (place->first == 0 || place->second == symbol) *place = {place->first + 1, symbol};
      }
    }
    price_bits_ = static_cast<float>(fields) / static_cast<float>(most_bytes_);
    std::erase_if(ranked, [&](const auto& one) { return one.first < 2 + static_cast<int>(price_bits_ / 3); });
    std::ranges::sort(ranked, std::greater());
    ranked.resize(std::min<size_t>(ranked.size(), Automata::kEscape - 1));
    const auto chosen = std::views::values(ranked);
    lexicon_.set_symbols({chosen.begin(), chosen.end()});
    lexicon_.index_symbols();
  }

  Sample letters_of_pieces(size_t stride) {
    Sample sample;
    for (size_t i = 0; i < pieces_.size(); i += stride) {
      symbols_.assign(pieces_[i], lexicon_);
      const auto& [counts, fields, bytes] = symbols_.letters;
      sample[kFieldStream].insert(sample[kFieldStream].end(), fields, fields + counts[kFieldStream]);
      for (const Stream stream : {kSpellingStream, kCopyStream})
        sample[stream].insert(sample[stream].end(), bytes[stream], bytes[stream] + counts[stream]);
    }
    return sample;
  }

  // Sets each class's cost from a trial that codes every field and copies none.
  void measure_costs() {
    const std::vector<uint16_t> all = letters_of_pieces(1 + (pieces_.size() / 32))[kFieldStream];
    std::string stored;
    std::vector<float> bits;
    train_automaton(all, {letters_of(kFieldStream, lexicon_), kMostStates[0], price_bits_ / 2, 2}, stored,
                    &bits);
    struct Sum {
      float bits = 14;  // one imagined field, for classes never seen
      float fields = 1;
    };
    std::vector<Sum> sums(kMostClasses);
    for (size_t i = 0; i < all.size(); ++i) {
      Sum& sum = sums[all[i] == kRareLetter ? 0 : lexicon_.symbols[all[i] - 1].body_class()];
      sum.bits += bits[i];
      ++sum.fields;
    }
    for (const Sum* sum = &sums[kFirstWordClass]; Lexicon::Class & one : lexicon_.classes) {
      one.cost_bits = std::lround(sum->bits / sum->fields) + one.index_bits;
      ++sum;
    }
    lexicon_.index_words();
  }

  // Copies take a fifth of the time, so they must save a bit on 25 bytes of the whole text.
  void decide_on_copies() {
    lexicon_.has_copies = true;
    size_t saved_bits = 0;
    size_t bytes = 0;
    for (const std::string_view piece : pieces_) {
      symbols_.assign(piece, lexicon_);
      saved_bits += symbols_.copy_finder.saved_bits();
      bytes += piece.size();
    }
    lexicon_.has_copies = static_cast<double>(saved_bits * 25) * kept_share_ > static_cast<double>(bytes);
  }

  // Raises the price until they fit, or gives up.
  std::string train_automata(std::string_view numbers, size_t most_bytes) {
    constexpr int kRounds = 5;
    Sample sample = letters_of_pieces(1);
    for (const std::string_view piece : some_of(numbers, 64 << 10, 256))
      for (const uint8_t byte : piece) sample[kNumberStream].push_back(byte);
    for (int tries = 1;; ++tries) {
      std::string stored;
      for (size_t stream = 0; stream < kStreams; ++stream)
        train_automaton(sample[stream],
                        {letters_of(stream, lexicon_), kMostStates[stream], price_bits_, kRounds}, stored);
      // Letters that the sample lacks are zeros, which pack to nothing.
      const size_t bytes = stored.size() - (std::ranges::count(stored, 0) * 3 / 4);
      if (bytes <= most_bytes || tries == 4) return stored;
      const float excess = static_cast<float>(bytes) / static_cast<float>(most_bytes);
      price_bits_ = (price_bits_ + 2) * std::min(std::pow(1.1F * excess, 1.2F), 8.0F);
    }
  }

  size_t most_bytes_;
  double kept_share_;
  Lexicon lexicon_;
  std::vector<std::string_view> pieces_;
  float price_bits_ = 0;  // what a byte of the model must save on the pieces
  Symbols symbols_;
};

}  // namespace

Model::Model(ByteReader& stored) : phrases(Phrases::load(stored, true)), lexicon(stored) {
  for (size_t stream = 0; stream < kStreams; ++stream) automata.add(letters_of(stream, lexicon), stored);
}

size_t Model::memory_bytes() const {
  return sizeof(Model) + phrases.memory_bytes() + lexicon.memory_bytes() + automata.memory_bytes();
}

std::string train_model(std::string_view sample, std::string_view numbers, size_t most_bytes,
                        size_t piece_bytes) {
  const Phrases phrases = train_phrases(sample, most_bytes / 2);
  std::string stored;
  phrases.store(stored);
  const size_t whole_bytes = sample.size();
  std::string shortened;
  if (!phrases.empty()) sample = shortened = phrases.shorten_in_pieces(sample);
  return stored + std::make_unique<Trainer>(sample, whole_bytes,
                                            std::max(most_bytes, 2 * stored.size()) - stored.size(),
                                            piece_bytes)
                      ->train(numbers);
}

}  // namespace prefixsort::text
