#include "delta/merge_deltas.h"

#include "delta/entry_joiner.h"
#include "delta/segment.h"
#include "exchange/owner/range_summary.h"
#include "exchange/recovery/recovery_file.h"

namespace prefixsort {
namespace {

[[noreturn]] void fail_to_fit() { fail(Fault::kCorrupt, "a delta does not fit its parent"); }

// Follows each stretch of the top layer's keys down to the layer that added it, or to the base.
class Composer {
 public:
  Composer(std::span<const KeyFile* const> deltas, KeyFileWriter& out, const std::function<void()>& check)
      : check_(check), edits_(out), keys_([&out](const Entry& entry) { out.add(entry); }) {
    for (const KeyFile* delta : deltas)
      layers_.emplace_back(KeyFileCursor(*delta), EditCursor(*delta)).edits.rewind();
  }

  // Returns how many of the result's keys are added.
  uint64_t write(uint64_t keys) {
    pass(layers_.size(), keys, true);
    for (size_t height = layers_.size(); height > 0; --height) {
      pass_removed(height);
      if (Layer& layer = layers_[height - 1]; layer.repeats_left > 0 || layer.keys.next()) fail_to_fit();
    }
    keys_.finish();
    edits_.finish();
    return edits_.sums().added;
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
      constexpr uint64_t kStepsPerCheck = 1 << 14;
      if (steps_++ % kStepsPerCheck == 0) check_();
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
    } else {
      edits_.remove(0, -(keys * (key.size() + 1)));  // those bytes were not the base's
    }
    return keys;
  }

  const std::function<void()>& check_;
  std::vector<Layer> layers_;
  EditWriter edits_;
  EntryJoiner keys_;
  uint64_t steps_ = 0;
};

}  // namespace

void merge_deltas(std::span<const KeyFile* const> deltas, File out, std::shared_ptr<const KeyModel> model,
                  const std::function<void()>& check) {
  std::optional<pb::SegmentMetadata> merged;
  for (const KeyFile* delta : deltas) {
    pb::SegmentMetadata upper = read_metadata(*delta).segment();
    invariant(upper.has_parent() && has_full_edits(*delta), "only deltas with full edits are merged");
    if (merged) {
      if (upper.parent_digest() != merged->kept().digest()) fail_to_fit();
      *upper.mutable_parent() = merged->parent();
      upper.set_parent_digest(merged->parent_digest());
      upper.mutable_change()->set_none(upper.change().none() && merged->change().none());
      if (merged->change().from() > upper.change().from())
        upper.mutable_change()->set_from(merged->change().from());
    }
    merged = std::move(upper);
  }
  invariant(merged.has_value(), "there is a delta to merge");
  KeyFileWriter file(std::move(out), {.start_sync = true}, std::move(model));
  merged->mutable_change()->set_added_keys(Composer(deltas, file, check).write(merged->kept().keys()));
  copy_parts(*deltas.back(), file);
  finish_segment(file, *merged);
}

}  // namespace prefixsort
