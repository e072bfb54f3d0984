#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/file.h"
#include "input/decoding/compression.h"
#include "input/file_status.h"
#include "input/mapped_writes.h"
#include "s3/object_reader.h"

namespace prefixsort {

// A user's file or pipe, or one version of an S3 object. An object is for one thread at a time.
class InputFile {
 public:
  InputFile() = default;
  InputFile(File file) : file_(std::move(file)) {}  // NOLINT(google-explicit-constructor)
  explicit InputFile(const S3Object& object);
  InputFile(InputFile&&) = default;
  InputFile& operator=(InputFile&&) = default;
  ~InputFile();

  bool is_object() const { return object_ != nullptr; }
  int descriptor() const { return file_.descriptor(); }  // negative for an object
  const Path& path() const { return file_.path(); }
  uint64_t size() const;
  Compression compression() const;  // not for a pipe
  InputFile duplicate() const;      // not for an object

  // Binds a regular file to one state: the given one, or else the present one, unless it is bound already.
  // Throws kBadInput if it has another. An object needs none of this: each read names its version.
  void fix_state(std::optional<FileState> state = std::nullopt, bool may_watch = true);
  // For whoever has read what it needs. Throws kBadInput if the file has left that state, and
  // kFailed if an object was damaged on its way.
  void check_unchanged() const;
  // An object calls `check` between all of its downloads' steps, and that may throw to stop them.
  void stop_by(std::function<void()> check) {
    if (object_) object_->reader.stop_by(std::move(check));
  }
  void trust_long_ranges(bool trusts) const {
    if (object_) object_->reader.trust_long_ranges(trusts);
  }
  // After `check_unchanged`: whether it is an object that was read whole, and had no checksum to compare.
  bool is_unchecked() const { return object_ && object_->reader.is_unchecked(); }
  // Then its times do not show every change.
  bool may_change_unseen() const { return mapped_writes_ == MappedWrites::kUnknown; }
  // Nor does `check_unchanged`, while it is open.
  bool needs_second_read() const { return is_new_on_server_ || (may_change_unseen() && !writers_); }
  // Makes the next read ask the file's server, if it has one.
  void drop_cache() const;
  // For a reader that checks its bytes.
  void trust_times() {
    mapped_writes_ = MappedWrites::kShowInTimes;
    is_new_on_server_ = false;
  }

  // Reads exactly `size` bytes. A caller that will read on from there says how far, to save requests.
  void read_at(uint64_t offset, char* out, size_t size, uint64_t read_on_to = 0) const;
  std::string read_at(uint64_t offset, size_t size) const;

 private:
  struct Object {
    ObjectReader reader;
    std::string head;  // several steps look at it
  };

  File file_;
  std::optional<FileState> state_;
  MappedWrites mapped_writes_ = MappedWrites::kShowInTimes;
  bool is_new_on_server_ = false;  // and plain, since a blend of compressed data fails its own checks
  std::shared_ptr<WriterWatch> writers_;
  std::unique_ptr<Object> object_;
};

}  // namespace prefixsort
