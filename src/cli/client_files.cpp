#include "cli/client_files.h"

#include "client/descriptors.h"

namespace prefixsort {

UploadOptions upload_options() {
  return {.scratch = std::filesystem::temp_directory_path(), .threads = transfer_threads(16)};
}

ClientFiles::ClientFiles(const std::vector<std::string>& names)
    : paths_(names.begin(), names.end()), regular_(!names.empty()), pieces_(open_files(paths_)) {
  for (const Path& path : paths_) {
    std::error_code not_a_regular_file;
    const uint64_t bytes = std::filesystem::file_size(path, not_a_regular_file);
    if (!not_a_regular_file) bytes_on_disk_ += bytes;
    regular_ = regular_ && !not_a_regular_file && path != "-";
  }
}

UploadOptions ClientFiles::options(ProgressBar& bar) const {
  UploadOptions options = upload_options();
  options.expected_bytes = bytes_on_disk_;
  // Unpacking gzip is over twice as fast as packing.
  if (regular_) options.readers = std::min(paths_.size(), options.threads / 2);
  options.stored = [&bar, total = bytes_on_disk_,
                    stored = std::make_shared<std::atomic<uint64_t>>()](uint64_t bytes) {
    const uint64_t done = *stored += bytes;
    // Compressed files outgrow their size on disk, and then the total is unknown.
    bar.show("loading", done, done > total ? 0 : total, ProgressBar::Unit::kBytes);
  };
  options.stored(0);
  return options;
}

void ClientFiles::store(Upload& upload) {
  ProgressBar bar;
  if (regular_) {
    upload.store_files(paths_, options(bar));
  } else {
    upload.store(std::move(pieces_), options(bar));
  }
}

}  // namespace prefixsort
