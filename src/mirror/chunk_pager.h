#pragma once

#include "format/codec.h"
#include "mirror/pager.h"

namespace prefixsort {

// Repacks the frames of a chunk of loaded input.
class ChunkPager : public Pager {
 public:
  ChunkPager(File chunk, const TextModel* model) : chunk_(std::move(chunk)), model_(model) {}

  CopyPage page_at(uint64_t offset) override;

 private:
  File chunk_;
  const TextModel* model_;
  uint64_t next_frame_ = 0;
};

// Returns the frame, byte for byte as the sender stores it, or throws kCorrupt.
std::string restore_frame(std::string_view page, const TextModel* model);

// Appends up to `bytes` of the chunk's first lines.
void sample_chunk(const File& chunk, uint64_t bytes, std::string& sample);

}  // namespace prefixsort
