#include "input/cut_piece.h"

#include <algorithm>
#include <utility>

namespace prefixsort {
namespace {

// Long enough for a disk's read-ahead, and short enough that all threads end together.
constexpr uint64_t kCutBytes = 4 << 20;

}  // namespace

// An object is checked as a whole, and so is a file whose changes show only in a second read.
bool CutPiece::suits(const InputPiece& piece) {
  const InputFile& file = piece.file;
  return !piece.is_chunk && !file.is_object() && !file.needs_second_read() &&
         std::min(piece.end, file.size()) > piece.begin + kCutBytes &&
         file.compression() == Compression::kNone;
}

CutPiece::CutPiece(InputPiece piece)
    : piece_(std::move(piece)),
      next_(piece_.begin),
      end_(std::min(piece_.end, piece_.file.size())),
      sum_{.position = piece_.position, .file_bytes = piece_.file.size(), .is_whole = piece_.is_whole()} {}

std::optional<InputPiece> CutPiece::next() {
  if (next_ == piece_.end) return std::nullopt;
  const uint64_t border = (next_ / kCutBytes * kCutBytes) + kCutBytes;
  const uint64_t begin = std::exchange(next_, border < end_ ? border : piece_.end);
  unfinished_.insert(begin);
  return InputPiece{piece_.file.duplicate(), begin, next_};
}

std::optional<PieceDigest> CutPiece::finish(uint64_t begin, const PieceDigest& digest) {
  unfinished_.erase(begin);
  sum_.digest += digest.digest;
  sum_.text_bytes += digest.text_bytes;
  const uint64_t read_up_to = unfinished_.empty() ? next_ : *unfinished_.begin();
  if (piece_.note_read) piece_.note_read(std::min(read_up_to, end_));
  return read_up_to == piece_.end ? std::optional(sum_) : std::nullopt;
}

}  // namespace prefixsort
