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
  void follow_rename(uint32_t mask, uint32_t cookie, const std::string& path);
  std::string find_moved_link(const Listing& walk_before);

  File events_;
  std::multimap<int, std::string> folders_;  // by watch
  std::set<std::string> arrivals_;
  // The first names of what was there when the watch began and has been renamed, other than folders.
  std::map<uint32_t, std::string> leaving_;     // by the kernel's cookie
  std::map<std::string, std::string> renamed_;  // by the latest name
};

}  // namespace prefixsort
