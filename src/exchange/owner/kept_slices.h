#pragma once

#include <map>

#include "base/spill_buffer.h"

namespace prefixsort {

// The whole slices that an attempt had received when it was stopped, because one of its origins was lost. The
// range's next attempt asks only for the others. They are on disk, since that may never come.
class KeptSlices {
 public:
  explicit KeptSlices(const SpillBudget& like)
      : no_memory_{.free_bytes = 0, .chunk_bytes = like.chunk_bytes, .folder = like.folder} {}

  void add(uint64_t source, const SpillBuffer& reply) {
    copy(reply, replies_.try_emplace(source, scratch_).first->second);
  }
  // Returns the bytes of its packets, or 0 if it has none.
  uint64_t get(uint64_t source, SpillBuffer& reply) const {
    return replies_.contains(source) ? copy(replies_.at(source), reply) : 0;
  }

 private:
  static uint64_t copy(const SpillBuffer& from, SpillBuffer& to) {
    uint64_t bytes = 0;
    for (SpillBuffer::Reader packets(from); packets.more();) {
      const std::string_view packet = packets.fields().sized();
      to.add_text(packet);
      bytes += packet.size();
    }
    to.seal();
    return bytes;
  }

  SpillBudget no_memory_;
  Scratch scratch_{no_memory_};
  std::map<uint64_t, SpillBuffer> replies_;
};

}  // namespace prefixsort
