#pragma once

#include "format/text_model.h"
#include "text/model.h"

namespace prefixsort {

struct TextModel::Tables {
  Tables(uint64_t thousandths, ByteReader& stored) : usual_thousandths(thousandths), model(stored) {}

  // Text like the sample packs to this many thousandths.
  uint64_t usual_thousandths;
  text::Model model;
};

}  // namespace prefixsort
