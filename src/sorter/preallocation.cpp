#include "sorter/preallocation.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

namespace prefixsort {
namespace {

constexpr uint64_t kLeastFileBytes = 1 << 20;
constexpr uint64_t kAheadBytes = 4 << 20;

// Only for speed, so failures are ignored. If the disk is full, the write finds out.
class PreallocatingMedium final : public Medium {
 public:
  PreallocatingMedium(int descriptor, std::unique_ptr<Medium> file)
      : descriptor_(descriptor), file_(std::move(file)) {}
  // Cutting the file to its own size frees the blocks past its end.
  ~PreallocatingMedium() override {
    if (allocated_end_ > kLeastFileBytes)
      static_cast<void>(::ftruncate(descriptor_, static_cast<off_t>(end_)));
  }

  const Path& path() const override { return file_->path(); }
  uint64_t size() const override { return file_->size(); }
  void read_at(uint64_t offset, char* out, size_t size) const override { file_->read_at(offset, out, size); }
  void start_sync() override { file_->start_sync(); }
  bool bytes_are_cheap() const override { return file_->bytes_are_cheap(); }

  void append(std::string_view bytes) override {
    if (end_ + bytes.size() > allocated_end_) {
      allocated_end_ = end_ + bytes.size() + kAheadBytes;
      ::fallocate(descriptor_, FALLOC_FL_KEEP_SIZE, static_cast<off_t>(end_),
                  static_cast<off_t>(allocated_end_ - end_));
    }
    file_->append(bytes);
    end_ += bytes.size();
  }

 private:
  int descriptor_;  // which `file_` owns
  std::unique_ptr<Medium> file_;
  uint64_t end_ = 0;
  uint64_t allocated_end_ = kLeastFileBytes;
};

}  // namespace

// Otherwise these reserve space block by block. On tmpfs it is slower.
bool gains_from_preallocation(int descriptor) {
  struct statfs system{};
  ::fstatfs(descriptor, &system);
  return system.f_type == EXT4_SUPER_MAGIC || system.f_type == XFS_SUPER_MAGIC;
}

std::unique_ptr<Medium> preallocating_medium(File file, std::function<bool()> bytes_are_cheap) {
  const int descriptor = file.descriptor();
  std::unique_ptr<Medium> medium = medium_of(std::move(file), std::move(bytes_are_cheap));
  if (!gains_from_preallocation(descriptor)) return medium;
  return std::make_unique<PreallocatingMedium>(descriptor, std::move(medium));
}

}  // namespace prefixsort
