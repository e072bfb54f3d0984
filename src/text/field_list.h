// The fields of some lines, as they were unpacked. A merge hands them on with each key's text, so that the
// packer looks up only those that a longer LCP has cut. See journal/taking-over-fields.md.

#pragma once

#include <bit>

#include "base/byte_buffer.h"

namespace prefixsort::text {

class FieldList {
 public:
  // A *token*:  letter:10 | the separator's size:3 | kind:5 | a word's index, or another body's size:14
  // The kind is a supply, or kWordKind plus the index bits. With the rare letter, 0, it is looked up again.
  static constexpr unsigned kLetterShift = 22;
  static constexpr unsigned kSeparatorShift = 19;
  static constexpr unsigned kKindShift = 14;
  static constexpr uint32_t kWordKind = 16;

  // The last fields of a line, of which the first may be cut. Without a count, they are not known.
  struct Line {
    const uint32_t* tokens = nullptr;
    const uint16_t* starts = nullptr;
    uint32_t count = 0;
    uint32_t cut = 0;
  };

  size_t size() const { return tokens_.size() / sizeof(uint32_t); }
  size_t text_bytes() const { return text_bytes_; }
  // 32 more of each may be read and written.
  uint32_t* tokens() const { return reinterpret_cast<uint32_t*>(const_cast<char*>(tokens_.view().data())); }
  uint16_t* starts() const { return reinterpret_cast<uint16_t*>(const_cast<char*>(starts_.view().data())); }

  void clear() {
    tokens_.clear();
    starts_.clear();
    text_bytes_ = next_ = line_end_ = 0;
  }
  [[gnu::always_inline]] void extend(size_t count) {
    tokens_.extend(count * sizeof(uint32_t));
    starts_.extend(count * sizeof(uint16_t));
  }

  // For reading. The starts must be followed by the text's size, 17 times.
  void skip_bytes(int64_t bytes) { line_end_ += bytes; }
  // Both sizes include the LF.
  [[gnu::always_inline]] Line take_line(uint32_t bytes, uint32_t wanted_bytes) {
    line_end_ += bytes;
    const int64_t cut = line_end_ - wanted_bytes;
    const uint16_t* const all = starts();
    if (next_ == size() || cut < all[next_] || line_end_ > all[size()]) [[unlikely]]
      return pass_line();
    const size_t first = first_from(cut + 1) - 1;
    next_ = first_from(line_end_);
    // A merge reads more lists at once than the processor follows by itself.
    __builtin_prefetch(tokens() + next_ + 24);
    __builtin_prefetch(tokens() + next_ + 40);
    __builtin_prefetch(all + next_ + 48);
    return Line(tokens() + first, all + first, all[next_] == line_end_ ? next_ - first : 0, cut);
  }

  [[gnu::always_inline]] void add(const Line& line) {
    if (line.count == 0) return;
    const size_t first = size();
    extend(line.count);
    uint32_t* const new_tokens = tokens() + first;
    uint16_t* const new_starts = starts() + first;
    size_t at = 0;
    do {
      std::memcpy(new_tokens + at, line.tokens + at, kStep * sizeof(uint32_t));
      Starts some;
      std::memcpy(&some, line.starts + at, sizeof some);
      some += static_cast<uint16_t>(text_bytes_ - line.cut);
      std::memcpy(new_starts + at, &some, sizeof some);
    } while ((at += kStep) < line.count);
    new_tokens[0] =
        line.tokens[0] & UINT32_MAX >> ((32 - kLetterShift) * (line.starts[0] != line.cut ? 1 : 0));
    new_starts[0] = text_bytes_;
    text_bytes_ += line.starts[line.count] - line.cut;
  }

 private:
  static constexpr size_t kStep = 16;
  using Starts __attribute__((ext_vector_type(kStep))) = uint16_t;
  using Answers __attribute__((ext_vector_type(kStep))) = bool;

  // The first unread field that starts at that place or later.
  [[gnu::always_inline]] size_t first_from(uint16_t place) const {
    for (size_t at = next_;; at += kStep) {
      Starts some;
      std::memcpy(&some, starts() + at, sizeof some);
      const auto later = __builtin_bit_cast(uint16_t, __builtin_convertvector(some >= place, Answers));
      if (later != 0) return at + std::countr_zero(later);
    }
  }
  Line pass_line() {
    while (next_ < size() && starts()[next_] < line_end_) ++next_;
    return {};
  }

  ByteBuffer tokens_{0};
  ByteBuffer starts_{0};
  size_t text_bytes_ = 0;  // that were added
  size_t next_ = 0;
  int64_t line_end_ = 0;
};

}  // namespace prefixsort::text
