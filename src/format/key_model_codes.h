#pragma once

#include <optional>

#include "format/key_model.h"
#include "format/text_model_tables.h"
#include "tails/tail_code.h"

namespace prefixsort {

struct KeyModel::Codes {
  const text::Model& word_model() const { return words->tables().model; }

  std::optional<TailCode> tails;
  std::optional<TextModel> words;  // for heads, LCPs and counts
};

}  // namespace prefixsort
