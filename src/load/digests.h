#pragma once

#include "input/line_reader.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

inline void add_digest(const PieceDigest& piece, pb::FileDigests& digests) {
  pb::FileDigests::Part& part = *digests.add_parts();
  part.set_position(piece.position);
  part.mutable_file()->set_stored_bytes(piece.file_bytes);
  part.mutable_file()->set_digest(to_bytes(piece.digest));
  part.mutable_file()->set_text_bytes(piece.text_bytes);
}

}  // namespace prefixsort
