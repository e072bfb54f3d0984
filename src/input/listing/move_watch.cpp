#include "input/listing/move_watch.h"

#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <cstring>

#include "base/disk_call.h"
#include "input/file_status.h"
#include "input/listing/settled_listing.h"

namespace prefixsort {
namespace {

// A folder's other times change with what it holds. Not every file system knows its birth.
bool is_made_since(const std::string& path, uint64_t began_ns) {
  const DiskCall call(Storage::kInput);
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, STATX_MTIME | STATX_BTIME, &status) != 0)
    return false;
  const bool is_folder = path.ends_with('/');
  if (is_folder && (status.stx_mask & STATX_BTIME) == 0) return false;
  const statx_timestamp time = is_folder ? status.stx_btime : status.stx_mtime;
  const uint64_t made_ns = (static_cast<uint64_t>(time.tv_sec) * 1'000'000'000) + time.tv_nsec;
  return made_ns >= began_ns && made_ns <= unix_ns();
}

}  // namespace

MoveWatch::MoveWatch(Listing listing) : listing_(std::move(listing)) {
  constexpr size_t kMostFolders = 8192;  // all programs of a user share a limit
  constexpr uint32_t kEvents = IN_CREATE | IN_DELETE | IN_MOVE | IN_ONLYDIR;
  if (listing_.folder_times() == 0) return;
  events_ = File(::inotify_init1(IN_CLOEXEC | IN_NONBLOCK), "inotify");
  for (FileList::Reader all = listing_.folders(); folders_.size() < kMostFolders && all.next();) {
    const DiskCall call(Storage::kInput);
    const std::string& path = all.file().path;
    if (const int watch = ::inotify_add_watch(events_.descriptor(), path.c_str(), kEvents); watch >= 0)
      folders_.emplace(watch, path);
  }
  // A move from a folder that had no watch yet looks like an arrival.
  hear();
  names_.clear();
}

// Whether something has left that was there when the watch began.
bool MoveWatch::follow(uint32_t mask, uint32_t cookie, const std::string& path) {
  const auto [name, is_first] = names_.try_emplace(path, Holds::kArrival);
  Holds& holds = name->second;
  if ((mask & IN_MOVED_FROM) != 0 && (is_first || holds == Holds::kMover)) {
    leaving_[cookie] = path;
    holds = Holds::kNothingUntilReturn;
    return true;
  }
  const bool is_moved_here = (mask & IN_MOVED_TO) != 0;
  if (is_moved_here && leaving_.contains(cookie)) {
    names_[leaving_.extract(cookie).mapped()] = Holds::kArrival;
    holds = Holds::kMover;
  } else {
    holds = is_moved_here && holds == Holds::kNothingUntilReturn ? Holds::kMover : Holds::kArrival;
  }
  return false;
}

bool MoveWatch::hear() {
  int queued_bytes = 0;
  if (folders_.empty() || ::ioctl(events_.descriptor(), FIONREAD, &queued_bytes) != 0) return false;
  std::string bytes(static_cast<size_t>(queued_bytes), '\0');
  bytes.resize(std::max<ssize_t>(::read(events_.descriptor(), bytes.data(), bytes.size()), 0));
  bool has_leaver = false;
  inotify_event event{};
  for (size_t at = 0; at < bytes.size(); at += sizeof event + event.len) {
    std::memcpy(&event, &bytes[at], sizeof event);
    if (event.len == 0) continue;
    const bool is_folder = (event.mask & IN_ISDIR) != 0;
    for (auto [folder, end] = folders_.equal_range(event.wd); folder != end; ++folder) {
      const std::string path = folder->second + &bytes[at + sizeof event] + (is_folder ? "/" : "");
      const bool matches = listing_.could_have(path);
      // The kernel reports a link to a folder as it does a file.
      if (!matches && (is_folder || !listing_.could_have(path + "/"))) continue;
      has_leaver |= follow(event.mask, event.cookie, path);
      // A folder that is deleted was empty.
      has_leaver |= matches && (event.mask & (IN_MOVED_FROM | (is_folder ? 0 : IN_DELETE))) != 0;
    }
  }
  return has_leaver;
}

// As a walk would note them. One that moves on during the look is looked for again.
std::vector<ListedFile> MoveWatch::old_movers(uint64_t began_ns) {
  constexpr int kMostLooks = 100;
  std::vector<ListedFile> movers;
  bool has_missed = true;
  for (int looks = 0; has_missed && looks < kMostLooks && (looks == 0 || hear()); ++looks) {
    has_missed = false;
    for (const auto& [path, holds] : names_) {
      if (holds != Holds::kMover) continue;
      struct stat status{};
      const bool is_there = ask_status(AT_FDCWD, path.c_str(), 0, status);
      has_missed |= !is_there;
      const std::string name = S_ISDIR(status.st_mode) && !path.ends_with('/') ? path + "/" : path;
      if (is_there && listing_.could_have(name) && !is_made_since(path, began_ns))
        movers.push_back(listed_file(name, status));
    }
  }
  return movers;
}

std::string MoveWatch::find_dodger(const Listing& walk, uint64_t began_ns) {
  // By inode, since the walk may have it under an earlier name, or under a link's.
  std::map<std::pair<uint64_t, uint64_t>, std::string> unseen;
  for (const ListedFile& mover : old_movers(began_ns)) unseen[{mover.device, mover.inode}] = mover.path;
  for (FileList::Reader all(walk.stored(), 0, walk.stored().end()); !unseen.empty() && all.next();)
    unseen.erase({all.file().device, all.file().inode});
  return unseen.empty() ? "" : unseen.begin()->second;
}

}  // namespace prefixsort
