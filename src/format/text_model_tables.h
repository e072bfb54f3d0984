#pragma once

#include "format/text_model.h"
#include "text/model.h"

namespace prefixsort {

struct TextModel::Tables {
  // Text like the sample packs to this many thousandths.
  uint64_t usual_thousandths;
  text::Model model;
};

}  // namespace prefixsort
