#include "cli/client_files.h"

#include "client/descriptors.h"

namespace prefixsort {

UploadOptions upload_options() {
  return {.scratch = std::filesystem::temp_directory_path(), .threads = transfer_threads(16)};
}

ClientFiles::ClientFiles(const std::vector<std::string>& names)
    : files_(fix_files({names.begin(), names.end()})) {
  for (const FixedFile& file : files_) {
    if (file.state && file.path != "-")
      bytes_on_disk_ += file.state->bytes;
    else
      regular_ = false;
  }
}

UploadOptions ClientFiles::options(ProgressBar& bar) const {
  UploadOptions options = upload_options();
  options.expected_bytes = bytes_on_disk_;
  // Unpacking gzip is over twice as fast as packing.
  if (regular_) options.readers = std::min(files_.size(), options.threads / 2);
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
    upload.store_files(files_, options(bar));
  } else {
    upload.store(open_fixed(files_), options(bar));
  }
}

}  // namespace prefixsort
