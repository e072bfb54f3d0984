#pragma once

#include <functional>
#include <memory>

#include "base/keyed_hash.h"
#include "input/input_file.h"

namespace prefixsort {

// The digest of a file's stored bytes is a sum over its blocks of 64 KiB, so the nodes that read one file in
// pieces can add theirs up. A block's term is the keyed hash of its number and its Poly1305 tag. The tags
// never leave this class, so one secret key can serve them all.
class FileDigester {
 public:
  // For the blocks that start in [begin, end) of a regular file, which must outlive it.
  FileDigester(const InputFile& file, std::string_view secret, uint64_t begin = 0, uint64_t end = UINT64_MAX);
  ~FileDigester();

  // Reads the blocks. `check` is called often, and may throw to stop.
  Hash128 finish(const std::function<void()>& check = [] {});

  // A reader of lines gives the bytes that it takes, in order, and then calls `finish_taken`. Lines do not
  // end where blocks do, so near a border one reader takes bytes that its neighbour digests. Both put a mark
  // of those in their parts, with opposite signs. If they saw different bytes, the sum matches no file.
  void add(uint64_t offset, std::string_view bytes);
  Hash128 finish_taken();

 private:
  void read_up_to(uint64_t offset, const std::function<void()>& check);
  void take(std::string_view bytes);
  void end_block();

  struct Mac;
  const InputFile& file_;
  KeyedHash hash_;
  std::unique_ptr<Mac> mac_;
  uint64_t next_;
  uint64_t end_;
  Hash128 sum_ = 0;
  bool takes_lines_ = false;
};

}  // namespace prefixsort
