#include "delta/removed_spans.h"

#include <ranges>

#include "base/varint.h"

namespace prefixsort {
namespace {

void append_span(uint64_t distance, uint64_t length, std::string& record) {
  append_varint(record, (2 * distance) + (length == 1 ? 0 : 1));
  if (length != 1) append_varint(record, length);
}

}  // namespace

void SpanWriter::add(uint64_t begin, uint64_t end) {
  invariant(end_ <= begin && begin <= end, "spans ascend");
  if (begin > end_) {
    write_span();
    begin_ = begin;
  }
  end_ = end;
}

void SpanWriter::write_span() {
  constexpr size_t kSpansPerRecord = 1024;
  const uint64_t length = end_ - begin_;
  if (length == 0) return;
  if (record_.empty()) {
    append_varint(record_, written_end_);
    append_varint(record_, keys_);
  }
  append_span(begin_ - written_end_, length, record_);
  keys_ += length;
  written_end_ = begin_ = end_;
  if (++spans_ % kSpansPerRecord == 0) file_.add_record(Section::kOrder, std::exchange(record_, {}));
}

void SpanWriter::finish() {
  write_span();
  if (!record_.empty()) file_.add_record(Section::kOrder, std::exchange(record_, {}));
}

SpanReader::SpanReader(const KeyFile& file, uint64_t ordinal) : file_(&file) {
  const auto later = std::views::iota(uint64_t{1}, std::max<uint64_t>(1, file.records(Section::kOrder)));
  const auto starts_by = [&](uint64_t number) {
    return ByteReader(file.record(Section::kOrder, number)).varint() <= ordinal;
  };
  next_record_ = static_cast<uint64_t>(std::ranges::partition_point(later, starts_by) - later.begin());
}

std::string SpanReader::take_record(uint64_t begin, uint64_t end) {
  std::string record;
  append_varint(record, begin);
  append_varint(record, removed_below(begin));
  for (; begin < end && begin_ < end; next_span()) {
    const uint64_t first = std::max(begin_, begin);
    append_span(first - begin, end_ - first, record);
    begin = end_;
  }
  return record;
}

void SpanReader::start_record(std::string record) {
  record_ = std::move(record);
  ByteReader fields(record_);
  begin_ = end_ = fields.varint();
  keys_before_ = fields.varint();
  used_bytes_ = record_.size() - fields.rest().size();
}

void SpanReader::next_span() {
  keys_before_ += end_ - begin_;
  if (used_bytes_ == record_.size()) {
    if (file_ == nullptr || next_record_ >= file_->records(Section::kOrder)) {
      begin_ = end_ = UINT64_MAX;
      return;
    }
    start_record(file_->record(Section::kOrder, next_record_++));
  }
  ByteReader fields(std::string_view(record_).substr(used_bytes_));
  const uint64_t tagged = fields.varint();
  begin_ = end_ + (tagged / 2);
  end_ = begin_ + (tagged % 2 == 0 ? 1 : fields.varint());
  used_bytes_ = record_.size() - fields.rest().size();
}

}  // namespace prefixsort
