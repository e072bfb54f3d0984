#include "sorter/chunk.h"

#include <algorithm>
#include <cstring>

namespace prefixsort {
namespace {

// The least that a reader accepts, so that lines are found while they are still in the cache.
constexpr size_t kReadBytes = kMaxKeyBytes + 1;
constexpr size_t kPageBytes = 4096;

}  // namespace

Chunk::Chunk(size_t memory_bytes)
    : pages_(std::clamp(memory_bytes, kMinBytes, kMaxBytes) / kPageBytes * kPageBytes), keys_(keys_end()) {}

KeyRef* Chunk::keys_end() const { return reinterpret_cast<KeyRef*>(pages_.data() + pages_.size()); }

size_t Chunk::free_bytes() const {
  return static_cast<size_t>(reinterpret_cast<char*>(keys_) - pages_.data()) - read_bytes_ -
         kTextPaddingBytes;
}

bool Chunk::fill(ReaderPool& readers, size_t goal_bytes) {
  read_bytes_ -= indexed_bytes_;
  std::memmove(pages_.data(), pages_.data() + indexed_bytes_, read_bytes_);
  indexed_bytes_ = 0;
  keys_ = keys_end();
  index_lines();
  ReaderPool::Loan input(readers);
  while (read_bytes_ < goal_bytes && free_bytes() >= kReadBytes) {
    const size_t got = input.read(pages_.data() + read_bytes_, kReadBytes);
    input_ended_ = got == 0;
    if (input_ended_) break;
    read_bytes_ += got;
    index_lines();
  }
  return indexed_bytes_ > 0;
}

void Chunk::index_lines() {
  const char* const text = pages_.data();
  for (size_t room = free_bytes() / sizeof(KeyRef); room > 0 && has_leftover(); --room) {
    const char* const line = text + indexed_bytes_;
    const auto* const end = static_cast<const char*>(std::memchr(line, '\n', read_bytes_ - indexed_bytes_));
    *--keys_ = {static_cast<uint32_t>(indexed_bytes_), static_cast<uint32_t>(end - line), 0};
    indexed_bytes_ += keys_->length + 1;
  }
}

SortedKeyCursor Chunk::sort() {
  const std::span keys(keys_, keys_end());
  sort_keys(pages_.data(), keys);
  return {pages_.data(), keys};
}

}  // namespace prefixsort
