#include "base/spool.h"

#include "base/checksum.h"
#include "base/error.h"

namespace prefixsort {

void Spool::append(std::string_view text) {
  constexpr size_t kPieceBytes = 64 << 10;
  if (!file_.is_open()) file_ = File::temporary(folder_);
  file_.write_at(bytes_, text);
  bytes_ += text.size();
  for (size_t at = 0; at < text.size(); at += kPieceBytes) {
    const std::string_view piece = text.substr(at, kPieceBytes);
    pieces_.push_back({piece.size(), checksum(piece)});
  }
}

void Spool::read(const std::function<void(std::string_view)>& take) const {
  uint64_t offset = 0;
  for (const Piece& piece : pieces_) {
    const std::string text = file_.read_at(offset, piece.bytes);
    if (checksum(text) != piece.checksum)
      fail(Fault::kCorrupt, "the disk under {} has changed a scratch file; check it, and use another node",
           folder_.string());
    take(text);
    offset += piece.bytes;
  }
}

}  // namespace prefixsort
