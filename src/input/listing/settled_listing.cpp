#include "input/listing/settled_listing.h"

#include <chrono>

#include "base/error.h"
#include "input/file_status.h"
#include "input/listing/move_watch.h"
#include "s3/url.h"

namespace prefixsort {
namespace {

// Among steady arrivals, a file is missed only if another host moves it during each walk but the last.
constexpr int kMostWalks = 5;

// Of two such listings the first is kept, since readers wait for a tick from when its files were seen.
bool is_repeat(const Listing& first, const Listing& second) {
  return first.fingerprint() == second.fingerprint() && first.changes() == second.changes() &&
         first.unmatched() == second.unmatched();
}

// A new link may stand for it in a listing.
bool is_in_place(const ListedFile& file) {
  const std::optional<FileState> state = is_s3_url(file.path) ? std::nullopt : state_of(file.path);
  return state && state->changed_ns == file.changed_ns;
}

// Such a folder may have changed again, and kept its time.
bool has_fresh_folder(const Listing& listing, uint64_t began_ns) {
  for (FileList::Reader all = listing.folders(); all.next();) {
    if (all.file().changed_ns + longest_tick_ns(all.file().changed_ns) > began_ns) return true;
  }
  return false;
}

}  // namespace

uint64_t unix_ns() {
  return static_cast<uint64_t>(
      std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count());
}

std::string find_leaver(const Listing& earlier, const Listing& later, uint64_t began_ns) {
  std::string leaver;
  earlier.join(later, [&](const ListedFile* then, const ListedFile* now) {
    if (now == nullptr && leaver.empty() && std::min(then->modified_ns, then->changed_ns) < began_ns &&
        !is_in_place(*then))
      leaver = then->path;
  });
  return leaver;
}

Listing settle_listing(const std::function<Listing()>& walk, const std::optional<Listing>& earlier) {
  const uint64_t began_ns = unix_ns();
  Listing last = walk();
  if (earlier && is_repeat(*earlier, last)) return *earlier;
  if (last.is_one_look()) return last;
  std::string leaver;
  std::optional<MoveWatch> watch;  // not for still folders, since its end takes some 15 ms
  for (int walks = 2;; ++walks) {
    Listing later = walk();
    const bool may_hide_move = watch ? watch->hear() : has_fresh_folder(last, began_ns);
    if (is_repeat(last, later) && later.folder_times() == last.folder_times() && !may_hide_move) return last;
    if (leaver.empty()) leaver = find_leaver(last, later, began_ns);
    if (walks == kMostWalks) break;
    if (!watch) watch.emplace(later);
    last = std::move(later);
  }
  if (leaver.empty() && watch) leaver = watch->find_dodger(last, began_ns);
  if (!leaver.empty()) {
    fail(Fault::kBadInput,
         "input is missing or has changed: {} was moved or deleted while the files were listed; submit again "
         "once they are still",
         leaver);
  }
  return last;
}

}  // namespace prefixsort
