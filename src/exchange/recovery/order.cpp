#include "exchange/recovery/order.h"

namespace prefixsort {
namespace {

constexpr size_t kMaxPlaneBytes = 4 << 20;

}  // namespace

// Huffman codes waste little on sources in no order, and take a tenth of the time of the best codec.
void OrderWriter::finish() {
  constexpr size_t kProbeBytes = 2 << 10;
  if (low_.empty()) return;
  const auto probe = [&](Codec codec) {
    std::string packed;
    pack(low_.view().substr(0, kProbeBytes), codec, packed);
    return packed.size();
  };
  const Codec codec = low_.size() <= kProbeBytes ||
                              probe(Codec::kSmall) < std::max(probe(Codec::kHuffman), kProbeBytes / 8) * 7 / 8
                          ? Codec::kSmall
                          : Codec::kHuffman;
  std::string record;
  pack_sized(low_.view(), codec, record);
  pack(high_.view(), codec == Codec::kSmall ? Codec::kQuick : codec, record);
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
