#pragma once

#include "exchange/key_record.h"
#include "format/key_file.h"

namespace prefixsort {

// Has the disk fetch the blocks in which some keys lie, a little before they are sought. A seek that waits
// for its own block keeps one read in flight, and an SSD needs dozens.
class BlocksAhead {
 public:
  // Both must outlive it. The file must be indexed, and the buffer has KeyRecords.
  BlocksAhead(const KeyFile& file, const SpillBuffer& keys);

  // Before the seek for each of those keys.
  void step();

 private:
  bool is_cached(uint64_t offset) const;
  void fetch(uint64_t begin, uint64_t end) const;

  const File* file_;  // null in a bundle, whose members are small
  StoredBlockCursor blocks_;
  KeyRecordCursor keys_;
  bool has_missed_ = false;
  size_t lead_ = 0;  // keys whose blocks have been asked for, but that have not been sought
};

}  // namespace prefixsort
