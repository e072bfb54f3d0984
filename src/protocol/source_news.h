#pragma once

#include <algorithm>

#include "protocol/commands.pb.h"
#include "protocol/ids.h"

namespace prefixsort {

// Whether an attempt with this complete set may go on with it, in spite of the news.
inline bool can_keep(const Ids& sources, const pb::SetSources& news) {
  Ids readable;
  std::ranges::merge(to_ids(news.source_set()), to_ids(news.spare()), std::back_inserter(readable));
  return std::ranges::includes(readable, sources);
}

}  // namespace prefixsort
