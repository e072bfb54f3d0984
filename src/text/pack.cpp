// Packed text. Numbers are varints.
//
//   text      its size | if the model has phrases, the size of the shortened text, or 0 if it was left as it
//             is | one segment or more, until the text is whole
//   segment   for each stream, the number of its letters and their lanes (lanes.cpp) | plain bits (symbols.h)
//
// Only a model that has copies has their stream, and only the first segment that of the numbers.

#include "base/borrowed.h"
#include "text/model.h"
#include "text/symbols.h"

namespace prefixsort::text {
namespace {

struct Workspace {
  Room<char> shortened;
  Symbols symbols;
  LaneWriter lanes;
};

}  // namespace

void pack_text(const Model& model, std::string_view text, Padded numbers, std::string& out) {
  std::call_once(*model.has_packed, [&] {
    model.lexicon.index_words();
    model.lexicon.index_symbols();
    for (Automaton& automaton : model.automata) automaton.make_moves();
  });
  Borrowed<Workspace> borrowed;
  auto& [shortened_room, symbols, lanes] = *borrowed;
  append_varint(out, text.size());
  if (!model.phrases.empty()) {
    const std::string_view shortened =
        model.phrases.shorten(text, shortened_room.make(text.size() + Phrases::kSlackBytes));
    append_varint(out, shortened.size());
    if (!shortened.empty()) text = shortened;
  }
  const auto put = [&](Stream stream, auto letters) {
    append_varint(out, letters.size());
    lanes.put(model.automata[stream], letters, out);
  };
  const size_t segment_bytes = 1 + (text.size() / (1 + (text.size() / kMostSegmentBytes)));
  for (size_t at = 0; at == 0 || at < text.size(); at += segment_bytes) {
    symbols.assign(text.substr(at, segment_bytes), model.lexicon);
    put(kFieldStream, symbols.tokens);
    put(kSpellingStream, symbols.spelling);
    if (model.lexicon.has_copies) put(kCopyStream, symbols.copy_letters);
    if (at == 0) put(kNumberStream, std::span(reinterpret_cast<const uint8_t*>(numbers.data()), numbers.size()));
    out += symbols.plain;
  }
}

}  // namespace prefixsort::text
