// Packed text. Numbers are varints.
//
//   text      its size | if the model has phrases, the size of the shortened text, or 0 if it was left as it
//             is | one segment or more, until the text is whole
//   segment   the number of letters in each stream | lanes (lanes.cpp) | plain bits (symbols.h)
//
// The first bytes of the plain bits are left out, as they are the lanes' seeds. Only a model that has copies
// counts their stream, and only the first segment that of the numbers.

#include "base/borrowed.h"
#include "text/model.h"
#include "text/symbols.h"

namespace prefixsort::text {
namespace {

struct Workspace {
  Room<char> shortened;
  Symbols symbols;
  LaneCoder coder;
};

}  // namespace

void pack_text(const Model& model, std::string_view text, Padded numbers, std::string& out,
               FieldList* known) {
  std::call_once(*model.has_packed, [&] {
    model.lexicon.index_words();
    model.lexicon.index_symbols();
    model.automata.make_moves();
  });
  Borrowed<Workspace> borrowed;
  auto& [shortened_room, symbols, coder] = *borrowed;
  append_varint(out, text.size());
  if (!model.phrases.empty()) {
    const std::string_view shortened =
        model.phrases.shorten(text, shortened_room.make(text.size() + Phrases::kSlackBytes));
    append_varint(out, shortened.size());
    if (!shortened.empty()) text = shortened;
  }
  const size_t segment_bytes = 1 + (text.size() / (1 + (text.size() / kMostSegmentBytes)));
  for (size_t at = 0; at == 0 || at < text.size(); at += segment_bytes) {
    if (known != nullptr && known->text_bytes() == text.size() && text.size() < segment_bytes) {
      symbols.take_over(Padded(text), *known, model.lexicon);
    } else {
      symbols.assign(text.substr(at, segment_bytes), model.lexicon);
    }
    Letters& letters = symbols.letters;
    append_varint(out, letters.counts[kFieldStream]);
    append_varint(out, letters.counts[kSpellingStream]);
    if (model.lexicon.has_copies) append_varint(out, letters.counts[kCopyStream] / 2);
    if (at == 0) {
      append_varint(out, letters.counts[kNumberStream] = numbers.size());
      letters.bytes[kNumberStream] = reinterpret_cast<uint8_t*>(const_cast<char*>(numbers.data()));
    }
    const auto [lanes, seeds] = coder.put(model.automata, letters, symbols.plain);
    out.append(lanes).append(symbols.plain.substr(std::min(seeds, symbols.plain.size())));
  }
}

}  // namespace prefixsort::text
