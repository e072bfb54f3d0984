#include "tails/tail_code.h"

#include "tails/model.h"

namespace prefixsort {

TailCode::TailCode(std::string_view stored)
    : model_(std::make_shared<tails::TailModel>(tails::TailModel::load(stored))) {}

size_t TailCode::memory_bytes() const { return model_->memory_bytes; }

std::optional<size_t> TailCode::split(Padded key) {
  const size_t second = tails::find_byte(key, ' ') + 1;
  if (second >= key.size() || !tails::is_digit(key[second])) return {};
  const size_t end = second + tails::find_byte(key.from(second), ' ');
  if (end == key.size()) return {};
  return end + 1;
}

void TailCode::pack(Padded key, size_t head_bytes, ByteBuffer& out) const {
  tails::pack_tail(*model_, key, head_bytes, out);
}

void TailCode::unpack(Padded head, Padded packed, ByteBuffer& out) const {
  tails::unpack_key(*model_, head, tails::split_pieces(packed), out);
}

}  // namespace prefixsort
