#pragma once

#include <algorithm>

#include "protocol/messages.pb.h"

namespace prefixsort {

// Whether the disks have refused every copy for `patience_ms` out of the last `waited_ms`. Only a new refusal
// can make that true, so it does not matter how long a copy takes to arrive or to fail.
inline bool has_lasted(const pb::DiskRefusal& refusal, int64_t waited_ms, int64_t patience_ms) {
  return std::min(refusal.lasted_ms(), waited_ms - refusal.ended_ago_ms()) > patience_ms;
}

inline void keep_longer(pb::DiskRefusal& kept, const pb::DiskRefusal& other) {
  if (other.lasted_ms() > kept.lasted_ms()) kept = other;
}

}  // namespace prefixsort
