// Packed text is a series of segments. If the model has phrases, the size of the shortened text comes first,
// or 0 if it was left as it is. Numbers are varints, and `sized` is a length and that many bytes.
//
//   segment   field symbols * 2 + (1 if another segment follows), bytes of spelling, sized index bits,
//             sized digit bits, sized lanes (the last segment's have no length)
//   lanes     the field symbols and the spelling (automaton.cpp), then any copies' numbers (lanes.h)

#include "base/borrowed.h"
#include "base/cpu.h"
#include "text/model.h"

namespace prefixsort::text {
namespace {

struct Workspace {
  Room<char> shortened;
  TextSegment segment;
  CopyFinder finder;
  Symbols symbols;
  Automaton::Workspace coder;
  Room<char> numbers;
  std::string lanes;
};

[[gnu::always_inline]] inline const char* put_numbers(const Model& model, const Symbols& symbols, char* end) {
  LaneWriter writer{end};
  for (size_t i = symbols.copy_numbers.size(); i-- > 0;) {
    const auto& [features, symbol, stream] = symbols.copy_numbers[i];
    model.trees[stream].put(writer, model.trees[stream].find_leaf(features), symbol);
  }
  return writer.finish();
}

std::string_view write_lanes(const Model& model, Workspace& space) {
  const Symbols& symbols = space.symbols;
  space.lanes.clear();
  model.field_coder.put(symbols.fields, space.coder, space.lanes);
  model.spelling_coder.put(symbols.spelling, space.coder, space.lanes);
  if (symbols.copy_numbers.empty()) return space.lanes;
  const size_t most_bytes = (symbols.copy_numbers.size() + 1) * ContextTree::kMostSymbolBytes;
  char* end = space.numbers.make(most_bytes) + most_bytes;
  return space.lanes += std::string_view(run_fastest<put_numbers>(model, symbols, end), end);
}

// The room that is left for packed text.
class Output {
 public:
  explicit Output(std::span<char> room) : room_(room) {}
  size_t left_bytes() const { return room_.size(); }

  bool add(std::string_view bytes) {
    if (bytes.size() > room_.size()) return false;
    bytes.copy(room_.data(), bytes.size());
    room_ = room_.subspan(bytes.size());
    return true;
  }

  bool add(uint64_t number) {
    std::array<char, kMaxVarintBytes> bytes{};
    return add(std::string_view(bytes.data(), put_varint(bytes.data(), number)));
  }

  bool add_sized(std::string_view bytes) { return add(bytes.size()) && add(bytes); }

 private:
  std::span<char> room_;
};

}  // namespace

size_t pack_text(const Model& model, std::string_view raw, std::span<char> room) {
  if (model.version4) return 0;
  Borrowed<Workspace> borrowed;
  Workspace& space = *borrowed;
  const Symbols& symbols = space.symbols;
  Output out(room);
  if (!model.phrases.empty()) {
    const std::string_view shortened =
        model.phrases.shorten(raw, space.shortened.make(raw.size() + Phrases::kSlackBytes));
    if (!out.add(shortened.size())) return 0;
    if (!shortened.empty()) raw = shortened;
  }
  while (!raw.empty()) {
    raw.remove_prefix(space.segment.cut(raw, model.lexicon));
    space.symbols.assign(space.segment, space.finder.find(space.segment, model.lexicon), model.lexicon,
                         model.field_coder);
    const std::string_view lanes = write_lanes(model, space);
    const bool more = !raw.empty();
    if (!out.add(symbols.fields.size() * 2 + (more ? 1 : 0)) || !out.add(symbols.spelling.size()) ||
        !out.add_sized(symbols.index_bits) || !out.add_sized(symbols.digit_bits) ||
        !(more ? out.add_sized(lanes) : out.add(lanes)))
      return 0;
  }
  return room.size() - out.left_bytes();
}

}  // namespace prefixsort::text
