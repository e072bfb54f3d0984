#pragma once

#include <set>

#include "exchange/source_runs.h"
#include "input/line_reader.h"
#include "load/chunk_file.h"
#include "protocol/records.pb.h"

namespace prefixsort {

// These two refuse what would silently remove too much or too little. `take` gets whole lines.
void check_prefix(const std::string& prefix);
void read_list(InputPiece list, const LineReaderOptions& reading,
               const std::function<void(std::string_view lines)>& take);

// Lists of keys to remove, and prefixes, read once and sorted. They are identified by a digest, so that the
// next job can tell that it has the same.
class RemovalLists {
 public:
  struct Options {
    Path scratch;
    LineReaderOptions reading;
    uint64_t memory_bytes = 256 << 20;  // for the sort
  };
  RemovalLists(const InputPieces& keys, const std::vector<std::string>& prefixes, const Options& options);

  bool empty() const { return sorted_.totals().keys + prefixes_.totals().keys == 0; }
  const std::string& digest() const { return digest_; }
  const ChunkFile& of(pb::Chunk::Role role) const {
    return role == pb::Chunk::REMOVED_KEYS ? sorted_ : prefixes_;
  }
  InputPieces pieces(pb::Chunk::Role role) const;

 private:
  ChunkFile sorted_;
  ChunkFile prefixes_;
  std::string digest_;
};

}  // namespace prefixsort
