// Packed text is a series of segments. If the model has phrases, the size of the shortened text comes first,
// or 0 if it was left as it is. Numbers are varints, and `sized` is a length and that many bytes.
//
//   segment   field symbols * 2 + (1 if another segment follows), bytes of spelling, sized index bits,
//             sized digit bits, sized lanes (the last segment's have no length)
//   lanes     the field symbols, then the spelling, then in the first lane all copies' numbers
//
// Each lane has an equal stretch of the field symbols and of the spelling, and the last also what is left.

#include "base/cpu.h"
#include "text/model.h"

namespace prefixsort::text {
namespace {

constexpr uint32_t kEscaped = 1U << 31;

struct Workspace {
  Room<char> shortened;
  TextSegment segment;
  CopyFinder finder;
  Symbols symbols;
  Room<uint32_t> steps;  // for each symbol its Slots, or kEscaped | half its key
  Room<char> lanes;
};

// Two short loops overlap more cache misses than one long one.
template <typename History>
[[gnu::always_inline]] inline void find_steps(std::span<const typename History::Symbol> symbols,
                                              ContextTree::View tree, const Marks& marks, uint32_t* steps) {
  const uint32_t line_ends = marks.line_ends();
  History history;
  for (size_t i = 0; i < symbols.size(); ++i) {
    const uint32_t symbol = symbols[i];
    steps[i] = ContextTree::View::key_of(tree.find_leaf(history.last(), history.features()), symbol);
    history.add(History::mark_of(symbol, marks), line_ends);
  }
  for (uint32_t& step : std::span(steps, symbols.size())) {
    const ContextTree::Entry entry = tree.find(step);
    const uint32_t slots = computed(std::bit_cast<uint32_t>(entry.slots));
    step = __builtin_unpredictable(entry.key == step) ? slots : kEscaped | step >> 1;
  }
}

template <typename History>
[[gnu::always_inline]] inline void put_stream(std::span<const typename History::Symbol> symbols, size_t lanes,
                                              const ContextTree& tree, const Marks& marks, Workspace& space,
                                              LaneWriter& shared_writer) {
  tree.prefetch_for_writing(symbols.size());
  uint32_t* steps = space.steps.make(symbols.size());
  const size_t each = symbols.size() / lanes;
  for (size_t lane = 0; lane < lanes; ++lane)
    find_steps<History>(symbols.subspan(lane * each, lane + 1 < lanes ? each : std::dynamic_extent),
                        tree.view(), marks, steps + lane * each);
  LaneWriter writer = shared_writer;  // a copy that can live in registers
  const auto put = [&](size_t lane, size_t place) __attribute__((always_inline)) {
    const uint32_t step = steps[place];
    if (step < kEscaped) [[likely]]
      return writer.put(lane, std::bit_cast<Slots>(step));
    tree.put_escaped(writer, lane,
                     ContextTree::View::leaf_of(step << 1 | (symbols[place] & 1), symbols[place]),
                     symbols[place]);
  };
  if (lanes == 1) {
    for (size_t i = symbols.size(); i-- > 0;) put(0, i);
  } else {
    for (size_t i = symbols.size(); i-- > each * kMostLanes;) put(kMostLanes - 1, i);
    for (size_t i = each; i-- > 0;) {
#pragma unroll
      for (size_t lane = kMostLanes; lane-- > 0;) put(lane, lane * each + i);
    }
  }
  shared_writer = writer;
}

[[gnu::always_inline]] inline void put_fields(const Model& model, size_t lanes, Workspace& space,
                                              LaneWriter& writer) {
  put_stream<FieldHistory>(space.symbols.fields, lanes, model.trees[kFieldStream], model.marks, space,
                           writer);
}

[[gnu::always_inline]] inline void put_spelling(const Model& model, size_t lanes, Workspace& space,
                                                LaneWriter& writer) {
  put_stream<SpellingHistory>(space.symbols.spelling, lanes, model.trees[kSpellingStream], model.marks, space,
                              writer);
}

[[gnu::always_inline]] inline void put_numbers(const Model& model, const Symbols& symbols,
                                               LaneWriter& shared_writer) {
  LaneWriter writer = shared_writer;
  for (size_t i = symbols.copy_numbers.size(); i-- > 0;) {
    const auto& [features, symbol, stream] = symbols.copy_numbers[i];
    model.trees[stream].put(writer, 0, model.trees[stream].find_leaf(features), symbol);
  }
  shared_writer = writer;
}

std::string_view write_lanes(const Model& model, Workspace& space) {
  const Symbols& symbols = space.symbols;
  const size_t count = symbols.fields.size() + symbols.spelling.size();
  const size_t most_bytes =
      (count + symbols.copy_numbers.size() + kMostLanes) * ContextTree::kMostSymbolBytes;
  char* end = space.lanes.make(most_bytes) + most_bytes;
  LaneWriter writer{end};
  run_fastest<put_numbers>(model, symbols, writer);
  run_fastest<put_spelling>(model, lanes_for(count), space, writer);
  run_fastest<put_fields>(model, lanes_for(count), space, writer);
  return {writer.finish(lanes_for(count)), end};
}

// The room that is left for packed text.
class Output {
 public:
  explicit Output(std::span<char> room) : room_(room) {}
  size_t left_bytes() const { return room_.size(); }

  bool add(std::string_view bytes) {
    if (bytes.size() > room_.size()) return false;
    std::ranges::copy(bytes, room_.begin());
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
  thread_local Workspace space;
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
                         model.marks);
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
