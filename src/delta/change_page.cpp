#include "delta/change_page.h"

#include "strings/net_changes.h"

namespace prefixsort {
namespace {

// A cursor over the keys that a delta removes from its parent.
class RemovedKeys {
 public:
  RemovedKeys(const Segment& delta, const Bounds& bounds)
      : parent_(*delta.parent(), bounds),
        parent_keys_(delta.parent()->keys()),
        ordinal_(parent_.ordinal()),
        spans_(delta.top(), ordinal_, &delta.edit_index()) {}

  bool next() {
    constexpr uint64_t kMostStepped = 128;  // a seek costs about as much
    const uint64_t removed_before = spans_.removed_below(ordinal_);
    const uint64_t kept = spans_.kept_from(ordinal_);
    if (kept >= parent_keys_ - ordinal_) return false;
    const uint64_t goal = ordinal_ + kept;
    while (ordinal_ <= goal) {
      if (!(kept > kMostStepped ? parent_.seek_ordinal(goal) : parent_.next())) return false;
      ordinal_ = parent_.ordinal() + parent_.entry().count;
    }
    entry_ = {parent_.entry().key, 0, spans_.removed_below(ordinal_) - removed_before};
    return true;
  }
  const Entry& entry() const { return entry_; }

 private:
  SegmentCursor parent_;
  uint64_t parent_keys_;
  uint64_t ordinal_;  // of the parent's next key
  SpanReader spans_;
  Entry entry_;
};

class KeyBlock {
 public:
  explicit KeyBlock(size_t bytes) : block_(bytes) {}

  void add(std::string_view key, uint64_t count) {
    block_.add({key, static_cast<uint32_t>(common_prefix(last_, key)), count});
    last_ = key;
  }
  bool is_full() const { return !block_.is_empty() && block_.is_full(); }
  void finish(std::string& out) {
    if (!block_.is_empty()) block_.finish_block(Codec::kLight, out);
  }

 private:
  BlockEncoder block_;
  std::string last_;
};

pb::ChangePage fill_page(NetChanges& changes, size_t page_bytes) {
  constexpr uint64_t kMostKeys = 1 << 20;  // or deltas that cancel out would keep the reader waiting
  KeyBlock added(page_bytes);
  KeyBlock removed(page_bytes);
  pb::ChangePage page;
  for (uint64_t keys = 1; !page.has_last() && changes.next(); ++keys) {
    const auto [key, copies] = changes.change();
    if (copies != 0) (copies > 0 ? added : removed).add(key, std::abs(copies));
    if (added.is_full() || removed.is_full() || keys == kMostKeys) page.set_last(std::string(key));
  }
  added.finish(*page.mutable_added());
  removed.finish(*page.mutable_removed());
  return page;
}

struct Layer {
  const Segment* segment;
  pb::FileName name;

  // A name stands for the same keys, whichever form its file has.
  bool operator==(const Layer& other) const {
    return name.job() == other.name.job() && name.id() == other.name.id() &&
           to_totals(segment->metadata().kept()) == to_totals(other.segment->metadata().kept());
  }
};

std::vector<Layer> layers_from_top(const Segment& segment, const pb::FileName& name) {
  std::vector<Layer> layers = {{&segment, name}};
  for (const Segment* layer = &segment; layer->parent() != nullptr; layer = layer->parent())
    layers.push_back({layer->parent(), layer->metadata().parent()});
  return layers;
}

}  // namespace

pb::ChangePage read_change_page(const Segment& before, const Segment& after, const pb::ReadChanges& request,
                                size_t page_bytes, uint64_t cursor_bytes) {
  pb::ChangePage declined;
  declined.set_declined(true);
  std::vector<Layer> undone = layers_from_top(before, request.before());
  std::vector<Layer> done = layers_from_top(after, request.name());
  const auto shared = std::ranges::find_first_of(done, undone);
  if (shared == done.end()) return declined;
  undone.erase(std::ranges::find(undone, *shared), undone.end());
  done.erase(shared, done.end());

  const Bounds bounds = Bounds::of_message(request.bounds());
  NetChanges changes;
  uint64_t held_bytes = before.deltas_cursor_bytes() + after.deltas_cursor_bytes();
  for (const auto& [deltas, sign] : {std::pair{&undone, NetChanges::kRemoved}, {&done, NetChanges::kAdded}}) {
    for (const auto& [delta, name] : *deltas) {
      if (delta->removes_keys()) held_bytes += delta->parent()->cursor_bytes();
      if (held_bytes > cursor_bytes) return declined;
      changes.add<KeyFileCursor>(sign, delta->top(), bounds.from, bounds.to);
      if (delta->removes_keys()) changes.add<RemovedKeys>(-sign, *delta, bounds);
    }
  }
  return fill_page(changes, page_bytes);
}

}  // namespace prefixsort
