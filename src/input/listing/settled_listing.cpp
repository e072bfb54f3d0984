#include "input/listing/settled_listing.h"

#include <chrono>

#include "base/error.h"
#include "input/file_status.h"
#include "s3/url.h"

namespace prefixsort {
namespace {

// Among steady arrivals, a file is missed only if it moves during each walk but the last.
constexpr int kMostWalks = 5;

uint64_t now_ns() {
  return static_cast<uint64_t>(
      std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count());
}

TimedListing time_walk(const std::function<Listing()>& walk) {
  const uint64_t began_ns = now_ns();
  return {walk(), began_ns, now_ns()};
}

// A new link may stand for it in a listing.
bool is_in_place(const ListedFile& file) {
  const std::optional<FileState> state = is_s3_url(file.path) ? std::nullopt : state_of(file.path);
  return state && state->changed_ns == file.changed_ns;
}

// The path of a file that has left, or nothing. What was written since `began_ns` is an arrival, which may
// have had a name for the meantime.
std::string find_leaver(const Listing& earlier, const Listing& later, uint64_t began_ns) {
  FileList::Reader now = later.reader();
  bool has_more = now.next();
  for (FileList::Reader then = earlier.reader(); then.next();) {
    const ListedFile& file = then.file();
    while (has_more && now.file().path < file.path) has_more = now.next();
    if (has_more && now.file().path == file.path) continue;
    if (std::min(file.modified_ns, file.changed_ns) < began_ns && !is_in_place(file)) return file.path;
  }
  return {};
}

}  // namespace

TimedListing settle_listing(const std::function<Listing()>& walk) {
  TimedListing earlier = time_walk(walk);
  if (earlier.files.is_one_look()) return earlier;
  const uint64_t began_ns = earlier.began_ns;
  std::string leaver;
  for (int walks = 2;; ++walks) {
    TimedListing later = time_walk(walk);
    if (later.files.fingerprint() == earlier.files.fingerprint() &&
        later.files.folder_times() == earlier.files.folder_times())
      return later;
    if (leaver.empty()) leaver = find_leaver(earlier.files, later.files, began_ns);
    if (walks == kMostWalks) break;
    earlier = std::move(later);
  }
  if (!leaver.empty()) {
    fail(Fault::kBadInput,
         "input is missing or has changed: {} was moved or deleted while the files were listed; submit again "
         "once they are still",
         leaver);
  }
  return earlier;
}

}  // namespace prefixsort
