#pragma once

#include <zstd.h>

#include <memory>

#include "format/text_model.h"

namespace prefixsort {

struct TextModel::Tables {
  std::unique_ptr<ZSTD_CDict, decltype(&ZSTD_freeCDict)> for_packing{nullptr, ZSTD_freeCDict};
  std::unique_ptr<ZSTD_DDict, decltype(&ZSTD_freeDDict)> for_unpacking{nullptr, ZSTD_freeDDict};
};

}  // namespace prefixsort
