#pragma once

#include <set>

#include "input/line_reader.h"

namespace prefixsort {

// A large piece of a plain file that several threads read together. It gives out *cuts* in the file's order,
// so the disk still sees one reader, and to all others it remains one piece. Not thread-safe.
class CutPiece {
 public:
  static bool suits(const InputPiece& piece);
  explicit CutPiece(InputPiece piece);

  std::optional<InputPiece> next();
  // The cut that starts at `begin` has been read. After the last of all, this returns the piece's digest.
  std::optional<PieceDigest> finish(uint64_t begin, const PieceDigest& digest);

 private:
  InputPiece piece_;
  uint64_t next_;
  uint64_t end_;
  std::set<uint64_t> unfinished_;  // by where they start
  PieceDigest sum_;
};

}  // namespace prefixsort
