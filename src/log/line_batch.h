#pragma once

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

inline void append_batch_line(std::string& lines, std::string_view line, bool is_tombstone) {
  append_varint(lines, (2 * line.size()) + (is_tombstone ? 1 : 0));
  lines.append(line);
}

inline void append_batch_part(std::string& batch, const BatchPart& part) {
  for (const uint64_t number : {part.position, part.table, part.lines.size()}) append_varint(batch, number);
  batch.append(part.lines);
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
