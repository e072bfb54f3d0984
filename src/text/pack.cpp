// Packed text is a series of segments. Numbers are varints, and `sized` is a length and that many bytes.
//
//   segment   field symbols * 2 + (1 if another segment follows), bytes of spelling, sized plain bits,
//             a sized rANS stream for each lane (the very last has no length)
//   lane      its part of the field symbols, its part of the spelling; in the first, all copies' numbers

#include "text/lanes.h"
#include "text/model.h"

namespace prefixsort::text {
namespace {

struct Workspace {
  Segment segment;
  CopyFinder finder;
  Symbols symbols;
  std::vector<ContextTree::Place> places;
};

// The room that is left for packed text.
class Output {
 public:
  explicit Output(std::span<char> room) : room_(room) {}
  std::span<char> room() const { return room_; }

  // `bytes` may lie further on in the room.
  bool add(std::string_view bytes) {
    if (bytes.size() > room_.size()) return false;
    std::memmove(room_.data(), bytes.data(), bytes.size());
    room_ = room_.subspan(bytes.size());
    return true;
  }

  bool add(uint64_t number) {
    std::array<char, kMaxVarintBytes> bytes{};
    return add(std::string_view(bytes.data(), put_varint(bytes.data(), number)));
  }

 private:
  std::span<char> room_;
};

template <typename History, typename Symbol>
[[gnu::noinline]] RansWriter put_symbols(const RansWriter& before, std::span<const Symbol> symbols,
                                         const ContextTree& tree, const Lexicon& lexicon,
                                         std::vector<ContextTree::Place>& buffer) {
  if (buffer.size() < symbols.size()) buffer.resize(symbols.size());
  ContextTree::Place* places = buffer.data();
  History history;
  for (size_t i = 0; i < symbols.size(); ++i) {
    places[i] = tree.locate(history.features());
    history.add(symbols[i], lexicon);
  }
  for (size_t i = 0; i < symbols.size(); ++i) tree.narrow(places[i], symbols[i]);
  RansWriter writer = before;  // a copy that can live in registers
  for (size_t i = symbols.size(); i-- > 0;) tree.put(writer, places[i], symbols[i]);
  return RansWriter(writer);
}

// Returns the lane's stream, at the end of `room`, or nothing if it does not fit.
std::string_view write_lane(const Model& model, size_t lane, size_t lanes, std::span<char> room,
                            Workspace& space) {
  if (room.size() < kMaxVarintBytes + RansWriter::kLeastRoomBytes) return {};
  RansWriter writer(room.subspan(kMaxVarintBytes));
  const Symbols& symbols = space.symbols;
  for (size_t i = lane == 0 ? symbols.copy_numbers().size() : 0; i-- > 0;) {
    const auto& [features, symbol, stream] = symbols.copy_numbers()[i];
    model.trees[stream].put(writer, features, symbol);
  }
  writer = put_symbols<SpellingHistory>(writer, lane_of(symbols.spelling(), lane, lanes),
                                        model.trees[kSpellingStream], model.lexicon, space.places);
  writer = put_symbols<FieldHistory>(writer, lane_of(symbols.fields(), lane, lanes),
                                     model.trees[kFieldStream], model.lexicon, space.places);
  return writer.finish();
}

bool write_segment(const Model& model, bool more, Workspace& space, Output& out) {
  const Symbols& symbols = space.symbols;
  if (!out.add(symbols.fields().size() * 2 + (more ? 1 : 0)) || !out.add(symbols.spelling().size()) ||
      !out.add(symbols.plain_bits().size()) || !out.add(symbols.plain_bits()))
    return false;
  const size_t lanes = lanes_for(symbols.fields().size() + symbols.spelling().size());
  for (size_t lane = 0; lane < lanes; ++lane) {
    const std::string_view stream = write_lane(model, lane, lanes, out.room(), space);
    if (stream.empty()) return false;
    if (more || lane + 1 < lanes) out.add(stream.size());
    out.add(stream);
  }
  return true;
}

}  // namespace

size_t pack_text(const Model& model, std::string_view raw, std::span<char> room) {
  thread_local Workspace space;
  Output out(room);
  while (!raw.empty()) {
    space.segment.cut(raw, model.lexicon);
    raw.remove_prefix(space.segment.size());
    space.symbols.assign(space.segment, space.finder.find(space.segment, model.lexicon.separators),
                         model.lexicon);
    if (!write_segment(model, !raw.empty(), space, out)) return 0;
  }
  return room.size() - out.room().size();
}

}  // namespace prefixsort::text
