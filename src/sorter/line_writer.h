#pragma once

#include <condition_variable>
#include <cstdint>
#include <cstring>
#include <mutex>

#include "sorter/output_file.h"
#include "sorter/pages.h"
#include "strings/entry.h"

namespace prefixsort {

// Lets numbered stretches of the output through in order.
class Turns {
 public:
  // Throws kCancelled after `abandon`.
  void wait_for(uint64_t number);
  void pass_on();
  void abandon();

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  uint64_t number_ = 0;
  bool abandoned_ = false;
};

// Turns entries into lines. It buffers a stretch until its turn comes, and streams what does not fit.
class LineWriter {
 public:
  static constexpr size_t kMinBufferBytes = kMaxKeyBytes + 1;

  // With no `buffer_bytes`, it writes in pieces that stay in the cache.
  LineWriter(OutputFile& output, Turns& turns, size_t buffer_bytes, bool unique, size_t threads = 1)
      : output_(output),
        turns_(turns),
        buffer_(std::max(buffer_bytes, kMinBufferBytes)),
        flush_bytes_(buffer_bytes == 0 ? kStreamBytes : buffer_.size()),
        unique_(unique),
        threads_(threads) {}

  template <typename Cursor>
  void write_stretch(uint64_t number, Cursor&& keys) {
    number_ = number;
    while (keys.next()) {
      const Entry& entry = keys.entry();
      add(entry.key);
      if (entry.count > 1 && !unique_) repeat(entry.key, entry.count - 1);
    }
    end_stretch();
  }

 private:
  static constexpr size_t kStreamBytes = 64 << 10;

  void add(std::string_view key) {
    if (filled_bytes_ + key.size() >= flush_bytes_) [[unlikely]]
      flush();
    char* const out = buffer_.data() + filled_bytes_;
    std::memcpy(out, key.data(), key.size());
    out[key.size()] = '\n';
    filled_bytes_ += key.size() + 1;
  }
  void repeat(std::string_view key, uint64_t count);
  OutputFile::Claim claim();
  void flush();
  void end_stretch();

  OutputFile& output_;
  Turns& turns_;
  Pages buffer_;
  size_t flush_bytes_;
  bool unique_;
  size_t threads_;  // that may be started to write a hot key, while the others wait for their turn
  size_t filled_bytes_ = 0;
  uint64_t number_ = 0;
};

}  // namespace prefixsort
