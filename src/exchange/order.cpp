#include "exchange/order.h"

namespace prefixsort {
namespace {

constexpr size_t kMaxPlaneBytes = 4 << 20;

// Huffman codes waste little on many sources in no order. Fewer bits than that call for a closer look.
std::string pack_plane(std::string_view plane) {
  constexpr size_t kLeastBits = 3;
  std::string packed;
  pack(plane, Codec::kQuick, packed);
  if (8 * packed.size() >= kLeastBits * plane.size() || packed.size() < 64) return packed;
  packed.clear();
  pack(plane, Codec::kSmall, packed);
  return packed;
}

}  // namespace

void OrderWriter::finish() {
  if (low_.empty()) return;
  const std::string packed_low = pack_plane(low_.view());
  std::string record;
  append_varint(record, packed_low.size());
  record.append(packed_low).append(pack_plane(high_.view()));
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
