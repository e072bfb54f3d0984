#include "exchange/recovery/order.h"

namespace prefixsort {
namespace {

constexpr size_t kMaxPlaneBytes = 4 << 20;

}  // namespace

// Huffman codes waste little on many sources in no order. Fewer bits than that call for a closer look.
void OrderWriter::finish() {
  constexpr size_t kLeastBits = 3;
  if (low_.empty()) return;
  std::string packed_low;
  pack(low_.view(), Codec::kQuick, packed_low);
  const bool has_pattern = 8 * packed_low.size() < kLeastBits * low_.size();
  if (has_pattern && packed_low.size() >= 64) pack(low_.view(), Codec::kSmall, packed_low = {});
  std::string record;
  append_varint(record, packed_low.size());
  pack(high_.view(), has_pattern ? Codec::kQuick : Codec::kHuffman, record += packed_low);
  store_(record);
  low_.clear();
  high_.clear();
}

std::span<const uint32_t> OrderReader::next() {
  positions_.clear();
  if (low_fields_.done()) {
    if (next_record_ == file_.records(Section::kOrder)) return {};
    const std::string record = file_.record(Section::kOrder, next_record_++);
    ByteReader fields(record);
    unpack(fields.sized(), kMaxPlaneBytes, low_);
    unpack(fields.rest(), kMaxPlaneBytes, high_);
    low_fields_ = ByteReader(low_);
    high_fields_ = ByteReader(high_);
  }
  for (uint64_t entry = 1; (entry & 1) != 0;) {
    entry = static_cast<uint8_t>(low_fields_.bytes(1)[0]) | (high_fields_.varint() << 8);
    positions_.push_back(static_cast<uint32_t>(entry >> 1));
  }
  return positions_;
}

}  // namespace prefixsort
