#include "exchange/order.h"

namespace prefixsort {
namespace {

constexpr size_t kRecordEntries = 64 << 10;
constexpr size_t kMaxPlaneBytes = 4 << 20;

}  // namespace

void OrderWriter::add(std::span<const uint32_t> positions) {
  for (size_t at = 0; at < positions.size(); ++at) {
    const uint32_t entry = (positions[at] << 1) | static_cast<uint32_t>(at + 1 < positions.size());
    low_ += static_cast<char>(entry);
    append_varint(high_, entry >> 8);
  }
  if (low_.size() >= kRecordEntries) finish();
}

void OrderWriter::finish() {
  if (low_.empty()) return;
  std::string packed_low;
  pack(low_, Codec::kSmall, packed_low);
  std::string record;
  append_varint(record, packed_low.size());
  record += packed_low;
  pack(high_, Codec::kSmall, record);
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
