#pragma once

#include <optional>

#include "format/text_model.h"
#include "text/chain_code.h"
#include "text/model.h"

namespace prefixsort {

struct TextModel::Tables {
  Tables(uint64_t thousandths, ByteReader& stored, uint64_t version)
      : usual_thousandths(thousandths), chain(load_chain(stored)), model(stored, version) {}

  // Text like the sample packs to this many thousandths.
  uint64_t usual_thousandths;
  std::optional<text::ChainCode> chain;
  text::Model model;

 private:
  static std::optional<text::ChainCode> load_chain(ByteReader& stored) {
    const std::string_view chain = stored.sized();
    return chain.empty() ? std::nullopt : std::optional(text::ChainCode(chain));
  }
};

}  // namespace prefixsort
