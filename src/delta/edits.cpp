// A record of edits. All numbers are varints.
//
//   record  0x80 0x00 | keys kept, keys removed, bytes removed and keys added before it | up to 512 edits
//   edit    3 x keys kept                                                  adds one key
//           3 x keys kept + 1 | bytes removed                              removes one
//           3 x keys kept + 2 | keys removed | bytes removed | keys added
//
// A record of spans, which never starts with those two bytes:
//
//   record  the parent's ordinal before it | keys removed before it | spans
//   span    2 x keys kept, plus 1 if a number follows | keys removed, unless that is 1

#include "delta/edits.h"

#include <ranges>

namespace prefixsort {
namespace {

constexpr std::string_view kMark("\x80\0", 2);
constexpr size_t kEditsPerRecord = 512;
enum Form : uint8_t { kAddsOne, kRemovesOne, kAny, kForms };

void require(bool holds) {
  if (!holds) [[unlikely]]
    fail(Fault::kCorrupt, "a delta's edits do not add up");
}

// Sums of a few such numbers cannot wrap.
uint64_t bounded(uint64_t number) {
  require(number >> 61 == 0);
  return number;
}

EditSums take_start(ByteReader& fields) {
  if (fields.rest().starts_with(kMark)) {
    fields.bytes(kMark.size());
    return {bounded(fields.varint()), bounded(fields.varint()), bounded(fields.varint()),
            bounded(fields.varint())};
  }
  const uint64_t parent_ordinal = bounded(fields.varint());
  const uint64_t removed = bounded(fields.varint());
  return {bounded(parent_ordinal - removed), removed};
}

void take_edit(ByteReader& fields, EditSums& sums) {
  const uint64_t tagged = bounded(fields.varint());
  const uint64_t form = tagged % kForms;
  sums.kept += tagged / kForms;
  if (form != kAddsOne) {
    sums.removed += form == kAny ? bounded(fields.varint()) : 1;
    sums.removed_bytes += bounded(fields.varint());
  }
  if (form != kRemovesOne) sums.added += form == kAny ? bounded(fields.varint()) : 1;
}

void take_span(ByteReader& fields, EditSums& sums) {
  const uint64_t tagged = bounded(fields.varint());
  sums.kept += tagged / 2;
  sums.removed += tagged % 2 == 0 ? 1 : bounded(fields.varint());
}

EditSums read_start(const KeyFile& file, uint64_t record) {
  const std::string stored = file.record(Section::kOrder, record);
  ByteReader fields(stored);
  return take_start(fields);
}

void append_varints(std::string& out, auto... numbers) { (append_varint(out, numbers), ...); }

}  // namespace

void append_span(uint64_t kept, uint64_t removed, std::string& record) {
  removed == 1 ? append_varints(record, 2 * kept) : append_varints(record, (2 * kept) + 1, removed);
}

void EditWriter::remove(uint64_t keys, uint64_t bytes) {
  sums_.removed += keys;
  sums_.removed_bytes += bytes;
  is_open_ |= keys > 0;
}

void EditWriter::add(uint64_t keys) {
  sums_.added += keys;
  is_open_ |= keys > 0;
}

void EditWriter::end_edit() {
  const EditSums before = std::exchange(written_, sums_);
  if (record_.empty())
    append_varints(record_ = kMark, before.kept, before.removed, before.removed_bytes, before.added);
  const uint64_t tag = kForms * (sums_.kept - before.kept);
  const uint64_t removed = sums_.removed - before.removed;
  const uint64_t bytes = sums_.removed_bytes - before.removed_bytes;
  const uint64_t added = sums_.added - before.added;
  if (removed + added > 1) {
    append_varints(record_, tag + kAny, removed, bytes, added);
  } else if (removed == 1) {
    append_varints(record_, tag + kRemovesOne, bytes);
  } else {
    append_varints(record_, tag + kAddsOne);
  }
  is_open_ = false;
  if (++edits_ % kEditsPerRecord == 0) file_.add_record(Section::kOrder, std::exchange(record_, {}));
}

void EditWriter::finish() {
  if (is_open_) end_edit();
  if (!record_.empty()) file_.add_record(Section::kOrder, std::exchange(record_, {}));
}

EditSums EditIndex::start_of(const KeyFile& file, uint64_t record) {
  std::unique_lock lock(mutex_);
  if (const auto found = starts_.find(record); found != starts_.end()) return found->second;
  lock.unlock();
  const EditSums start = read_start(file, record);
  lock.lock();
  return starts_[record] = start;
}

bool has_full_edits(const KeyFile& delta) {
  return delta.is_indexed() &&
         (delta.records(Section::kOrder) == 0 || delta.record(Section::kOrder, 0).starts_with(kMark));
}

void EditCursor::load(std::string record) {
  record_ = std::move(record);
  ByteReader fields(record_);
  const EditSums start = take_start(fields);
  decode(start, fields);
}

void EditCursor::decode(EditSums sums, ByteReader fields) {
  constexpr size_t kMostEdits = 1024;  // no file's record has more
  const bool is_full = record_.starts_with(kMark);
  at_ = 0;
  sums_.reserve(1 + std::min(fields.rest().size(), is_full ? kEditsPerRecord : kMostEdits));
  for (sums_.assign(1, sums); !fields.done() && sums_.size() <= kMostEdits; sums_.push_back(sums)) {
    is_full ? take_edit(fields, sums) : take_span(fields, sums);
    bounded(sums.kept | sums.removed | sums.removed_bytes | sums.added);
  }
  decoded_bytes_ = record_.size() - fields.rest().size();
}

void EditCursor::load(uint64_t record) {
  at_ = 0;
  if (record >= records() || record + 1 == next_record_) return;
  const EditSums start = record == 0 ? EditSums() : sums_.back();
  load(file_->record(Section::kOrder, record));
  if (record == 0 || record == next_record_) require(sums_.front() == start);
  next_record_ = record + 1;
}

void EditCursor::rewind() { load(0); }

void EditCursor::next() {
  if (!is_past_end()) ++at_;
  if (is_past_end() && decoded_bytes_ < record_.size())
    decode(sums_.back(), ByteReader(std::string_view(record_).substr(decoded_bytes_)));
  if (is_past_end() && next_record_ < records()) load(next_record_);
}

void EditCursor::seek(Measure measure, uint64_t goal) {
  // Most goals are near the last one.
  for (int steps = 0; steps < 4 && !is_past_end() && goal >= (before().*measure)(); ++steps, ++at_)
    if (goal < (after().*measure)()) return;
  if (goal < (sums_.front().*measure)() || (goal >= (sums_.back().*measure)() && next_record_ < records())) {
    const auto later = std::views::iota(uint64_t{1}, records());
    const auto start = [&](uint64_t record) {
      return std::invoke(measure,
                         index_ != nullptr ? index_->start_of(*file_, record) : read_start(*file_, record));
    };
    load(static_cast<uint64_t>(std::ranges::upper_bound(later, goal, {}, start) - later.begin()));
  }
  at_ = std::ranges::upper_bound(sums_.begin() + 1, sums_.end(), goal, {}, measure) - (sums_.begin() + 1);
}

}  // namespace prefixsort
