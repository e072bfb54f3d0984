#include "delta/removed_spans.h"

namespace prefixsort {

SpanReader::SpanReader(const KeyFile& file, uint64_t ordinal, EditIndex* index) : edits_(file, index) {
  edits_.seek(&EditSums::parent_ordinal, ordinal);
  note_span();
}

std::string SpanReader::take_record(uint64_t begin, uint64_t end) {
  std::string record;
  append_varint(record, begin);
  append_varint(record, removed_below(begin));
  for (; begin < end && begin_ < end; next_span()) {
    if (begin_ == end_) continue;
    const uint64_t first = std::max(begin_, begin);
    append_span(first - begin, end_ - first, record);
    begin = end_;
  }
  return record;
}

void SpanReader::note_span() {
  keys_before_ = edits_.before().removed;
  begin_ = edits_.removed_from();
  end_ = edits_.after().parent_ordinal();
  if (edits_.is_past_end()) begin_ = end_ = UINT64_MAX;
}

void SpanReader::next_span() {
  edits_.next();
  note_span();
}

}  // namespace prefixsort
