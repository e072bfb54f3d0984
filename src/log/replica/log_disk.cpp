#include "log/replica/log_disk.h"

#include <unistd.h>

#include <charconv>
#include <utility>

#include "base/disk_call.h"
#include "base/error.h"

namespace prefixsort {
namespace {

// A sync that changes no size or extent needs no commit of the file system's journal, which takes as long
// again, and longer beside other writers. So small writes go into zeros that were written ahead.
constexpr size_t kZeroedBytes = size_t{512} << 10;
constexpr size_t kSmallWriteBytes = kZeroedBytes / 8;

void sync_data(const File& file) {
  const DiskCall call(file.path(), true);
  if (::fdatasync(file.descriptor()) != 0)
    fail(Fault::kDisk, "cannot sync {}: {}", file.path().string(), describe_errno(errno));
}

}  // namespace

Path LogFolder::path_of(LogFileId file) const {
  return folder_ / fmt::format("{}-{}", file.epoch, file.serial);
}

void LogFolder::write(LogFileId file, uint64_t offset, std::string_view bytes) {
  // It is kept open only after a success. A first write may be to a file that was lost meanwhile.
  File open = std::exchange(open_, File());
  const bool is_other = !open.is_open() || open_id_ != file || offset == 0;
  if (is_other) {
    make_folder(folder_);
    open = File::open_for_writing(path_of(file));
    open_bytes_ = open.size();
  }
  if (offset > open_bytes_) fail(Fault::kMissing, "{} has lost its end", open.path().string());
  open.write_at(offset, bytes);
  if (const uint64_t end = offset + bytes.size(); end > open_bytes_) {
    const std::string zeros(bytes.size() <= kSmallWriteBytes ? kZeroedBytes : 0, '\0');
    open.write_at(end, zeros);
    open_bytes_ = end + zeros.size();
  }
  sync_data(open);
  if (offset == 0) sync_folder(folder_);
  open_ = std::move(open);
  open_id_ = file;
}

std::string LogFolder::read(LogFileId file, uint64_t offset, size_t size) {
  const File opened = File::open(path_of(file));
  const uint64_t total_bytes = opened.size();
  return opened.read_at(offset, std::min(size, total_bytes - std::min(offset, total_bytes)));
}

void LogFolder::settle(LogFileId file) {
  const File opened = File::open(path_of(file));
  opened.sync();
  sync_folder(folder_);
  opened.drop_cache();
}

std::vector<LogFileId> LogFolder::list() {
  std::vector<LogFileId> files;
  if (!exists(folder_)) return files;
  for (const Path& path : std::filesystem::directory_iterator(folder_)) {
    const std::string name = path.filename();
    const char* end = name.data() + name.size();
    LogFileId file;
    if (const char* dash = std::from_chars(name.data(), end, file.epoch).ptr; dash != end)
      std::from_chars(dash + 1, end, file.serial);
    if (path_of(file) == path) files.push_back(file);
  }
  return files;
}

void LogFolder::remove(LogFileId file) {
  if (open_id_ == file) open_ = File();
  std::filesystem::remove(path_of(file));
}

}  // namespace prefixsort
