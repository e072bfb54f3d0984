// Packs the fields of web archives' index lines (CDX and CDXJ), with a model that is learned from a sample.
//
//   org,example)/a 20250102030405 {"url": "https://www.example.org/a", "status": "200", ...}
//   \----------- head -----------/\------------------------ tail --------------------------/
//
// A packed tail is whole bytes that decode alone, given the head, so merges move it as it is. Equal keys
// have equal packed tails. tail_column.h stores those of a block. See journal/packed-tails.md for why.
// Models and packed tails are stored, so what reads them must never change; training may.

#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/byte_buffer.h"

namespace prefixsort {

namespace tails {
struct TailModel;
}

// The text itself if it is padded, or else a copy in `room`.
inline Padded with_padding(Padded text, ByteBuffer& /*room*/) { return text; }
inline Padded with_padding(std::string_view text, ByteBuffer& room) {
  room.clear();
  copy_text(text, room.extend(text.size()));
  return Padded(room.view());
}

// Immutable, so threads may share it. Copies are cheap.
class TailCode {
 public:
  // Returns the stored form of a model of at most `most_bytes`, or an empty string if these keys are better
  // packed whole. They may be in any order, and need no padding.
  static std::string train(std::span<const std::string_view> keys, size_t most_bytes);
  // Reads what `train` returned. Throws kCorrupt.
  explicit TailCode(std::string_view stored);
  size_t memory_bytes() const;

  // The size of the key's head, or nothing if it has no tail. A head ends with the key's second space, and
  // its second field starts with a digit. Only the head decides this, so it is a proper prefix of no other
  // head, nor of a key without a tail. A tail may be empty.
  static std::optional<size_t> split(Padded key);
  static bool has_tail(Padded head) { return head.ends_with(' ') && split(head) == head.size(); }

  // Appends the packed tail, which is never empty. `head_bytes` is what `split` returned.
  void pack(Padded key, size_t head_bytes, ByteBuffer& out) const;
  // Appends the whole key. Neither argument may lie in `out`. Safe on any bytes; may throw kCorrupt.
  void unpack(Padded head, Padded packed, ByteBuffer& out) const;

  const tails::TailModel& model() const { return *model_; }

 private:
  std::shared_ptr<const tails::TailModel> model_;
};

}  // namespace prefixsort
