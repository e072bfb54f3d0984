#include "delta/segment.h"

#include <ranges>

#include "exchange/owner/range_summary.h"
#include "exchange/recovery/recovery_file.h"

namespace prefixsort {

Segment::Segment(const pb::FileName& name, const std::function<File(const pb::FileName&)>& open,
                 const std::function<void(const pb::FileInfo&)>& vet)
    : file_(open(name)) {
  pb::FileInfo info = read_metadata(file_);
  if (vet) vet(info);
  metadata_ = std::move(*info.mutable_segment());
  if (metadata_.has_parent()) parent_ = std::make_unique<const Segment>(metadata_.parent(), open, vet);
}

uint64_t Segment::deltas_cursor_bytes() const {
  if (!parent_) return 0;
  // A long key starts a block, so no key is much longer than the longest first key.
  uint64_t key_bytes = 0;
  for (uint64_t block = 0; block < file_.blocks();) {
    for (const BlockSize& size : file_.block_sizes(block)) {
      key_bytes = std::max<uint64_t>(key_bytes, size.first_key_bytes);
      ++block;
    }
  }
  constexpr uint64_t kBlockAndIndexBytes = 64 << 10;
  return key_bytes + kBlockAndIndexBytes + parent_->deltas_cursor_bytes();
}

std::string Segment::key_near(uint64_t ordinal) const {
  std::string best;
  for (const Segment* layer = this; layer != nullptr && ordinal > 0; layer = layer->parent()) {
    const auto blocks = std::views::iota(uint64_t{0}, layer->file_.blocks());
    const auto beyond = std::ranges::partition_point(blocks, [&](uint64_t block) {
      return SegmentCursor(*this, {layer->file_.first_key(block)}).ordinal() <= ordinal;
    });
    if (beyond != blocks.begin()) best = std::max(best, layer->file_.first_key(*beyond - 1));
  }
  return best;
}

SegmentCursor::SegmentCursor(const Segment& segment, const Bounds& bounds)
    : whole_(open(segment, bounds.from)), to_(bounds.to), end_(segment.keys()) {}

SegmentCursor::OwnKeys SegmentCursor::open(const Segment& segment, const std::string& from) {
  OwnKeys own(segment.top(), from);
  const uint64_t start = own.start();
  if (segment.parent() == nullptr) {
    ordinal_ = start;
    return own;
  }
  OwnKeys whole = open(*segment.parent(), std::max(from, segment.metadata().change().from()));
  ordinal_ += start - deltas_.push(std::move(own), SpanReader(segment.top(), ordinal_), ordinal_);
  return whole;
}

bool SegmentCursor::next_of_deltas() { return deltas_.next(whole_, entry_); }

void flatten(const Segment& segment, std::unique_ptr<Medium> out, const std::function<void()>& check) {
  constexpr uint64_t kKeysPerCheck = 4096;
  // As a first night packs it, since every later night unpacks it twice.
  KeyFileWriter whole(std::move(out), {.codec = Codec::kLight, .start_sync = true});
  Totals totals;
  SegmentCursor keys(segment);
  for (uint64_t done = 0; keys.next(); ++done) {
    if (done % kKeysPerCheck == 0) check();
    whole.add(keys.entry());
    totals.add(keys.entry().key, keys.entry().count);
  }
  pb::SegmentMetadata metadata = segment.metadata();
  if (totals != to_totals(metadata.kept())) fail(Fault::kCorrupt, "a delta and its parents do not add up");
  for (uint64_t record = 0; record < segment.top().records(Section::kParts); ++record)
    whole.add_record(Section::kParts, segment.top().record(Section::kParts, record));
  metadata.clear_parent();
  metadata.clear_parent_digest();
  finish_segment(whole, metadata);
}

}  // namespace prefixsort
