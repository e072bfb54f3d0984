#include "format/medium.h"

#include <fcntl.h>
#include <unistd.h>

#include <optional>

#include "base/direct_io.h"
#include "base/error.h"

namespace prefixsort {
namespace {

constexpr uint64_t kLeastAllocatedBytes = 1 << 20;
constexpr uint64_t kAllocatedAheadBytes = 4 << 20;

class FileMedium : public Medium {
 public:
  FileMedium(File file, BytesAreCheap bytes_are_cheap)
      : file_(std::move(file)), bytes_are_cheap_(std::move(bytes_are_cheap)) {
    if (file_.should_bypass_cache() && is_on_block_device(file_.descriptor()) && !disk_pace::is_slow())
      direct_.emplace(file_);
  }

  const Path& path() const override { return file_.path(); }
  const File* file() const override { return &file_; }
  uint64_t size() const override { return file_.size(); }
  void read_at(uint64_t offset, char* out, size_t size) const override { file_.read_at(offset, out, size); }

  void append(std::string_view bytes) override {
    if (direct_) return direct_->append(bytes);
    if (end_ + bytes.size() > allocated_end_) allocate_up_to(end_ + bytes.size() + kAllocatedAheadBytes);
    file_.write_at(end_, bytes);
    end_ += bytes.size();
  }

  void finish() override {
    if (direct_) return direct_->finish();
    // Cutting the file to its own size frees the blocks past its end.
    if (allocated_end_ > kLeastAllocatedBytes)
      static_cast<void>(::ftruncate(file_.descriptor(), static_cast<off_t>(end_)));
  }

  void start_sync() override {
    if (!bypasses_cache()) file_.start_sync();
  }
  bool bypasses_cache() const override { return direct_ && direct_->is_direct(); }
  bool bytes_are_cheap() const override { return bytes_are_cheap_ && bytes_are_cheap_(bypasses_cache()); }

 private:
  // Or the file system reserves space block by block. If the disk is full, the write finds out.
  void allocate_up_to(uint64_t end) {
    allocated_end_ = end;
    if (!is_on_block_device(file_.descriptor())) return;
    ::fallocate(file_.descriptor(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(end_),
                static_cast<off_t>(end - end_));
  }

  File file_;
  BytesAreCheap bytes_are_cheap_;
  std::optional<DirectWriter> direct_;
  uint64_t end_ = 0;
  uint64_t allocated_end_ = kLeastAllocatedBytes;
};

class DiskMedium : public Medium {
 public:
  explicit DiskMedium(File file) : file_(std::move(file)) {}

  const Path& path() const override { return file_.path(); }
  uint64_t size() const override { return file_.size(); }
  void read_at(uint64_t offset, char* out, size_t size) const override { reader_.read_at(offset, out, size); }
  void append(std::string_view /*bytes*/) override { invariant(false, "only a new file is appended to"); }

 private:
  File file_;
  mutable DiskReader reader_{file_};
};

}  // namespace

std::unique_ptr<Medium> medium_of(File file, BytesAreCheap bytes_are_cheap) {
  if (file.should_bypass_cache() && file.size() > 0) return std::make_unique<DiskMedium>(std::move(file));
  return std::make_unique<FileMedium>(std::move(file), std::move(bytes_are_cheap));
}

}  // namespace prefixsort
