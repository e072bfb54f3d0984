#include "export/file_output.h"

#include <fmt/format.h>

#include <random>

#include "base/disk_call.h"

namespace prefixsort {
namespace {

class FileOutput final : public Output {
 public:
  FileOutput(const Path& temporary, Path path)
      : file_(File::create(temporary, 0666)), path_(std::move(path)) {}
  ~FileOutput() override {
    const DiskCall call(Storage::kOutput);
    std::error_code renamed_already;
    std::filesystem::remove(file_.path(), renamed_already);
    file_ = {};
  }

  void write(std::string_view bytes) override {
    const DiskCall call(Storage::kOutput);
    file_.write_at(bytes_, bytes);
    file_.start_sync();
    bytes_ += bytes.size();
  }

  void finish() override {
    const DiskCall call(Storage::kOutput);
    publish_file(file_.path(), path_);
  }

 private:
  File file_;
  Path path_;
  uint64_t bytes_ = 0;
};

}  // namespace

std::unique_ptr<Output> create_file_output(const Path& folder, const Path& path) {
  std::random_device dice;
  return std::make_unique<FileOutput>(
      folder / fmt::format("{}.{:08x}{:08x}", path.filename().string(), dice(), dice()), path);
}

}  // namespace prefixsort
