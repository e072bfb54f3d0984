#include "input/input_file.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>

#include "base/disk_call.h"
#include "base/error.h"

namespace prefixsort {

InputFile::InputFile(const S3Object& object)
    : file_(-1, object.url.text()), object_(std::make_unique<Object>(ObjectReader(object))) {}

// FUSE asks its server even to close a file that was only read.
InputFile::~InputFile() {
  const DiskCall call(Storage::kInput);
  const File closing = std::move(file_);
}

uint64_t InputFile::size() const {
  const DiskCall call(Storage::kInput);
  return object_ ? object_->reader.object().bytes : file_.size();
}

Compression InputFile::compression() const {
  return detect_compression(read_at(0, std::min<uint64_t>(size(), kHeadBytes)), path().native());
}

InputFile InputFile::duplicate() const {
  const int twin = ::fcntl(descriptor(), F_DUPFD_CLOEXEC, 0);
  if (twin < 0) fail(Fault::kDisk, "cannot read {}: {}", path().string(), describe_errno(errno));
  InputFile copy = File(twin, path());
  copy.state_ = state_;
  copy.mapped_writes_ = mapped_writes_;
  copy.is_new_on_server_ = is_new_on_server_;
  copy.writers_ = writers_;
  return copy;
}

void InputFile::fix_state(std::optional<FileState> state, bool may_watch) {
  if (object_ || state_) return;
  state_ = state ? state : state_of(descriptor());
  if (!state_) return;
  await_next_tick(*state_);
  await_writers(descriptor());
  mapped_writes_ = find_mapped_writes(descriptor());
  // Ending a watch can take the kernel as long as reading so much again.
  constexpr uint64_t kLeastWatchedBytes = 16 << 20;
  if (may_watch && may_change_unseen() && size() >= kLeastWatchedBytes)
    writers_ = WriterWatch::start(descriptor());
  check_unchanged();
  is_new_on_server_ = may_watch && may_be_mapped_on_server(descriptor(), state_->changed_ns) &&
                      compression() == Compression::kNone;
}

void InputFile::drop_cache() const {
  const DiskCall call(Storage::kInput);
  if (is_new_on_server_) ::posix_fadvise(descriptor(), 0, 0, POSIX_FADV_DONTNEED);
}

void InputFile::check_unchanged() const {
  if (object_) object_->reader.verify();
  if (state_ && state_of(descriptor()) != state_) refuse_changed(path().native());
  if (writers_ && writers_->has_seen_writer(descriptor())) {
    fail(
        Fault::kBadInput,
        "{} was opened for writing, and may have changed while the job ran; submit again once it is complete",
        path().string());
  }
  if (!writers_ && mapped_writes_ != MappedWrites::kShowInTimes &&
      find_mapped_writes(descriptor()) == MappedWrites::kFound)
    fail(
        Fault::kBadInput,
        "a program has {} mapped for writing, where a change would not show; submit again once it has let go",
        path().string());
}

void InputFile::read_at(uint64_t offset, char* out, size_t size, uint64_t read_on_to) const {
  if (!object_) {
    const DiskCall call(Storage::kInput);
    return file_.read_at(offset, out, size);
  }
  if (offset + size > kHeadBytes) return object_->reader.read(offset, out, size, read_on_to);
  if (object_->head.empty()) {
    std::string head(std::min<uint64_t>(kHeadBytes, this->size()), '\0');
    object_->reader.read(0, head.data(), head.size(), 0);
    object_->head = std::move(head);
  }
  object_->head.copy(out, size, offset);
}

std::string InputFile::read_at(uint64_t offset, size_t size) const {
  std::string bytes(size, '\0');
  read_at(offset, bytes.data(), size);
  return bytes;
}

}  // namespace prefixsort
