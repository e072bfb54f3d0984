#pragma once

#include <cstdint>
#include <cstring>
#include <functional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/padded.h"
#include "base/varint.h"
#include "format/codec.h"
#include "strings/entry.h"

namespace prefixsort {

constexpr size_t kBlockHeaderBytes = 24;
constexpr size_t kMaxBlockBytes = size_t{4} << 20;  // the largest `block_bytes`
constexpr size_t kMaxNumberBytesPerKey = 3 * kMaxVarintBytes;
// No block is longer than this, stored or unpacked.
constexpr size_t kMaxStoredBlockBytes = kMaxBlockBytes + kMaxKeyBytes + 1024;

// Front-codes keys into one block at a time. The format is drawn in key_block.cpp.
class BlockEncoder {
 public:
  explicit BlockEncoder(size_t block_bytes, uint64_t keys_before = 0);

  template <typename Text = std::string_view>
  [[gnu::always_inline]] void add(const Entry& entry) {
    if (whole_bytes_ == 0) [[unlikely]] {
      add_first(entry);
      return;
    }
    add_suffix(entry.lcp, Text(std::string_view(entry.key.data() + entry.lcp, entry.key.size() - entry.lcp)),
               entry.count);
  }
  // The same for a key that is not the block's first.
  [[gnu::always_inline]] void add_suffix(size_t lcp, auto suffix, uint64_t count) {
    if (suffix.size() + kPaddingBytes > suffixes_.size() - suffix_bytes_) [[unlikely]]
      suffixes_.resize(suffix_bytes_ + suffix.size() + kPaddingBytes);
    char* const out = suffixes_.data() + std::exchange(suffix_bytes_, suffix_bytes_ + suffix.size());
    add_numbers(lcp, suffix.size(), count);
    copy_text(suffix, out);
  }

  bool is_empty() const { return whole_bytes_ == 0; }
  bool is_full() const { return front_coded_bytes() >= block_bytes_ || whole_bytes_ >= 16 * block_bytes_; }
  size_t front_coded_bytes() const { return first_key_.size() + suffix_bytes_ + number_bytes_; }
  std::string_view first_key() const { return first_key_; }
  uint64_t first_ordinal() const { return first_ordinal_; }
  uint64_t keys() const { return keys_; }  // in all blocks so far

  // Appends the block in its stored form, and starts the next. Returns its body before packing, which
  // is valid until the next `add`.
  std::string_view finish_block(Codec codec, std::string& out);

 private:
  // A varint, with no branch between one byte and two: lengths of keys would mispredict it half the time.
  static char* put_length(char* out, size_t value) {
    if (value >= 1 << 14) [[unlikely]]
      return put_varint(out, value);
    const size_t is_long = value >= 0x80 ? 1 : 0;
    out[0] = static_cast<char>(value | (is_long << 7));
    out[1] = static_cast<char>(value >> 7);
    return out + 1 + is_long;
  }

  void add_first(const Entry& entry);
  [[gnu::always_inline]] void add_numbers(size_t lcp, size_t suffix_bytes, uint64_t count) {
    whole_bytes_ += lcp + suffix_bytes + 1;
    keys_ += count;
    char* const numbers = numbers_.data();
    char* out = put_length(numbers + number_bytes_, lcp);
    out = put_length(out, (2 * suffix_bytes) + (count == 1 ? 0 : 1));
    if (count != 1) out = put_varint(out, count);
    number_bytes_ = static_cast<size_t>(out - numbers);
  }

