#include "cli/client_files.h"

#include "cli/progress_bar.h"
#include "client/descriptors.h"

namespace prefixsort {

ClientFiles::ClientFiles(const std::vector<std::string>& names)
    : pieces_(open_files({names.begin(), names.end()})) {
  for (const std::string& name : names) {
    std::error_code not_a_regular_file;
    const uint64_t bytes = std::filesystem::file_size(name, not_a_regular_file);
    if (!not_a_regular_file) bytes_on_disk_ += bytes;
  }
}

void ClientFiles::store(Upload& upload) {
  ProgressBar bar;
  std::atomic<uint64_t> stored_bytes = 0;
  const auto on_stored = [&](uint64_t bytes) {
    const uint64_t done = stored_bytes += bytes;
    // Compressed files outgrow their size on disk, and then the total is unknown.
    bar.show("loading", done, done > bytes_on_disk_ ? 0 : bytes_on_disk_, ProgressBar::Unit::kBytes);
  };
  on_stored(0);
  upload.store(std::move(pieces_), {.scratch = std::filesystem::temp_directory_path(),
                                    .expected_bytes = bytes_on_disk_,
                                    .threads = transfer_threads(16),
                                    .stored = on_stored});
}

}  // namespace prefixsort
