#include "exchange/recovery/recovery_file.h"

#include <algorithm>

#include "exchange/recovery/order.h"
#include "protocol/rpc.h"

namespace prefixsort {

std::vector<bool> positions_of(const Ids& source_set, const Ids& sources) {
  std::vector<bool> found(source_set.size());
  for (size_t at = 0; at < source_set.size(); ++at)
    found[at] = std::ranges::binary_search(sources, source_set[at]);
  return found;
}

RecoveryWriter::RecoveryWriter(File file, const Ids& source_set, const Ids& covers,
                               std::shared_ptr<const KeyModel> model)
    : file_(std::move(file), {.codec = Codec::kSmall, .scale = BlockScale::kLarge}, std::move(model)),
      covers_(to_id_set(covers)),
      covered_(positions_of(source_set, covers)) {}

void RecoveryWriter::finish(const pb::SegmentMetadata& segment) {
  pb::FileInfo metadata;
  *metadata.mutable_segment() = segment;
  *metadata.mutable_covers() = covers_;
  file_.add_record(Section::kMetadata, metadata.SerializeAsString());
  file_.finish();
}

void extract_recovery(const KeyFile& segment, const Ids& covers, bool with_order, File out,
                      const std::function<void()>& check) {
  const pb::SegmentMetadata metadata = read_metadata(segment).segment();
  RecoveryWriter recovery(std::move(out), to_ids(metadata.source_set()), covers, segment.key_model());
  OrderReader order(segment);
  uint64_t keys = 0;
  for (KeyFileCursor cursor(segment); cursor.next(); ++keys) {
    if (keys % 4096 == 0) check();
    const bool is_covered =
        std::ranges::any_of(order.next(), [&](uint32_t at) { return recovery.covers(at); });
    is_covered ? recovery.add(cursor.entry()) : recovery.pass(cursor.entry());
  }
  for (uint64_t record = 0; with_order && record < segment.records(Section::kOrder); ++record) {
    recovery.add_order_record(segment.record(Section::kOrder, record));
  }
  recovery.finish(metadata);
}

pb::FileInfo read_metadata(const KeyFile& file) {
  if (file.records(Section::kMetadata) != 1) fail(Fault::kCorrupt, "a stored file has no metadata");
  return parse<pb::FileInfo>(file.record(Section::kMetadata, 0));
}

}  // namespace prefixsort
