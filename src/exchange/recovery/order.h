#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/byte_buffer.h"
#include "format/key_file.h"

namespace prefixsort {

// A range's *order* says, for each distinct key in turn, which of the source set's sources have it. With the
// sources' runs it is a copy of the range that can be read without comparing a key.
//
//   entry  = 2 x position, plus 1 if another source has the same key
//   record = sized packed low bytes of the entries | packed varints of their higher bits
class OrderWriter {
 public:
  explicit OrderWriter(std::function<void(std::string_view)> store_record)
      : store_(std::move(store_record)) {}

  // Starts the next key, with its first source.
  [[gnu::always_inline]] void add_key(uint32_t position) {
    constexpr size_t kRecordEntries = 64 << 10;
    if (low_.size() >= kRecordEntries) [[unlikely]]
      finish();
    add_entry(position);
  }
  [[gnu::always_inline]] void add_to_last_key(uint32_t position) {
    low_.back() |= 1;
    add_entry(position);
  }
  void finish();

 private:
  [[gnu::always_inline]] void add_entry(uint32_t position) {
    low_.add_byte(static_cast<char>(position << 1));
    high_.add_varint(position >> 7);
  }

  std::function<void(std::string_view)> store_;
  ByteBuffer low_;
  ByteBuffer high_;
};

class OrderReader {
 public:
  explicit OrderReader(const KeyFile& file) : file_(file) {}

  // The next key's sources; none at the end.
  std::span<const uint32_t> next();

 private:
  const KeyFile& file_;
  uint64_t next_record_ = 0;
  std::string low_;
  std::string high_;
  ByteReader low_fields_;
  ByteReader high_fields_;
  std::vector<uint32_t> positions_;
};

}  // namespace prefixsort
