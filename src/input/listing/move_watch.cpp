#include "input/listing/move_watch.h"

#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <cstring>

#include "base/disk_call.h"

namespace prefixsort {
namespace {

bool is_link(const std::string& path) {
  const DiskCall call(Storage::kInput);
  std::error_code absent;
  return std::filesystem::is_symlink(path, absent);
}

}  // namespace

MoveWatch::MoveWatch(const Listing& listing) {
  constexpr size_t kMostFolders = 8192;  // all programs of a user share a limit
  constexpr uint32_t kEvents = IN_CREATE | IN_DELETE | IN_MOVE | IN_ONLYDIR;
  if (listing.folder_times() == 0) return;
  events_ = File(::inotify_init1(IN_CLOEXEC | IN_NONBLOCK), "inotify");
  for (FileList::Reader all = listing.folders(); folders_.size() < kMostFolders && all.next();) {
    const DiskCall call(Storage::kInput);
    const std::string& path = all.file().path;
    if (const int watch = ::inotify_add_watch(events_.descriptor(), path.c_str(), kEvents); watch >= 0)
      folders_.emplace(watch, path);
  }
  // A move from a folder that had no watch yet looks like an arrival.
  hear(listing);
  arrivals_.clear();
}

void MoveWatch::follow_rename(uint32_t mask, uint32_t cookie, const std::string& path) {
  const auto earlier = renamed_.extract(path);
  if ((mask & IN_MOVED_FROM) != 0 && (earlier || !arrivals_.contains(path)))
    leaving_[cookie] = earlier ? earlier.mapped() : path;
  if ((mask & IN_MOVED_TO) != 0 && leaving_.contains(cookie))
    renamed_[path] = leaving_.extract(cookie).mapped();
}

// The first name of one that the walk did not show. Any that it showed is no longer followed.
std::string MoveWatch::find_moved_link(const Listing& walk_before) {
  std::map<std::string, std::string> links;  // their latest names, by their first
  for (const auto& [latest, first] : renamed_) {
    if (is_link(latest)) links[first] = latest;
  }
  for (FileList::Reader all(walk_before.stored(), 0, walk_before.stored().end());
       !links.empty() && all.next();) {
    const std::string& path = all.file().path;
    if (const auto seen = links.extract(path.substr(0, path.size() - (path.ends_with('/') ? 1 : 0))))
      renamed_.erase(seen.mapped());
  }
  return links.empty() ? "" : links.begin()->first;
}

MoveWatch::Heard MoveWatch::hear(const Listing& walk_before) {
  int queued_bytes = 0;
  if (folders_.empty() || ::ioctl(events_.descriptor(), FIONREAD, &queued_bytes) != 0) return {};
  std::string bytes(static_cast<size_t>(queued_bytes), '\0');
  bytes.resize(std::max<ssize_t>(::read(events_.descriptor(), bytes.data(), bytes.size()), 0));
  Heard heard;
  std::set<std::string> leavers;
  inotify_event event{};
  for (size_t at = 0; at < bytes.size(); at += sizeof event + event.len) {
    std::memcpy(&event, &bytes[at], sizeof event);
    const bool is_folder = (event.mask & IN_ISDIR) != 0;
    // A folder that is deleted was empty.
    if (event.len == 0 || (is_folder && (event.mask & IN_DELETE) != 0)) continue;
    for (auto [folder, end] = folders_.equal_range(event.wd); folder != end; ++folder) {
      std::string path = folder->second + &bytes[at + sizeof event] + (is_folder ? "/" : "");
      const bool matches = walk_before.could_have(path);
      // The kernel reports a link to a folder as it does a file.
      if (!matches && (is_folder || !walk_before.could_have(path + "/"))) continue;
      if (!is_folder) follow_rename(event.mask, event.cookie, path);
      const bool has_come = (event.mask & (IN_CREATE | IN_MOVED_TO)) != 0;
      if (!matches && !has_come) continue;
      heard.has_leaver |= !has_come;
      if (!arrivals_.contains(path)) (has_come ? arrivals_ : leavers).insert(std::move(path));
    }
  }
  heard.unseen = find_moved_link(walk_before);
  heard.has_leaver |= !heard.unseen.empty();
  if (leavers.empty()) return heard;
  for (FileList::Reader all(walk_before.stored(), 0, walk_before.stored().end()); all.next();)
    leavers.erase(all.file().path);
  // A listing leaves out a second name of a file, and a writer may renew such a link with each arrival.
  std::erase_if(leavers, is_link);
  if (!leavers.empty()) heard.unseen = *leavers.begin();
  return heard;
}

}  // namespace prefixsort
