#include "delta/blocks_ahead.h"

#include <fcntl.h>

#include "base/disk_call.h"
#include "format/record_file.h"

namespace prefixsort {

BlocksAhead::BlocksAhead(const KeyFile& file, const SpillBuffer& keys)
    : file_(file.index().file().medium().file()), blocks_(file.index()), keys_(keys) {}

void BlocksAhead::step() {
  constexpr size_t kLeastLead = 64;
  constexpr uint64_t kNearBytes = 4 << 10;  // which cost less to read than another request does
  if (file_ == nullptr || (lead_ > 0 && --lead_ >= kLeastLead)) return;
  uint64_t begin = 0;
  uint64_t end = 0;
  for (; lead_ < 2 * kLeastLead && keys_.next() && blocks_.seek_key(keys_.entry().key); ++lead_) {
    const IndexEntry& block = blocks_.entry();
    if (end == 0 || block.offset > end + kNearBytes) fetch(std::exchange(begin, block.offset), end);
    end = block.offset + block.bytes;
  }
  fetch(begin, end);
}

void BlocksAhead::fetch(uint64_t begin, uint64_t end) const {
  if (begin >= end) return;
  const DiskCall call(file_->path());
  ::posix_fadvise(file_->descriptor(), static_cast<off_t>(begin), static_cast<off_t>(end - begin),
                  POSIX_FADV_WILLNEED);
}

}  // namespace prefixsort
