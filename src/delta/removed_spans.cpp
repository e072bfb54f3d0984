#include "delta/removed_spans.h"

#include <ranges>

#include "base/varint.h"

namespace prefixsort {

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
  append_varint(record_, (2 * (begin_ - written_end_)) + (length == 1 ? 0 : 1));
  if (length != 1) append_varint(record_, length);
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

void SpanReader::next_span() {
  keys_before_ += end_ - begin_;
  ByteReader fields(std::string_view(record_).substr(used_bytes_));
  if (fields.done()) {
    if (next_record_ >= file_->records(Section::kOrder)) {
      begin_ = end_ = UINT64_MAX;
      return;
    }
    record_ = file_->record(Section::kOrder, next_record_++);
    fields = ByteReader(record_);
    end_ = fields.varint();
    keys_before_ = fields.varint();
  }
  const uint64_t tagged = fields.varint();
  begin_ = end_ + (tagged / 2);
  end_ = begin_ + (tagged % 2 == 0 ? 1 : fields.varint());
  used_bytes_ = record_.size() - fields.rest().size();
}

}  // namespace prefixsort
