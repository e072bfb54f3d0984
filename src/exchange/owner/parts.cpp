#include "exchange/owner/parts.h"

#include "protocol/rpc.h"

namespace prefixsort {
namespace {

constexpr int kPartsPerRecord = 4096;

}  // namespace

PartCutter::PartCutter(KeyFileWriter& file, uint64_t part_bytes)
    : PartCutter([&file](const auto& sizes) { file.add_record(Section::kParts, sizes.SerializeAsString()); },
                 part_bytes) {}

void PartCutter::add_across_parts(uint64_t line_bytes, uint64_t count) {
  while (count > 0) {
    if (keys_ > 0 && bytes_ + line_bytes > part_bytes_) end_part();
    const uint64_t taken = std::clamp<uint64_t>((part_bytes_ - bytes_) / line_bytes, 1, count);
    keys_ += taken;
    bytes_ += taken * line_bytes;
    count -= taken;
  }
}

void PartCutter::end_part() {
  sizes_.add_keys(std::exchange(keys_, 0));
  sizes_.add_bytes(std::exchange(bytes_, 0));
  if (++parts_ % kPartsPerRecord == 0) store_sizes();
}

void PartCutter::store_sizes() {
  if (sizes_.keys_size() > 0) store_(sizes_);
  sizes_.Clear();
}

uint64_t PartCutter::finish() {
  if (keys_ > 0) end_part();
  store_sizes();
  return parts_;
}

pb::PartSizes read_part_sizes(const KeyFile& segment, uint64_t first) {
  const uint64_t record = first / kPartsPerRecord;
  const int skipped = static_cast<int>(first % kPartsPerRecord);
  pb::PartSizes sizes;
  if (record < segment.records(Section::kParts)) {
    sizes = parse<pb::PartSizes>(segment.record(Section::kParts, record));
  }
  if (skipped >= sizes.keys_size() || sizes.keys_size() != sizes.bytes_size()) {
    fail(Fault::kMissing, "the segment has no part {}", first);
  }
  sizes.mutable_keys()->ExtractSubrange(0, skipped, nullptr);
  sizes.mutable_bytes()->ExtractSubrange(0, skipped, nullptr);
  return sizes;
}

}  // namespace prefixsort
