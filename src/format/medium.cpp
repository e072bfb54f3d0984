#include "format/medium.h"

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
    file_.write_at(appended_bytes_, bytes);
    appended_bytes_ += bytes.size();
  }
  void start_sync() override { file_.start_sync(); }
  bool bytes_are_cheap() const override { return bytes_are_cheap_ && bytes_are_cheap_(); }

 private:
  File file_;
  std::function<bool()> bytes_are_cheap_;
  uint64_t appended_bytes_ = 0;
};

}  // namespace

std::unique_ptr<Medium> medium_of(File file, std::function<bool()> bytes_are_cheap) {
  return std::make_unique<FileMedium>(std::move(file), std::move(bytes_are_cheap));
}

}  // namespace prefixsort
