#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "base/node_id.h"
#include "log/frames.h"

namespace prefixsort {

// What a keeper of the catalogue says of the log. Only one that may vouch for a read lease may say it.
struct KeeperEnd {
  uint64_t epoch = 0;  // of its last write
  wal::Head head;
};

// Where the log ended at a moment after the keepers were asked.
struct AgreedEnd {
  uint64_t epoch = 0;
  LogPosition committed = 0;  // a quorum has the commit of all up to here
  wal::Head head;             // none beyond its end had been committed; between the two, some keepers have it
  bool is_certain() const { return committed == head.end(); }
};

// Nothing until a quorum of one epoch has answered. Further answers may make it certain.
std::optional<AgreedEnd> agree_on_end(const std::map<NodeId, KeeperEnd>& answers,
                                      const std::function<bool(const std::set<NodeId>&)>& is_write_quorum);

}  // namespace prefixsort
