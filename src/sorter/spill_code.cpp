#include "sorter/spill_code.h"

#include <utility>

#include "base/varint.h"
#include "format/cdx_fold.h"
#include "format/codec.h"

namespace prefixsort {

SpillCode::SpillCode(std::string_view first_lines, uint64_t sort_bytes)
    : has_cdx_lines_(is_cdx_line(first_lines)) {
  constexpr uint64_t kLeastSortBytes = 96 << 20;
  if (!has_cdx_lines_ && sort_bytes >= kLeastSortBytes) sample_ = first_lines;
}

void SpillCode::pack(std::string_view text, std::string& out) {
  constexpr size_t kModelBytes = 256 << 10;
  std::call_once(is_trained_, [&] {
    const std::string stored = TextModel::train(std::exchange(sample_, {}), kModelBytes);
    if (!stored.empty()) model_.emplace(stored);
  });
  std::string packed;
  prefixsort::pack(text, has_cdx_lines_ ? Codec::kFields : Codec::kByModel, packed,
                   model_ ? &*model_ : nullptr);
  append_varint(out, packed.size());
  out += packed;
}

void SpillCode::unpack(std::string_view packed, std::string& text) const {
  prefixsort::unpack(packed, SIZE_MAX, text, model_ ? &*model_ : nullptr);
}

}  // namespace prefixsort
