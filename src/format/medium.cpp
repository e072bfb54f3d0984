#include "format/medium.h"
#include <fcntl.h>
namespace prefixsort {
namespace {

class FileMedium : public Medium {
 public:
  FileMedium(File file, std::function<bool()> bytes_are_cheap)
      : file_(std::move(file)), bytes_are_cheap_(std::move(bytes_are_cheap)) {}

  const Path& path() const override { return file_.path(); }
  uint64_t size() const override { return file_.size(); }
  void read_at(uint64_t offset, char* out, size_t size) const override { file_.read_at(offset, out, size); }
  void append(std::string_view bytes) override {
    static const long XA = getenv("XA") ? atol(getenv("XA")) : 0;
    if (XA && appended_bytes_ + bytes.size() > allocated_) { ::fallocate(file_.descriptor(), XA != 2 ? FALLOC_FL_KEEP_SIZE : 0, allocated_, XA==3 ? bytes.size() : 4 << 20); allocated_ += XA==3 ? bytes.size() : 4 << 20; }
    file_.write_at(appended_bytes_, bytes);
    appended_bytes_ += bytes.size();
  }
  void start_sync() override { file_.start_sync(); }
  bool bytes_are_cheap() const override { return bytes_are_cheap_ && bytes_are_cheap_(); }

 private:
  File file_;
  std::function<bool()> bytes_are_cheap_;
  uint64_t allocated_ = 0;
  uint64_t appended_bytes_ = 0;
};

}  // namespace

std::unique_ptr<Medium> medium_of(File file, std::function<bool()> bytes_are_cheap) {
  return std::make_unique<FileMedium>(std::move(file), std::move(bytes_are_cheap));
}

}  // namespace prefixsort
