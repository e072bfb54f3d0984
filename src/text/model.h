// A codec for LF-ended pieces of keys, driven by a fixed model of such text. See symbols.h for what is
// coded, and journal/wire-codec.md for why. Models and packed text are stored in tight files, so what
// reads them must never change; training and cutting may.

#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "text/phrases.h"
#include "text/symbols.h"
#include "text/version4.h"

namespace prefixsort::text {

// Version 5 has lanes only for twice as many symbols, and version 4 has other coders.
constexpr uint64_t kModelVersion = 6;
constexpr uint64_t kOldestModelVersion = 4;

struct Model {
  // Reads what `train_model` wrote in that version. Throws kCorrupt.
  Model(ByteReader& stored, uint64_t version);
  size_t memory_bytes() const;

  Phrases phrases;
  Lexicon lexicon;
  Automaton field_coder;
  Automaton spelling_coder;
  std::optional<Version4Coder> version4;  // in their place. Such a model only unpacks
  std::array<ContextTree, kStreams> trees;
};

// Returns the stored form of a model of about `most_bytes` or less, for texts of about `piece_bytes`.
std::string train_model(std::string_view sample, size_t most_bytes, size_t piece_bytes);

// Returns the packed length, or 0 if it does not fit.
size_t pack_text(const Model& model, std::string_view raw, std::span<char> room);

// Fills `raw`, and returns whether `packed` held just that many bytes. Safe on any input, with any model.
bool unpack_text(const Model& model, std::string_view packed, std::string& raw);

}  // namespace prefixsort::text
