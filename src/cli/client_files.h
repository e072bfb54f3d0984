#pragma once

#include "cli/progress_bar.h"
#include "client/upload.h"

namespace prefixsort {

// Input on the client's own machine. No name at all, or "-", is standard input.
class ClientFiles {
 public:
  // Throws if a file is missing or unreadable.
  explicit ClientFiles(const std::vector<std::string>& names);

  // The files that the table or dataset holds already are not sent.
  void store(Upload& upload);

 private:
  UploadOptions options(ProgressBar& bar) const;

  std::vector<FixedFile> files_;
  bool regular_ = true;  // all of them, so they can be read twice
  uint64_t bytes_on_disk_ = 0;
};

UploadOptions upload_options();

}  // namespace prefixsort
