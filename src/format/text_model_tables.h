#pragma once

#include "format/text_model.h"
#include "text/model.h"

namespace prefixsort {

struct TextModel::Tables {
  text::Model model;
};

}  // namespace prefixsort
