#pragma once

#include "format/key_file.h"

namespace prefixsort {

// The keys that a delta takes from its parent, as ascending spans of the parent's ordinals. They lie where a
// whole segment has its order. All numbers are varints:
//
//   record = end of the span before | keys in all spans before | up to 1,024 spans
//   span   = 2 x its distance from the span before, plus 1 if a length follows | length, unless it is 1
class SpanWriter {
 public:
  explicit SpanWriter(KeyFileWriter& file) : file_(file) {}

  void add(uint64_t begin, uint64_t end);
  void finish();

 private:
  void write_span();

  KeyFileWriter& file_;
  std::string record_;
  size_t spans_ = 0;
  uint64_t written_end_ = 0;
  uint64_t keys_ = 0;
  // Held back, since the next span may touch it.
  uint64_t begin_ = 0;
  uint64_t end_ = 0;
};

// Counts a delta's removed keys below ascending ordinals of its parent.
class SpanReader {
 public:
  // Starts at `ordinal`. The file must outlive it.
  SpanReader(const KeyFile& file, uint64_t ordinal);
  // Reads what `take_record` gave.
  explicit SpanReader(std::string record) { start_record(std::move(record)); }

  [[gnu::always_inline]] uint64_t removed_below(uint64_t ordinal) {
    while (ordinal >= end_) [[unlikely]]
      next_span();
    return keys_before_ + (ordinal - std::min(ordinal, begin_));
  }
  // How many keys in a row are kept from the ordinal last asked about.
  uint64_t kept_from(uint64_t ordinal) const { return begin_ - std::min(ordinal, begin_); }
  // One record of any length, with all the spans that reach into [begin, end).
  std::string take_record(uint64_t begin, uint64_t end);

 private:
  void start_record(std::string record);
  void next_span();

  const KeyFile* file_ = nullptr;
  uint64_t next_record_ = 0;
  std::string record_;
  size_t used_bytes_ = 0;
  uint64_t begin_ = 0;
  uint64_t end_ = 0;
  uint64_t keys_before_ = 0;
};

}  // namespace prefixsort
