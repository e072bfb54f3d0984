// file  = checksum of the rest | Unix time of saving, in ms | entries
// entry = job | kind | id | serial | age at that time, in ms | hash of the status, or 0
//
// Each is 8 bytes, little-endian. The checksum's seed is the format's version.
#include "node/store/check_log.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/checksum.h"
#include "base/disk_call.h"
#include "base/error.h"
#include "base/haste.h"

namespace prefixsort {
namespace {

constexpr uint64_t kVersion = 1;
constexpr size_t kHeadWords = 2;
constexpr size_t kEntryWords = 6;

std::string_view bytes_of(std::span<const uint64_t> words) {
  return {reinterpret_cast<const char*>(words.data()), words.size_bytes()};
}

void append(std::vector<uint64_t>& words, auto... values) {
  (words.push_back(static_cast<uint64_t>(values)), ...);
}

}  // namespace

InodeStatus InodeStatus::of(std::span<const Path> paths) {
  const int64_t now_ms = unix_ms();
  std::vector<uint64_t> words;
  int64_t oldest_ms = now_ms;
  for (const Path& path : paths) {
    const DiskCall call(path);
    struct stat inode{};
    if (::stat(path.c_str(), &inode) != 0) return {0, now_ms};
    const int64_t written_ms = (inode.st_mtim.tv_sec * 1000) + (inode.st_mtim.tv_nsec / 1'000'000);
    const int64_t tick_ms = inode.st_mtim.tv_nsec == 0 ? 2000 : 20;  // of the file system's clock, at most
    if (std::abs(now_ms - written_ms) <= tick_ms) return {0, now_ms};
    oldest_ms = std::min(oldest_ms, written_ms);
    if (inode.st_nlink > 1) inode.st_ctim = {};  // which moves whenever another of its names does
    append(words, inode.st_dev, inode.st_ino, inode.st_size, inode.st_mtim.tv_sec, inode.st_mtim.tv_nsec,
           inode.st_ctim.tv_sec, inode.st_ctim.tv_nsec);
  }
  return {checksum(bytes_of(words)), oldest_ms};
}

void InodeStatus::backdate(const File& draft) {
  const DiskCall call(draft.path());
  const std::array<timespec, 2> times{{{0, UTIME_OMIT}, {(unix_ms() / 1000) - 3, 1}}};
  ::futimens(draft.descriptor(), times.data());
}

CheckLog::CheckLog(Path path, Clocks clocks) : path_(std::move(path)), clocks_(std::move(clocks)) {
  try {
    load();
  } catch (const Error&) {
    entries_.clear();
  }
}

// Follows the wall clock forwards, as after a suspend, but never back. So a jump can only make checks older.
int64_t CheckLog::now_ms() {
  const int64_t steady = clocks_.steady();
  wall_lead_ms_ = std::max(wall_lead_ms_, clocks_.wall() - steady);
  return steady + wall_lead_ms_;
}

void CheckLog::load() {
  const std::string bytes = read_file(path_);
  std::vector<uint64_t> words(bytes.size() / sizeof(uint64_t));
  if (words.size() % kEntryWords != kHeadWords) return;
  std::memcpy(words.data(), bytes.data(), words.size() * sizeof(uint64_t));
  if (words[0] != checksum(bytes_of(std::span(words).subspan(1)), kVersion)) return;
  // If the clock has gone back, the ages give only the scrubber's order.
  const int64_t away_ms = clocks_.wall() - static_cast<int64_t>(words[1]);
  const int64_t saved_ms = now_ms() - (away_ms < 0 ? kLongestCheckPeriodMs : away_ms);
  has_changed_ = away_ms < 0;
  for (auto entry = std::span(words).subspan(kHeadWords); !entry.empty();
       entry = entry.subspan(kEntryWords)) {
    const FileKey file(entry[0], static_cast<pb::Kind>(entry[1]), entry[2], entry[3]);
    entries_[file] = {saved_ms - static_cast<int64_t>(entry[4]), entry[5]};
    oldest_ms_ = std::min(oldest_ms_, entries_[file].at_ms);
  }
}

void CheckLog::save(const Path& draft) {
  std::unique_lock lock(mutex_);
  if (!std::exchange(has_changed_, false)) return;
  std::vector<uint64_t> words;
  append(words, 0, clocks_.wall());
  for (const int64_t now = now_ms(); const auto& [file, entry] : entries_) {
    const auto [job, kind, id, serial] = file;
    append(words, job, kind, id, serial, now - entry.at_ms, entry.passed_as);
  }
  lock.unlock();
  words[0] = checksum(bytes_of(std::span(words).subspan(1)), kVersion);
  try {
    File::create(draft).write_at(0, bytes_of(words));
    std::filesystem::rename(draft, path_);
  } catch (const std::exception&) {
    lock.lock();
    has_changed_ = true;
  }
}

void CheckLog::note_check(const FileKey& file, InodeStatus status) {
  const std::lock_guard lock(mutex_);
  entries_[file] = {now_ms(), status.hash};
  oldest_ms_ = std::min(oldest_ms_, entries_[file].at_ms);
  has_changed_ = true;
}

void CheckLog::note_rename(const FileKey& file, InodeStatus before, InodeStatus after) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(file);
  if (found == entries_.end() || before.hash == 0 || found->second.passed_as != before.hash ||
      before.written_unix_ms != after.written_unix_ms)
    return;
  found->second.passed_as = after.hash;
  has_changed_ = true;
}

bool CheckLog::vouches_for(const FileKey& file, InodeStatus status) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(file);
  return found != entries_.end() && status.hash != 0 && found->second.passed_as == status.hash &&
         now_ms() - found->second.at_ms < hastened(kLongestCheckPeriodMs);
}

bool CheckLog::has_overdue() {
  const std::lock_guard lock(mutex_);
  return oldest_ms_ <= now_ms() - hastened(kLongestCheckPeriodMs);
}

int64_t CheckLog::age_ms(const FileKey& file, std::span<const Path> paths) {
  std::unique_lock lock(mutex_);
  if (!entries_.contains(file)) {
    lock.unlock();
    const int64_t written_ms = InodeStatus::of(paths).written_unix_ms;
    lock.lock();
    entries_.try_emplace(file, Entry{now_ms() - std::max<int64_t>(0, clocks_.wall() - written_ms)});
  }
  return now_ms() - entries_.at(file).at_ms;
}

void CheckLog::keep_only(std::span<const FileKey> sorted_files) {
  const std::lock_guard lock(mutex_);
  const auto is_gone = [&](const auto& entry) {
    return !std::ranges::binary_search(sorted_files, entry.first);
  };
  if (erase_if(entries_, is_gone) > 0) has_changed_ = true;
  oldest_ms_ = INT64_MAX;
  for (const auto& [file, entry] : entries_) {
    if (entry.passed_as != 0) oldest_ms_ = std::min(oldest_ms_, entry.at_ms);
  }
}

}  // namespace prefixsort
