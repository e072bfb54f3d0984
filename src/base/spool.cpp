#include "base/spool.h"

#include "base/checksum.h"
#include "base/error.h"

namespace prefixsort {

void Spool::append(std::string_view text) {
  constexpr size_t kPieceBytes = 64 << 10;
  if (!file_.is_open()) file_ = File::temporary(folder_);
  file_.write_at(bytes_, text);
  for (size_t at = 0; at < text.size(); at += kPieceBytes) {
    const std::string_view piece = text.substr(at, kPieceBytes);
    pieces_.push_back({bytes_ + at, piece.size(), checksum(piece)});
  }
  bytes_ += text.size();
}

void Spool::read(const std::function<void(std::string_view)>& take) const {
  for (size_t number = 0; number < pieces(); ++number) take(read_piece(number));
}

std::string Spool::read_piece(size_t number) const {
  const Piece& piece = pieces_.at(number);
  std::string text = file_.read_at(piece.offset, piece.bytes);
  if (checksum(text) != piece.checksum)
    fail(Fault::kCorrupt, "the disk under {} has changed a scratch file; check it, and use another node",
         folder_.string());
  return text;
}

}  // namespace prefixsort
