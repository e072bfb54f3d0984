#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/error.h"
#include "strings/entry.h"

namespace prefixsort {

// Gives the entries with ordinals in [begin, end) from last to first, without LCPs. Both must lie between
// entries. Front coding only reads forwards, so it reads a stretch, notes what each key overwrites of the one
// before, and undoes that. `Cursor` is a KeyFileCursor or a SegmentCursor.
template <typename Cursor>
class ReverseCursor {
 public:
  ReverseCursor(Cursor keys, uint64_t begin, uint64_t end)
      : keys_(std::move(keys)), begin_(begin), ordinal_(end) {}

  bool next() {
    if (ordinal_ <= begin_) return false;
    steps_.empty() ? read_stretch() : undo();
    ordinal_ -= count_;
    return true;
  }
  Entry entry() const { return {key_, 0, count_}; }
  uint64_t ordinal() const { return ordinal_; }  // of the entry's first repeat

 private:
  struct Step {
    uint32_t lcp;
    uint32_t start;  // in `overwritten_`
    uint64_t count;
  };

  void read_stretch() {
    constexpr size_t kMostBytes = 256 << 10;
    uint64_t start = ordinal_ - std::min(stretch_keys_, ordinal_ - begin_);
    count_ = 0;
    for (bool found = keys_.seek_ordinal(start);; found = keys_.next()) {
      if (!found) fail(Fault::kCorrupt, "a file has fewer keys than it says");
      const Entry& entry = keys_.entry();
      if (held_bytes() > kMostBytes) {
        steps_.clear();
        overwritten_.clear();
        stretch_keys_ = std::max<uint64_t>(1, std::min(stretch_keys_, keys_.ordinal() - start));
        start = keys_.ordinal();
      } else if (count_ > 0) {
        steps_.push_back({entry.lcp, static_cast<uint32_t>(overwritten_.size()), count_});
        overwritten_.append(key_, entry.lcp);
      }
      key_.erase(entry.lcp).append(entry.key.substr(entry.lcp));
      count_ = entry.count;
      if (keys_.ordinal() + count_ >= ordinal_) break;
    }
    if (keys_.ordinal() + count_ != ordinal_) fail(Fault::kCorrupt, "a file's keys do not add up");
    if (held_bytes() < kMostBytes / 4 && stretch_keys_ < ordinal_) stretch_keys_ *= 2;
  }

  void undo() {
    const Step step = steps_.back();
    steps_.pop_back();
    key_.erase(step.lcp).append(overwritten_, step.start);
    overwritten_.erase(step.start);
    count_ = step.count;
  }

  size_t held_bytes() const { return overwritten_.size() + (steps_.size() * sizeof(Step)); }

  Cursor keys_;
  uint64_t begin_;
  uint64_t ordinal_;
  uint64_t stretch_keys_ = 4;
  std::string key_;
  uint64_t count_ = 0;
  std::vector<Step> steps_;
  std::string overwritten_;
};

}  // namespace prefixsort
