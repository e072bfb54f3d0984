#pragma once

#include <functional>
#include <vector>

#include "base/file.h"

namespace prefixsort {

// Bytes that wait in a nameless file until they have been sent.
class Spool {
 public:
  explicit Spool(Path folder) : folder_(std::move(folder)) {}

  uint64_t bytes() const { return bytes_; }
  void append(std::string_view text);
  // In small pieces. Throws kCorrupt at the first that the disk has changed.
  void read(const std::function<void(std::string_view)>& take) const;
  size_t pieces() const { return pieces_.size(); }
  std::string read_piece(size_t number) const;

 private:
  struct Piece {
    uint64_t offset;
    size_t bytes;
    uint64_t checksum;
  };

  Path folder_;
  File file_;
  uint64_t bytes_ = 0;
  std::vector<Piece> pieces_;
};

}  // namespace prefixsort
