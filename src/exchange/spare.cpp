#include "exchange/spare.h"

#include <algorithm>

#include "exchange/order.h"
#include "protocol/rpc.h"

namespace prefixsort {

std::vector<bool> positions_of(const Ids& lineup, const Ids& sources) {
  std::vector<bool> found(lineup.size());
  for (size_t at = 0; at < lineup.size(); ++at) found[at] = std::ranges::binary_search(sources, lineup[at]);
  return found;
}

SpareWriter::SpareWriter(File file, const Ids& lineup, const Ids& covers, Codec codec)
    : file_(std::move(file), {.codec = codec, .block_bytes = 256 << 10}),
      covers_(to_id_set(covers)),
      covered_(positions_of(lineup, covers)) {}

void SpareWriter::finish(const pb::SegmentNote& segment) {
  pb::Holding note;
  *note.mutable_segment() = segment;
  *note.mutable_covers() = covers_;
  file_.add_record(Section::kNote, note.SerializeAsString());
  file_.finish();
}

void extract_spare(const KeyFile& segment, const Ids& covers, File out, const std::function<void()>& check) {
  const pb::SegmentNote note = read_note(segment).segment();
  SpareWriter spare(std::move(out), to_ids(note.lineup()), covers);
  OrderReader order(segment);
  uint64_t keys = 0;
  for (KeyFileCursor cursor(segment); cursor.next(); ++keys) {
    if (keys % 4096 == 0) check();
    spare.add(cursor.entry(), order.next());
  }
  for (uint64_t record = 0; record < segment.records(Section::kOrder); ++record) {
    spare.add_order_record(segment.record(Section::kOrder, record));
  }
  spare.finish(note);
}

pb::Holding read_note(const KeyFile& file) {
  if (file.records(Section::kNote) != 1) fail(Fault::kCorrupt, "a stored file has no note");
  return parse<pb::Holding>(file.record(Section::kNote, 0));
}

}  // namespace prefixsort
