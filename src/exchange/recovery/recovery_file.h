#pragma once

#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "format/key_file.h"
#include "protocol/ids.h"

namespace prefixsort {

// Which positions of the source set hold one of `sources`.
std::vector<bool> positions_of(const Ids& source_set, const Ids& sources);

// Writes a *recovery file*: a range's order, and each key that a covered source has, with its count in the
// whole range. Sources are covered if they are lost, or on the owner's machine, and so are no second copy.
// It has the segment's model, which a rebuilt segment takes from it.
class RecoveryWriter {
 public:
  RecoveryWriter(File file, const Ids& source_set, const Ids& covers, std::shared_ptr<const KeyModel> model);

  bool covers(uint32_t position) const { return covered_.at(position); }
  // Every key of the range is either added, if a covered source has it, or passed.
  void pass(const Entry& entry) { lcp_ = std::min(lcp_, entry.lcp); }
  void add(const Entry& entry, Padded packed_tail = {}) {
    file_.add({entry.key, std::min(std::exchange(lcp_, UINT32_MAX), entry.lcp), entry.count}, packed_tail);
  }
  void add_order_record(std::string_view record) { file_.add_record(Section::kOrder, record); }
  void finish(const pb::SegmentMetadata& segment);

 private:
  KeyFileWriter file_;
  pb::IdSet covers_;
  std::vector<bool> covered_;
  uint32_t lcp_ = 0;  // with the last key written
};

// Writes a recovery file from a finished segment, or without the order a parcel of one. `check` is called
// often, and may throw to stop.
void extract_recovery(const KeyFile& segment, const Ids& covers, bool with_order, File out,
                      const std::function<void()>& check);

// The metadata of a run, segment or recovery file: its file info, without name or size.
pb::FileInfo read_metadata(const KeyFile& file);

}  // namespace prefixsort
