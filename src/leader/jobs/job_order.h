#pragma once

#include <algorithm>
#include <tuple>
#include <vector>

#include "leader/records.h"

namespace prefixsort {

// Jobs of release 0.3.0 have no sequence number.
inline auto place_of(const pb::JobRecord* record) {
  return std::tuple(record->sequence(), record->submitted_unix_ms(), record->id());
}

inline std::vector<const pb::JobRecord*> oldest_first(const Records& records) {
  std::vector<const pb::JobRecord*> all;
  for (const auto& [id, record] : records.jobs()) all.push_back(&record);
  std::ranges::sort(all, {}, place_of);
  return all;
}

}  // namespace prefixsort
