#pragma once

#include "format/text_model.h"
#include "text/model.h"

namespace prefixsort {

struct TextModel::Tables {
  uint64_t usual_thousandths;
  text::Model model;
};

}  // namespace prefixsort
