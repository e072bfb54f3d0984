#pragma once

#include "catalog/keepers/quorum.h"
#include "log/frames.h"

namespace prefixsort {

// Where the log ended at a moment after the keepers were asked.
struct AgreedEnd {
  uint64_t epoch = 0;
  LogPosition committed = 0;  // a quorum has the commit of all up to here
  wal::Head head;             // none beyond its end had been committed; between the two, some keepers have it
};

// Takes answers to `Catalog::ask_for_log_head`. Nothing until a quorum of one term has answered. Further
// answers may bring the two ends together.
std::optional<AgreedEnd> agree_on_end(const KeeperAnswers& answers);

}  // namespace prefixsort
