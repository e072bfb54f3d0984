#include "input/file_source.h"

#include <libdeflate.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/disk_call.h"
#include "base/error.h"
#include "input/decoding/compression.h"
#include "input/decoding/foreign_formats.h"
#include "strings/entry.h"

namespace prefixsort {
namespace {

constexpr size_t kScanBytes = 4096;

}  // namespace

FileSource::FileSource(InputFile file, std::function<void(uint64_t)> note_read)
    : file_(std::move(file)), note_read_(std::move(note_read)) {
  {
    const DiskCall call(Storage::kInput);
    struct stat status{};
    seekable_ = ::fstat(file_.descriptor(), &status) == 0 && S_ISREG(status.st_mode);
  }
  if (seekable_) origin_ = static_cast<uint64_t>(::lseek(file_.descriptor(), 0, SEEK_CUR));
  seekable_ = seekable_ || file_.is_object();
  head_ = read_head([this](size_t offset, size_t size) { return peek(offset, size); });
  if (head_.size() < kHeadBytes) end_ = head_.size();
}

void FileSource::keep_lines(uint64_t begin, uint64_t end) {
  if (begin == 0 && end == UINT64_MAX) return;
  invariant(seekable_, "only a regular file is cut into pieces");
  position_ = begin_ = line_start(begin, end);
  // The search stops one byte past the longest key, which is enough for the reader to refuse it.
  const bool has_last_line = begin_ < end && end != UINT64_MAX;
  end_ = has_last_line ? line_start(end, end + kMaxKeyBytes + 1) : end;
}

size_t FileSource::read(char* out, size_t size) {
  if (position_ >= end_) {
    check_unchanged();
    return 0;
  }
  size = std::min(size, end_ - position_);
  const size_t got =
      position_ < head_.size() ? head_.copy(out, size, position_) : read_once(position_, out, size, end_);
  if (watcher_) watcher_(position_, {out, got});
  if (file_.needs_second_read()) crc_ = libdeflate_crc32(crc_, out, got);
  position_ += got;
  if (got == 0) {
    check_unchanged();
    end_ = position_;
  }
  if (note_read_) note_read_(origin_ + position_);
  return got;
}

void FileSource::check_unchanged() const {
  constexpr uint64_t kStepBytes = uint64_t{256} << 10;
  file_.check_unchanged();
  if (!file_.needs_second_read()) return;
  file_.drop_cache();
  uint32_t crc = 0;
  for (uint64_t at = begin_; at < position_; at += kStepBytes) {
    const std::string bytes = peek(at, std::min(kStepBytes, position_ - at));
    crc = libdeflate_crc32(crc, bytes.data(), bytes.size());
  }
  if (crc != crc_) refuse_changed(name());
}

std::string FileSource::peek(uint64_t offset, size_t size) const {
  std::string bytes(size, '\0');
  size_t done = 0;
  while (done < size) {
    const size_t got = read_once(offset + done, bytes.data() + done, size - done, 0);
    if (got == 0) break;
    done += got;
  }
  bytes.resize(done);
  return bytes;
}

uint64_t FileSource::line_start(uint64_t offset, uint64_t limit) const {
  if (offset == 0) return 0;
  for (uint64_t at = offset - 1; at < limit; at += kScanBytes) {
    const std::string bytes = peek(at, kScanBytes);
    const size_t line_end = bytes.find('\n');
    if (line_end != std::string::npos) return std::min(limit, at + line_end + 1);
    if (bytes.size() < kScanBytes) return std::min(limit, std::max(offset, at + bytes.size()));
  }
  return limit;
}

uint64_t FileSource::count_lines_before(uint64_t offset) const {
  constexpr uint64_t kStepBytes = uint64_t{256} << 10;
  uint64_t lines = 0;
  for (uint64_t at = 0; at < offset; at += kStepBytes)
    lines += count_line_ends(peek(at, std::min(kStepBytes, offset - at)));
  return lines;
}

size_t FileSource::read_once(uint64_t offset, char* out, size_t size, uint64_t read_on_to) const {
  if (file_.is_object()) {
    size = std::min(size, file_.size() - std::min(offset, file_.size()));
    if (size > 0) file_.read_at(offset, out, size, read_on_to);
    return size;
  }
  while (true) {
    const DiskCall call(seekable_ ? Storage::kInput : Storage::kOther);  // a pipe may rightly be silent
    const ssize_t got = seekable_
                            ? ::pread(file_.descriptor(), out, size, static_cast<off_t>(origin_ + offset))
                            : ::read(file_.descriptor(), out, size);
    if (got >= 0) return static_cast<size_t>(got);
    const int number = errno;
    if (number == EINTR) continue;
    fail(number == EISDIR ? Fault::kBadInput : Fault::kDisk, "cannot read {}: {}", name(),
         describe_errno(number));
  }
}

uint64_t count_line_ends(std::string_view bytes) {
  // A one-byte counter for each short stretch lets the compiler use full-width vectors.
  constexpr size_t kStretchBytes = 192;
  uint64_t count = 0;
  for (; bytes.size() >= kStretchBytes; bytes.remove_prefix(kStretchBytes)) {
    uint8_t found = 0;
    for (size_t i = 0; i < kStretchBytes; ++i) found += static_cast<uint8_t>(bytes[i] == '\n');
    count += found;
  }
  return count + static_cast<uint64_t>(std::ranges::count(bytes, '\n'));
}

}  // namespace prefixsort