  size_t block_bytes_;
  std::string first_key_;
  std::vector<char> suffixes_;
  std::vector<char> numbers_;
  size_t suffix_bytes_ = 0;
  size_t number_bytes_ = 0;
  size_t whole_bytes_ = 0;
  uint64_t first_ordinal_ = 0;
  uint64_t keys_ = 0;
};

// Checks the checksum of the first of some stored blocks, and returns its size. Throws kCorrupt.
size_t check_block(std::string_view stored_blocks);

struct BlockParts {
  uint64_t checksum = 0;
  uint64_t first_ordinal = 0;
  std::string_view first_key;
  std::string_view packed_body;
};
BlockParts parts_of(std::string_view stored_block);
// Appends a stored block, whose packed body `append_body` appends to `out`.
void append_block(uint64_t first_ordinal, std::string_view first_key, std::string& out,
                  const std::function<void()>& append_body);

// Reads the keys of one block after another, with exact LCPs across them.
class BlockDecoder {
 public:
  BlockDecoder() = default;
  BlockDecoder(BlockDecoder&&) = default;  // but no copies: they would point into the original
  BlockDecoder& operator=(BlockDecoder&&) = default;

  // Moves to the first entry of a block that has passed `check_block`, and keeps no pointer into it.
  void load(std::string_view stored_block);

  // Moves to the next entry of the loaded block, if there is one.
  [[gnu::always_inline]] bool next() {
    if (numbers_.done()) return false;
    const uint64_t lcp = take_length();
    const uint64_t tagged = take_length();
    const std::string_view suffix = suffixes_.bytes(tagged / 2);
    if (lcp > entry_.key.size() || lcp + suffix.size() + kStepBytes > key_.size()) [[unlikely]]
      make_room(lcp, suffix.size());
    fetch_ahead(suffix.data(), suffix.size());
    // Both buffers are padded, so that most suffixes take one copy of a fixed size.
    char* const out = key_.data() + lcp;
    std::memcpy(out, suffix.data(), kStepBytes);
    if (suffix.size() > kStepBytes) std::memcpy(out, suffix.data(), suffix.size());
    ordinal_ += entry_.count;
    entry_ = {{key_.data(), lcp + suffix.size()},
              static_cast<uint32_t>(lcp),
              tagged % 2 == 0 ? 1 : numbers_.varint()};
    return true;
  }

  const Entry& entry() const { return entry_; }
  // Of an entry that `next` gave. It is quicker to read than the key, which has only just been written.
  Padded suffix() const {
    const size_t bytes = entry_.key.size() - entry_.lcp;
    return Padded({suffixes_.rest().data() - bytes, bytes});
  }
  uint64_t ordinal() const { return ordinal_; }
  // Of the loaded block, unpacked.
  std::string_view body() const { return {body_.data(), body_.size() - kStepBytes}; }
  void make_first() { entry_.lcp = 0; }
  void skip_rest() { numbers_ = {}; }
  void forget_key() { entry_ = {}; }

 private:
  static constexpr size_t kStepBytes = kPaddingBytes;

  // The inverse of `put_length`. It may look at the padding, but never takes it.
  uint64_t take_length() {
    const auto* const bytes = reinterpret_cast<const uint8_t*>(numbers_.rest().data());
    if ((bytes[0] & bytes[1]) >= 0x80) [[unlikely]]
      return numbers_.varint();
    const uint64_t is_long = bytes[0] >> 7;
    numbers_.bytes(1 + is_long);
    return (bytes[0] & 0x7fU) | ((bytes[1] * is_long) << 7);
  }

  void make_room(uint64_t lcp, size_t suffix_bytes);

  std::string body_;
  std::vector<char> key_;
  ByteReader suffixes_;
  ByteReader numbers_;
  Entry entry_;
  uint64_t ordinal_ = 0;
};

// A cursor over consecutive stored blocks, laid end to end. The bytes must outlive it.
class BlockCursor {
 public:
  explicit BlockCursor(std::string_view stored_blocks) : rest_(stored_blocks) {}
  bool next() { return decoder_.next() || load_block(); }
  const Entry& entry() const { return decoder_.entry(); }
  uint64_t ordinal() const { return decoder_.ordinal(); }  // of the entry's first repeat

 private:
  bool load_block();

  std::string_view rest_;
  BlockDecoder decoder_;
};

}  // namespace prefixsort
