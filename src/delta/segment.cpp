#include "delta/segment.h"

#include <numeric>

#include "delta/bundle.h"
#include "delta/segment_seeker.h"
#include "exchange/owner/range_summary.h"
#include "exchange/recovery/recovery_file.h"

namespace prefixsort {
namespace {

uint64_t cursor_bytes(const KeyFile& delta) {
  constexpr uint64_t kBlockAndIndexBytes = 64 << 10;
  if (delta.is_indexed()) {  // a key is held stored, unpacked and put together
    const BlockIndex::Head& head = delta.index().head();
    return std::min(kBlockAndIndexBytes, (16 << 10) + (2 * head.text_bytes)) + (3 * head.longest_key_bytes) +
           std::min(delta.bytes(), StoredBlockCursor::kMostAheadBytes);
  }
  // A long key starts a block, so no key is much longer than the longest first key.
  uint64_t key_bytes = 0;
  for (uint64_t block = 0; block < delta.blocks();) {
    for (const BlockSize& size : delta.block_sizes(block)) {
      key_bytes = std::max<uint64_t>(key_bytes, size.first_key_bytes);
      ++block;
    }
  }
  return kBlockAndIndexBytes + key_bytes;
}

}  // namespace

LayerFigures figures_of(const KeyFile& layer, const pb::SegmentMetadata& metadata) {
  LayerFigures figures{.is_old = !layer.is_indexed(),
                       .keys = metadata.kept().keys(),
                       .own_keys = layer.keys(),
                       .stored_bytes = layer.bytes()};
  if (!metadata.has_parent()) return figures;
  if (layer.is_indexed()) figures.text_bytes = layer.index().head().text_bytes;
  figures.cursor_bytes = cursor_bytes(layer);
  return figures;
}

Segment::Segment(const pb::FileName& name, const std::function<File(const pb::FileName&)>& open,
                 const std::function<void(const pb::FileInfo&)>& vet)
    : file_(open_member(open(name), name.id())) {
  pb::FileInfo info = read_metadata(file_);
  if (vet) vet(info);
  metadata_ = std::move(*info.mutable_segment());
  if (metadata_.has_parent()) parent_ = std::make_unique<const Segment>(metadata_.parent(), open, vet);
}

Segment::Segment(const pb::FileName& name, File file, const pb::FileName& parent_name,
                 std::shared_ptr<const Segment> parent)
    : file_(open_member(std::move(file), name.id())),
      metadata_(read_metadata(file_).segment()),
      parent_(std::move(parent)) {
  if (to_key(metadata_.parent()) != to_key(parent_name))
    fail(Fault::kMissing, "{} has just been replaced", file_.path().string());
}

bool Segment::has_full_edits() const {
  return !parent_ || (prefixsort::has_full_edits(file_) && parent_->has_full_edits());
}

bool Segment::has_positions() const {
  for (const Segment* layer = this; layer != nullptr; layer = layer->parent())
    if (!layer->file_.is_indexed()) return false;
  return has_full_edits();
}

std::shared_ptr<const KeyModel> Segment::model_for_new_layers(
    uint64_t bytes, const std::shared_ptr<const KeyModel>& other) const {
  // Each file holds its model, which saves about an eighth of those bytes more than a general codec does.
  for (const auto& model : {bottom().key_model(), other}) {
    if (model && !model->empty() && bytes / 8 >= model->stored().size()) return model;
  }
  return KeyModel::none();
}

uint64_t Segment::deltas_cursor_bytes() const {
  return parent_ ? prefixsort::cursor_bytes(file_) + parent_->deltas_cursor_bytes() : 0;
}

uint64_t Segment::cursor_bytes() const { return deltas_cursor_bytes() + prefixsort::cursor_bytes(bottom()); }

std::string Segment::key_near(uint64_t ordinal) const {
  if (ordinal < keys() && has_full_edits()) return std::string(SegmentSeeker(*this).key_at(ordinal));
  std::string best;
  for (const Segment* layer = this; layer != nullptr && ordinal > 0; layer = layer->parent()) {
    KeyFileCursor own(layer->file_);
    const uint64_t block_keys = 1 + (layer->file_.keys() / (1 + (2 * layer->file_.blocks())));
    for (uint64_t low = 0, high = layer->file_.keys(); high - low > block_keys;) {
      const uint64_t middle = std::midpoint(low, high);
      own.seek_ordinal(middle);
      const std::string key(own.entry().key);
      const bool is_past = SegmentCursor(*this, {key}).ordinal() > ordinal;
      (is_past ? high : low) = middle;
      if (!is_past) best = std::max(best, key);
    }
  }
  return best;
}

SegmentCursor::SegmentCursor(const Segment& segment, const Bounds& bounds)
    : segment_(&segment), whole_(open(segment, bounds.from)), to_(bounds.to), end_(segment.keys()) {}

SegmentCursor::OwnKeys SegmentCursor::open(const Segment& segment, const std::string& from) {
  OwnKeys own(segment.top(), from);
  const uint64_t start = own.start();
  if (segment.parent() == nullptr) {
    ordinal_ = start;
    return own;
  }
  OwnKeys whole = open(*segment.parent(), std::max(from, segment.metadata().change().from()));
  SpanReader removed =
      segment.removes_keys() ? SpanReader(segment.top(), ordinal_, &segment.edit_index()) : SpanReader();
  ordinal_ += start - deltas_.push(std::move(own), std::move(removed), ordinal_);
  return whole;
}

bool SegmentCursor::next_of_deltas() {
  constexpr uint64_t kMostRemoved = 512;
  if (!deltas_.next(whole_, entry_, kMostRemoved)) return false;
  return entry_.count > 0 || skip_removed();
}

// A look-up must not walk through a removed prefix of a million keys.
bool SegmentCursor::skip_removed() {
  size_t lcp = entry_.lcp;
  const bool jumps = segment_->has_positions();
  if (jumps) {
    const std::string key = segment_->key_near(ordinal_);
    lcp = std::min(lcp, common_prefix(entry_.key, key));
    deltas_ = {};
    whole_ = open(*segment_, key);
  }
  if (!deltas_.next(whole_, entry_)) return false;
  entry_.lcp = jumps ? lcp : std::min<size_t>(lcp, entry_.lcp);
  return true;
}

bool SegmentCursor::seek_ordinal(uint64_t ordinal) {
  end_ = entry_.count = 0;
  if (ordinal >= segment_->keys()) return false;
  std::optional<KeyBound> to = std::exchange(to_, std::nullopt);
  if (segment_->parent() != nullptr) {
    deltas_ = {};  // or there would be two of each layer's cursor
    *this = SegmentCursor(*segment_, {segment_->key_near(ordinal)});
    while (next() && ordinal_ + entry_.count <= ordinal) continue;
    entry_.lcp = 0;
  } else if (whole_.seek_ordinal(ordinal)) {
    ordinal_ = whole_.ordinal();
    entry_.count = whole_.entry().count;
  }
  to_ = std::move(to);
  if (to_) to_->restart();
  if (to_ && to_->is_reached_by(entry())) entry_.count = 0;
  end_ = entry_.count > 0 ? segment_->keys() : 0;
  return entry_.count > 0;
}

void copy_parts(const KeyFile& segment, KeyFileWriter& out) {
  for (uint64_t record = 0; record < segment.records(Section::kParts); ++record)
    out.add_record(Section::kParts, segment.record(Section::kParts, record));
}

void flatten(const Segment& segment, std::shared_ptr<const KeyModel> model, std::unique_ptr<Medium> out,
             const std::function<void()>& check) {
  constexpr uint64_t kKeysPerCheck = 4096;
  KeyFileWriter whole(std::move(out), {.codec = Codec::kLight, .start_sync = true}, std::move(model));
  Totals totals;
  SegmentCursor keys(segment);
  for (uint64_t done = 0; keys.next(); ++done) {
    if (done % kKeysPerCheck == 0) check();
    whole.add(keys.entry());
    totals.add(keys.entry().key, keys.entry().count);
  }
  pb::SegmentMetadata metadata = segment.metadata();
  if (totals != to_totals(metadata.kept())) fail(Fault::kCorrupt, "a delta and its parents do not add up");
  copy_parts(segment.top(), whole);
  // Its job may not have been tallied yet, which must not take the parent's keys for new ones.
  metadata.mutable_change()->set_base_keys(totals.keys -
                                           std::min(totals.keys, metadata.change().added_keys()));
  metadata.clear_parent();
  metadata.clear_parent_digest();
  finish_segment(whole, metadata);
}

}  // namespace prefixsort
