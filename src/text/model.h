// A codec for LF-ended pieces of keys, driven by a fixed model of such text. See symbols.h for what is
// coded, and journal/wire-codec.md and journal/vector-model.md for why. Models and packed text are stored, so
// what reads them must never change; training and cutting may.

#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "base/padded.h"
#include "text/automaton.h"
#include "text/field_list.h"
#include "text/lexicon.h"
#include "text/phrases.h"

namespace prefixsort::text {

struct Model {
  // Reads what `train_model` wrote. Throws kCorrupt.
  explicit Model(ByteReader& stored);
  size_t memory_bytes() const;

  Phrases phrases;
  // Most models only unpack, so the tables for packing are made on first use.
  mutable Lexicon lexicon;
  mutable Automata automata;  // by stream
  std::unique_ptr<std::once_flag> has_packed = std::make_unique<std::once_flag>();
};

// Returns the stored form of a model of about `most_bytes` or less, for texts of about `piece_bytes`.
// *Numbers* are any bytes that go with a text, such as its LCPs.
std::string train_model(std::string_view sample, std::string_view numbers, size_t most_bytes,
                        size_t piece_bytes);

// Appends both, packed. If `known` has the fields of all the text, which must then be padded, it is not
// parsed.
void pack_text(const Model& model, std::string_view text, Padded numbers, std::string& out,
               FieldList* known = nullptr);

// Replaces both. Throws kCorrupt, also if the text has over `most_bytes`, or gives wrong bytes for damage.
// It fills `fields`, which must be empty, if they can be taken over and need at most twice the memory of the
// text.
void unpack_text(const Model& model, std::string_view packed, size_t most_bytes, std::string& text,
                 std::string& numbers, FieldList* fields = nullptr);

}  // namespace prefixsort::text
