#pragma once

#include <functional>
#include <memory>

#include "delta/compaction.h"
#include "delta/delta_merge.h"
#include "exchange/planning/plan.h"
#include "protocol/ids.h"

namespace prefixsort {

// A range of one version, as a node holds it. A copy is either whole, or a *delta*: a key file whose metadata
// names a parent segment, with the keys to add in its blocks and with edits
// (edits.h). The parent may be a delta too. Each of these files is a *layer*. All copies of a segment
// have the same keys at the same ordinals, whatever their layers.
class Segment {
 public:
  // `open` is called with `name`, and then with each parent's, and may give a bundle. `vet` may throw to
  // refuse the file just opened.
  Segment(const pb::FileName& name, const std::function<File(const pb::FileName&)>& open,
          const std::function<void(const pb::FileInfo&)>& vet = {});
  // On a parent that is open already, if it has one. Throws kMissing unless that is the one which it names.
  Segment(const pb::FileName& name, File file, const pb::FileName& parent_name,
          std::shared_ptr<const Segment> parent);

  const KeyFile& top() const { return file_; }
  const KeyFile& bottom() const { return parent_ ? parent_->bottom() : file_; }
  const pb::SegmentMetadata& metadata() const { return metadata_; }
  const Segment* parent() const { return parent_.get(); }
  uint64_t keys() const { return parent_ ? metadata_.kept().keys() : file_.keys(); }
  bool removes_keys() const { return parent_ && parent_->keys() + file_.keys() != keys(); }
  EditIndex& edit_index() const { return edit_index_; }
  // Whether that holds for all layers. Older ones can only be scanned, or searched by key.
  bool has_full_edits() const;
  bool has_positions() const;
  // What to write a layer with whose keys take about so many bytes, front-coded: the whole file's model, or
  // if that is too large for it the other, or none.
  std::shared_ptr<const KeyModel> model_for_new_layers(
      uint64_t bytes, const std::shared_ptr<const KeyModel>& other = nullptr) const;

  // About how much memory a cursor holds for the deltas: a block and a key of each.
  uint64_t deltas_cursor_bytes() const;
  uint64_t cursor_bytes() const;  // with the whole file's

  // A key from which a cursor reaches the ordinal within a block of each layer.
  std::string key_near(uint64_t ordinal) const;

 private:
  KeyFile file_;
  pb::SegmentMetadata metadata_;
  std::shared_ptr<const Segment> parent_;
  mutable EditIndex edit_index_;
};

// A cursor over a segment's keys within some bounds. The segment must outlive it.
class SegmentCursor {
 public:
  explicit SegmentCursor(const Segment& segment, const Bounds& bounds = {});

  [[gnu::always_inline]] bool next() {
    ordinal_ += entry_.count;
    entry_.count = 0;
    if (ordinal_ >= end_ || !(deltas_.has_deltas() ? next_of_deltas() : next_of_whole())) return false;
    if (to_ && to_->is_reached_by(entry())) [[unlikely]] {
      end_ = entry_.count = 0;
      return false;
    }
    return true;
  }
  // A copy of a fresh entry would wait for the stores that have just made its fields.
  const Entry& entry() const { return deltas_.has_deltas() ? entry_ : whole_.entry(); }
  // Of the entry's first repeat. Before the first entry and after the last, of the key that would come next.
  uint64_t ordinal() const { return ordinal_; }
  // Moves either way, to the entry that has the ordinal among its repeats, whatever the lower bound. Its LCP
  // is 0.
  bool seek_ordinal(uint64_t ordinal);

 private:
  // Has moved to its first key already, to learn that key's ordinal.
  class OwnKeys {
   public:
    OwnKeys(const KeyFile& file, std::string_view from)
        : keys_(file, from), found_(keys_.next()), start_(found_ ? keys_.ordinal() : file.keys()) {}
    [[gnu::always_inline]] bool next() { return std::exchange(started_, true) ? keys_.next() : found_; }
    const Entry& entry() const { return keys_.entry(); }
    bool seek_ordinal(uint64_t ordinal) {
      started_ = true;
      return keys_.seek_ordinal(ordinal);
    }
    uint64_t ordinal() const { return keys_.ordinal(); }
    uint64_t start() const { return start_; }

   private:
    KeyFileCursor keys_;
    bool found_;
    bool started_ = false;
    uint64_t start_;
  };

  // Opens the layers at `from`, from the bottom up. Returns the whole file's cursor.
  OwnKeys open(const Segment& segment, const std::string& from);
  [[gnu::always_inline]] bool next_of_whole() {
    if (!whole_.next()) return false;
    entry_.count = whole_.entry().count;
    return true;
  }
  bool next_of_deltas();
  [[gnu::noinline]] bool skip_removed();

  const Segment* segment_;
  uint64_t ordinal_ = 0;
  DeltaMerge<OwnKeys> deltas_;
  OwnKeys whole_;
  std::optional<KeyBound> to_;
  Entry entry_{.count = 0};
  uint64_t end_;
};

// Without its key, and as if it were not listed.
LayerFigures figures_of(const KeyFile& layer, const pb::SegmentMetadata& metadata);

void copy_parts(const KeyFile& segment, KeyFileWriter& out);

// Writes the segment as one whole file, which has no order. `check` is called often, and may throw to stop.
void flatten(const Segment& segment, std::shared_ptr<const KeyModel> model, std::unique_ptr<Medium> out,
             const std::function<void()>& check);

}  // namespace prefixsort
