// A stored model is a zstd dictionary, which carries its own magic number and version.

#include "format/text_model.h"

#include <zdict.h>

#include <algorithm>
#include <vector>

#include "base/error.h"
#include "format/text_model_tables.h"

namespace prefixsort {

std::string TextModel::train(std::string_view sample, size_t max_bytes) {
  constexpr size_t kPieceBytes = 4096;
  const std::vector<size_t> sizes(sample.size() / kPieceBytes, kPieceBytes);
  std::string stored(std::min(max_bytes, sample.size() / 10), '\0');
  const size_t size =
      ZDICT_trainFromBuffer(stored.data(), stored.size(), sample.data(), sizes.data(), sizes.size());
  stored.resize(ZDICT_isError(size) ? 0 : size);
  return stored;
}

TextModel::TextModel(std::string_view stored) : tables_(std::make_unique<Tables>()) {
  tables_->for_packing.reset(ZSTD_createCDict(stored.data(), stored.size(), 3));
  tables_->for_unpacking.reset(ZSTD_createDDict(stored.data(), stored.size()));
  if (!tables_->for_packing || !tables_->for_unpacking) fail(Fault::kCorrupt, "a text model is damaged");
}

TextModel::~TextModel() = default;

}  // namespace prefixsort
