#pragma once

#include <map>

#include "input/listing/listing.h"

namespace prefixsort {

// Hears from the kernel how names that the patterns match move among a listing's folders, which shows a file
// that is moved past every walk. It hears nothing of other hosts' moves, nor beyond the kernel's limits.
class MoveWatch {
 public:
  explicit MoveWatch(Listing listing);

  // Whether a name has left since the last call.
  bool hear();
  // Something that was input when the watch began, has moved and still is, but that `walk` lacks. Like what
  // has left for good, what was made after `began_ns` is not owed to the job.
  std::string find_dodger(const Listing& walk, uint64_t began_ns);

 private:
  // What a name has. One that is not noted has what it had when the watch began.
  enum class Holds : uint8_t { kArrival, kMover, kNothingUntilReturn };

  bool follow(uint32_t mask, uint32_t cookie, const std::string& path);
  std::vector<ListedFile> old_movers(uint64_t began_ns);

  Listing listing_;
  File events_;
  std::multimap<int, std::string> folders_;  // by watch
  std::map<std::string, Holds> names_;
  std::map<uint32_t, std::string> leaving_;  // by the kernel's cookie
};

}  // namespace prefixsort
