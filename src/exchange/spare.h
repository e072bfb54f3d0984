#pragma once

#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "format/key_file.h"
#include "protocol/ids.h"

namespace prefixsort {

// Which positions of the lineup hold one of `sources`.
std::vector<bool> positions_of(const Ids& lineup, const Ids& sources);

// Writes a *spare*: a range's order, and each key that a covered source has, with its count in the whole
// range. Sources are covered if they are lost, or on the owner's machine, and so are no second copy.
class SpareWriter {
 public:
  SpareWriter(File file, const Ids& lineup, const Ids& covers, Codec codec = Codec::kSmall);

  // Takes every key of the range, with its sources.
  [[gnu::always_inline]] void add(const Entry& entry, std::span<const uint32_t> positions) {
    lcp_ = std::min(lcp_, entry.lcp);
    for (const uint32_t position : positions) {
      if (!covered_.at(position)) continue;
      file_.add({entry.key, std::exchange(lcp_, UINT32_MAX), entry.count});
      return;
    }
  }
  void add_order_record(std::string_view record) { file_.add_record(Section::kOrder, record); }
  void finish(const pb::SegmentNote& segment);

 private:
  KeyFileWriter file_;
  pb::IdSet covers_;
  std::vector<bool> covered_;
  uint32_t lcp_ = 0;  // with the last key written
};

// Writes a spare from a finished segment. `check` is called often, and may throw to stop.
void extract_spare(const KeyFile& segment, const Ids& covers, File out, const std::function<void()>& check);

// The note of a run, segment or spare: its holding, without name or size.
pb::Holding read_note(const KeyFile& file);

}  // namespace prefixsort
