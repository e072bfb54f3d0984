#include "format/text_model.h"

#include "format/codec.h"
#include "format/text_model_tables.h"

namespace prefixsort {

std::string TextModel::train(std::string_view sample, size_t max_bytes) {
  std::string stored;
  pack(text::train_model(sample, max_bytes / 8), Codec::kBalanced, stored);
  return stored;
}

TextModel::TextModel(std::string_view stored) {
  std::string plain;
  unpack(stored, 4 << 20, plain);
  ByteReader reader(plain);
  tables_ = std::make_unique<Tables>(text::Model(reader));
}

TextModel::~TextModel() = default;

}  // namespace prefixsort
