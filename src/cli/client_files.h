#pragma once

#include "client/upload.h"

namespace prefixsort {

// Input on the client's own machine. No name at all, or "-", is standard input.
class ClientFiles {
 public:
  // Throws if a file is missing or unreadable.
  explicit ClientFiles(const std::vector<std::string>& names);

  void store(Upload& upload);

 private:
  InputPieces pieces_;
  uint64_t bytes_on_disk_ = 0;
};

}  // namespace prefixsort
