#include "node/store/folder_watch.h"

#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <utility>

#include "base/disk_call.h"
#include "node/store/stored_file.h"

namespace prefixsort {
namespace {

constexpr uint32_t kOfNames = IN_CREATE | IN_DELETE | IN_MOVED_FROM | IN_MOVED_TO;

}  // namespace

FolderWatch::Changes FolderWatch::take() {
  Changes changes;
  std::array<char, 16 << 10> buffer;  // NOLINT(cppcoreguidelines-pro-type-member-init): `read` fills it
  for (ssize_t bytes = 0; is_whole_ && (bytes = ::read(events_, buffer.data(), buffer.size())) > 0;) {
    inotify_event event{};
    for (const char* at = buffer.data(); at < buffer.data() + bytes; at += sizeof(event) + event.len) {
      std::memcpy(&event, at, sizeof(event));
      note(event.wd, event.mask, event.len == 0 ? "" : at + sizeof(event), changes);
    }
  }
  if (is_whole_) return changes;
  start();
  return {.all = true};
}

void FolderWatch::note(int watch, uint32_t mask, const std::string& name, Changes& changes) {
  const auto found = jobs_.find(watch);
  if (found == jobs_.end() ||
      (found->second == kNoJob && name.empty())) {  // as when the queue has overflowed
    is_whole_ = false;
  } else if (found->second == kNoJob) {
    const std::optional<uint64_t> job = parse_job(name);
    if (job) changes.jobs.insert(*job);
    if (job) add(data_ / name, *job);
  } else if ((mask & kOfNames) != 0) {
    changes.files.emplace(found->second, name);
  } else {
    changes.jobs.insert(found->second);  // a bundle has many names
    if ((mask & IN_IGNORED) != 0) jobs_.erase(found);
  }
}

void FolderWatch::start() {
  stop();
  events_ = ::inotify_init1(IN_NONBLOCK | IN_CLOEXEC);
  is_whole_ = true;
  add(data_, kNoJob);
  const DiskCall call(data_);
  std::error_code error;
  for (std::filesystem::directory_iterator at(data_, error), end; !error && at != end; at.increment(error)) {
    if (const auto job = parse_job(at->path().filename().string())) add(at->path(), *job);
  }
  is_whole_ &= !error;
}

void FolderWatch::stop() {
  if (events_ >= 0) ::close(std::exchange(events_, -1));
  jobs_.clear();
}

void FolderWatch::add(const Path& folder, uint64_t job) {
  const DiskCall call(folder);
  const int watch =
      ::inotify_add_watch(events_, folder.c_str(), kOfNames | IN_MODIFY | IN_ATTRIB | IN_MOVE_SELF);
  if (watch >= 0) jobs_[watch] = job;
  is_whole_ &= watch >= 0 || errno == ENOENT;
}

}  // namespace prefixsort
