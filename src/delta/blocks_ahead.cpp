#include "delta/blocks_ahead.h"

#include <fcntl.h>
#include <sys/uio.h>

#include "base/disk_call.h"
#include "format/record_file.h"

namespace prefixsort {

BlocksAhead::BlocksAhead(const KeyFile& file, const SpillBuffer& keys)
    : file_(file.index().file().medium().file()), blocks_(file.index()), keys_(keys) {}

void BlocksAhead::step() {
  constexpr size_t kLeastLead = 64;
  constexpr size_t kKeysPerTry = 16;
  constexpr uint64_t kNearBytes = 4 << 10;  // which cost less to read than another request does
  lead_ -= std::min<size_t>(lead_, 1);
  if (file_ == nullptr || lead_ >= kLeastLead) return;
  uint64_t begin = 0;
  uint64_t end = 0;
  for (; lead_ < 2 * kLeastLead && keys_.next(); ++lead_) {
    // Asking for cached blocks would add a sixth to the CPU, so until one is missing, a few are tried.
    if ((!has_missed_ && lead_ % kKeysPerTry != 0) || !blocks_.seek_key(keys_.entry().key)) continue;
    const IndexEntry& block = blocks_.entry();
    has_missed_ = has_missed_ || !is_cached(block.offset);
    if (!has_missed_) continue;
    if (end == 0 || block.offset > end + kNearBytes) fetch(std::exchange(begin, block.offset), end);
    end = block.offset + block.bytes;
  }
  fetch(begin, end);
}

bool BlocksAhead::is_cached(uint64_t offset) const {
  const DiskCall call(file_->path());
  char byte = 0;
  const iovec into{&byte, 1};
  return ::preadv2(file_->descriptor(), &into, 1, static_cast<off_t>(offset), RWF_NOWAIT) == 1;
}

void BlocksAhead::fetch(uint64_t begin, uint64_t end) const {
  if (begin >= end) return;
  const DiskCall call(file_->path());
  ::posix_fadvise(file_->descriptor(), static_cast<off_t>(begin), static_cast<off_t>(end - begin),
                  POSIX_FADV_WILLNEED);
}

}  // namespace prefixsort
