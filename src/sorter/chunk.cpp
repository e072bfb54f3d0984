#include "sorter/chunk.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "sorter/line_scan.h"

namespace prefixsort {
namespace {

// The least that a reader accepts, so that lines are found while they are still in the cache.
constexpr size_t kReadBytes = kMaxKeyBytes + 1;
constexpr size_t kPageBytes = 4096;
constexpr size_t kScanBytes = 24 << 10;
static_assert(kScanStepBytes <= kTextPaddingBytes);

}  // namespace

Chunk::Chunk(size_t memory_bytes, bool adds_up)
    : pages_(std::clamp(memory_bytes, kMinBytes, kMaxBytes) / kPageBytes * kPageBytes),
      adds_up_(adds_up),
      keys_(keys_end()) {}

KeyRef* Chunk::keys_end() const { return reinterpret_cast<KeyRef*>(pages_.data() + pages_.size()); }

size_t Chunk::free_bytes() const {
  return static_cast<size_t>(reinterpret_cast<char*>(keys_) - pages_.data()) - read_bytes_ -
         kTextPaddingBytes;
}

uint64_t Chunk::memory_for(uint64_t bytes, uint64_t lines) {
  return bytes + (lines * sizeof(KeyRef)) + kReadBytes + kTextPaddingBytes + kPageBytes;
}

bool Chunk::fill(ReaderPool& readers, const std::function<size_t()>& goal_bytes) {
  ReaderPool::Loan input(readers);
  return fill_up_to(std::bind_front(&ReaderPool::Loan::read, &input), goal_bytes);
}

bool Chunk::fill_up_to(const ReadLines& read, const std::function<size_t()>& goal_bytes) {
  read_bytes_ -= indexed_bytes_;
  std::memmove(pages_.data(), pages_.data() + indexed_bytes_, read_bytes_);
  indexed_bytes_ = 0;
  totals_ = {};
  keys_ = keys_end();
  index_lines();
  while (read_bytes_ < goal_bytes() && free_bytes() >= kReadBytes) {
    const size_t got = read(pages_.data() + read_bytes_, kReadBytes);
    input_ended_ = got == 0;
    if (input_ended_) break;
    read_bytes_ += got;
    index_lines();
  }
  return indexed_bytes_ > 0;
}

void Chunk::index_lines() {
  const char* const text = pages_.data();
  std::array<uint16_t, kScanBytes + kScanStepBytes> ends;
  for (size_t at = indexed_bytes_; at < read_bytes_ && free_bytes() >= sizeof(KeyRef); at += kScanBytes) {
    const size_t found = find_line_ends({text + at, std::min(kScanBytes, read_bytes_ - at)}, ends.data());
    const size_t count = std::min(found, free_bytes() / sizeof(KeyRef));
    KeyRef* keys = keys_;
    size_t start = indexed_bytes_;
    for (const uint16_t end : std::span(ends).first(count)) {
      *--keys = {static_cast<uint32_t>(start), static_cast<uint32_t>(at + end - start), 0};
      start = at + end + 1;
    }
    keys_ = keys;
    indexed_bytes_ = start;
    if (adds_up_) totals_ += add_up(text, {keys, count});
  }
}

SortedKeyCursor Chunk::sort() { return {pages_.data(), {keys_, keys_end()}}; }

}  // namespace prefixsort
