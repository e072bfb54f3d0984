#pragma once

#include <map>
#include <set>

#include "input/listing/listing.h"

namespace prefixsort {

// Hears from the kernel when a name that the patterns match leaves one of a listing's folders, which shows a
// file that is moved past every walk. It hears nothing of other hosts' moves, nor beyond the kernel's limits.
class MoveWatch {
 public:
  struct Heard {
    bool has_leaver = false;
    std::string unseen;  // one that was there when the watch began, and that the walk before did not show
  };

  explicit MoveWatch(const Listing& listing);

  // Since the last call.
  Heard hear(const Listing& walk_before);

 private:
  File events_;
  std::multimap<int, std::string> folders_;  // by watch
  std::set<std::string> arrivals_;
};

}  // namespace prefixsort
