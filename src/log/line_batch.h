#pragma once

#include <bit>
#include <span>

#include "base/varint.h"
#include "log/frames.h"

// Some lines of some posts, on their way to a follower.
//
//   batch = part...
//   part  = the post's position: varint | table: varint | size of the rest: varint | line...
//   line  = twice its size, plus 1 for a tombstone: varint | bytes
namespace prefixsort {

struct BatchPart {
  LogPosition position = 0;
  uint64_t table = 0;
  std::string_view lines;
};

struct BatchLine {
  std::string_view line;
  bool is_tombstone = false;
  uint64_t head() const { return (2 * line.size()) + (is_tombstone ? 1 : 0); }
};

inline std::string make_batch_part(LogPosition position, uint64_t table, std::span<const BatchLine> lines) {
  size_t size = 0;
  for (const BatchLine& one : lines) size += ((std::bit_width(one.head() | 1) + 6) / 7) + one.line.size();
  std::string part;
  for (const uint64_t number : {position, table, size}) append_varint(part, number);
  part.reserve(part.size() + size);
  for (const BatchLine& one : lines) {
    append_varint(part, one.head());
    part.append(one.line);
  }
  return part;
}

inline BatchPart take_batch_part(ByteReader& batch) {
  return {batch.varint(), batch.varint(), batch.sized()};
}

// Calls `visit(line, is_tombstone)`.
void for_each_line(const BatchPart& part, auto&& visit) {
  for (ByteReader reader(part.lines); !reader.done();) {
    const uint64_t head = reader.varint();
    visit(reader.bytes(head / 2), head % 2 == 1);
  }
}

inline bool contains(const wal::Span& span, std::string_view line) {
  return line >= span.from() && (!span.has_to() || line < span.to());
}

}  // namespace prefixsort
