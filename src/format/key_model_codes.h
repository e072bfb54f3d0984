#pragma once

#include <optional>

#include "format/key_model.h"
#include "format/text_model.h"

namespace prefixsort {

struct KeyModel::Codes {
  std::optional<TextModel> words;
};

}  // namespace prefixsort
