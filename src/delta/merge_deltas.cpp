#include "delta/merge_deltas.h"

#include <set>

#include "delta/entry_joiner.h"
#include "delta/segment_seeker.h"
#include "exchange/owner/range_summary.h"
#include "exchange/recovery/recovery_file.h"

namespace prefixsort {
namespace {

[[noreturn]] void fail_to_fit() { fail(Fault::kCorrupt, "a delta does not fit its parent"); }

// Follows each stretch of the top layer's keys down to the layer that added it, or to the base.
class Composer {
 public:
  Composer(std::span<const KeyFile* const> deltas, KeyFileWriter& out)
      : edits_(out), keys_([&out](const Entry& entry) { out.add(entry); }) {
    for (const KeyFile* delta : deltas)
      layers_.emplace_back(KeyFileCursor(*delta), EditCursor(*delta)).edits.rewind();
  }

  // Returns the bytes that it adds, less those that it removes, which may wrap.
  uint64_t write(uint64_t keys) {
    pass(layers_.size(), keys, true);
    for (size_t height = layers_.size(); height > 0; --height) {
      pass_removed(height);
      if (Layer& layer = layers_[height - 1]; layer.repeats_left > 0 || layer.keys.next()) fail_to_fit();
    }
    keys_.finish();
    edits_.finish();
    return added_bytes_ - edits_.sums().removed_bytes;
  }

 private:
  struct Layer {
    KeyFileCursor keys;
    EditCursor edits;
    EditSums done;
    uint64_t repeats_left = 0;
  };

  // Passes some keys of the stack of that height, which either stay or are removed above it.
  void pass(size_t height, uint64_t keys, bool stay) {
    if (height == 0) return stay ? edits_.keep(keys) : edits_.remove(keys, 0);
    Layer& layer = layers_[height - 1];
    while (keys > 0) {
      pass_removed(height);
      const uint64_t kept =
          layer.edits.is_past_end() ? keys : std::min(keys, layer.edits.after().kept - layer.done.kept);
      layer.done.kept += kept;
      pass(height - 1, kept, stay);
      keys -= kept > 0 ? kept : pass_added(layer, keys, stay);
    }
  }

  // Moves on until the layer's edit has a key to keep or to add.
  void pass_removed(size_t height) {
    Layer& layer = layers_[height - 1];
    for (EditSums& done = layer.done; !layer.edits.is_past_end(); layer.edits.next()) {
      const EditSums& after = layer.edits.after();
      if (done.kept < after.kept) return;
      edits_.remove(0, after.removed_bytes - std::exchange(done.removed_bytes, after.removed_bytes));
      pass(height - 1, after.removed - std::exchange(done.removed, after.removed), false);
      if (done.added < after.added) return;
    }
  }

  uint64_t pass_added(Layer& layer, uint64_t most_keys, bool stay) {
    if (layer.repeats_left == 0) {
      if (!layer.keys.next()) fail_to_fit();
      layer.repeats_left = layer.keys.entry().count;
    }
    const std::string_view key = layer.keys.entry().key;
    const uint64_t keys =
        std::min({most_keys, layer.repeats_left, layer.edits.after().added - layer.done.added});
    layer.repeats_left -= keys;
    layer.done.added += keys;
    if (stay) {
      keys_.add(key, keys);
      edits_.add(keys);
      added_bytes_ += keys * (key.size() + 1);
    } else {
      edits_.remove(0, -(keys * (key.size() + 1)));  // those bytes were not the base's
    }
    return keys;
  }

  std::vector<Layer> layers_;
  EditWriter edits_;
  EntryJoiner keys_;
  uint64_t added_bytes_ = 0;
};

// An ordinal in what the deltas rest on, or else the hash of a key that one adds. The top delta comes first.
std::pair<uint64_t, uint64_t> source_of(uint64_t ordinal, std::span<const KeyFile* const> deltas) {
  for (const KeyFile* delta : deltas) {
    EditCursor edits(*delta);
    const DeltaShares shares = shares_by(edits, ordinal);
    ordinal = shares.parent_ordinal;
    if (!shares.is_own) continue;
    KeyFileCursor keys(*delta);
    if (!keys.seek_ordinal(shares.own_ordinal)) fail_to_fit();
    return {UINT64_MAX, checksum(keys.entry().key)};
  }
  return {ordinal, 0};
}

}  // namespace

void check_merged(const KeyFile& merged, const KeyFile& top, const Segment& parent) {
  constexpr uint64_t kSamples = 4;
  const pb::SegmentMetadata metadata = read_metadata(merged).segment();
  std::vector<const KeyFile*> deltas{&top};
  FileKey below = to_key(read_metadata(top).segment().parent());
  for (const Segment* layer = &parent; below != to_key(metadata.parent()); layer = layer->parent()) {
    if (layer->parent() == nullptr) fail_to_fit();
    deltas.push_back(&layer->top());
    below = to_key(layer->metadata().parent());
  }
  const uint64_t keys = metadata.kept().keys();
  std::set<uint64_t> ordinals{keys - 1};
  EditCursor edits(merged);
  const uint64_t stride = 1 + (keys / kSamples);
  for (uint64_t at = metadata.kept().digest() % stride; at < keys; at += stride) {
    edits.seek(&EditSums::ordinal, at);
    // Its first kept key, and both sides of the place where it removes and adds.
    const uint64_t place = edits.after().kept + edits.before().added;
    ordinals.insert({edits.before().ordinal(), place - 1, place});
  }
  for (const uint64_t ordinal : ordinals) {
    if (ordinal < keys && source_of(ordinal, std::array{&merged}) != source_of(ordinal, deltas))
      fail(Fault::kCorrupt, "a merged delta differs from those that it was made of");
  }
}

void merge_deltas(const KeyFile& top, const Segment& parent, size_t deltas, std::unique_ptr<Medium> out,
                  bool for_bundle) {
  if (!has_full_edits(top)) fail_to_fit();
  pb::SegmentMetadata merged = read_metadata(top).segment();
  std::vector<const KeyFile*> files{&top};
  uint64_t text_bytes = top.index().head().text_bytes;
  auto model = top.key_model();  // of the lowest that has one
  const Segment* below = &parent;
  for (;; below = below->parent()) {
    const pb::SegmentMetadata& lower = below->metadata();
    if (merged.parent_digest() != lower.kept().digest()) fail_to_fit();
    if (files.size() >= deltas || below->parent() == nullptr || !has_full_edits(below->top())) break;
    files.insert(files.begin(), &below->top());
    text_bytes += below->top().index().head().text_bytes;
    if (!below->top().key_model()->empty()) model = below->top().key_model();
    *merged.mutable_parent() = lower.parent();
    merged.set_parent_digest(lower.parent_digest());
    merged.mutable_change()->set_from(std::string(std::max(merged.change().from(), lower.change().from())));
  }
  // A tiny one is soon merged again, and every look-up reads all of it.
  const Codec codec = text_bytes < 16 << 10 ? Codec::kFast : Codec::kQuick;
  KeyFileWriter file(std::move(out), {.codec = codec, .start_sync = true},
                     for_bundle ? model : below->model_for_new_layers(text_bytes / 3 * 2, model));
  const uint64_t grown_bytes = Composer(files, file).write(merged.kept().keys());
  if (below->metadata().kept().bytes() + grown_bytes != merged.kept().bytes()) fail_to_fit();
  copy_parts(top, file);
  finish_segment(file, merged);
}

}  // namespace prefixsort
