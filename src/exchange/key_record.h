#pragma once

#include "base/spill_buffer.h"
#include "exchange/key_buffer.h"

namespace prefixsort {

// A spill buffer of front-coded keys. Each record is: LCP, count, suffix.
struct KeyRecord {
  uint64_t lcp = 0;
  uint64_t count = 0;
  std::string_view suffix;

  [[gnu::always_inline]] static KeyRecord read(ByteReader& fields) {
    ByteReader copy = fields;  // it can live in registers
    const KeyRecord record{copy.varint(), copy.varint(), copy.sized()};
    fields = copy;
    return record;
  }
  [[gnu::always_inline]] void write(SpillBuffer& buffer) const { buffer.add_text(suffix, lcp, count); }
};

// Reads the records as they lie on the spill buffer, without putting the keys together.
class SuffixRecordCursor {
 public:
  static constexpr bool kSuffixesOnly = true;
  explicit SuffixRecordCursor(const SpillBuffer& buffer) : reader_(buffer) {}

  [[gnu::always_inline]] bool next() {
    if (!reader_.more()) return false;
    const KeyRecord record = KeyRecord::read(reader_.fields());
    if (record.lcp > entry_.lcp + entry_.key.size() || record.lcp + record.suffix.size() > kMaxKeyBytes)
        [[unlikely]]
      fail(Fault::kCorrupt, "a key is too long, or shares more than the key before it has");

    entry_ = {record.suffix, static_cast<uint32_t>(record.lcp), record.count};
    return true;
  }
  const Entry& entry() const { return entry_; }
  // Ends the entry's text, so that many cursors that wait their turn do not each hold a long one.
  void release() { reader_.drop_used_chunk(); }

 private:
  SpillBuffer::Reader reader_;
  Entry entry_;
};

class KeyRecordCursor {
 public:
  explicit KeyRecordCursor(const SpillBuffer& buffer) : reader_(buffer) {}

  bool next() {
    if (!reader_.more()) return false;
    const KeyRecord record = KeyRecord::read(reader_.fields());
    key_.advance(record.lcp, record.suffix);
    entry_ = {key_.view(), static_cast<uint32_t>(record.lcp), record.count};
    return true;
  }
  const Entry& entry() const { return entry_; }

 private:
  SpillBuffer::Reader reader_;
  KeyBuffer key_;
  Entry entry_;
};

}  // namespace prefixsort
