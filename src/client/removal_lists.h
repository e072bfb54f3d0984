#pragma once

#include "input/line_reader.h"
#include "load/chunk_file.h"
#include "protocol/records.pb.h"

namespace prefixsort {

// A job's removals, read once and spooled. They are identified by a digest, so that the next job can tell
// that it has the same.
class RemovalLists {
 public:
  RemovalLists(InputPieces keys, const std::vector<std::string>& prefixes, const Path& scratch,
               const LineReaderOptions& reading);

  bool empty() const { return keys_.totals().keys + prefixes_.totals().keys == 0; }
  const std::string& digest() const { return digest_; }
  const ChunkFile& of(pb::Chunk::Role role) const {
    return role == pb::Chunk::REMOVED_KEYS ? keys_ : prefixes_;
  }
  InputPieces pieces(pb::Chunk::Role role) const;

 private:
  ChunkFile keys_;
  ChunkFile prefixes_;
  std::string digest_;
};

}  // namespace prefixsort
