#pragma once

#include <array>

#include "base/spill_buffer.h"
#include "exchange/key_buffer.h"
#include "format/fixed_record.h"

namespace prefixsort {

// A key on a spill buffer of front-coded keys:
//
//   suffix bytes:12 bits | LCP:12 bits | count:8 bits | suffix
//
// If one of the three does not fit, all 32 bits are ones, and then come the LCP, the count and the sized
// suffix.
struct KeyRecord {
  uint64_t lcp = 0;
  uint64_t count = 0;
  std::string_view suffix;  // padded, if it was read

  [[gnu::always_inline]] static KeyRecord read(ByteReader& fields) {
    ByteReader copy = fields;  // it can live in registers
    const auto header = take_record<uint32_t>(copy);
    const KeyRecord record = header != kLong
                                 ? KeyRecord{header >> 12 & 0xfff, header >> 24, copy.bytes(header & 0xfff)}
                                 : KeyRecord{copy.varint(), copy.varint(), copy.sized()};
    fields = copy;
    return record;
  }

  [[gnu::always_inline]] void check_after(size_t last_key_bytes) const {
    if (lcp > last_key_bytes || lcp + suffix.size() > kMaxKeyBytes) [[unlikely]]
      fail(Fault::kCorrupt, "a key is too long, or shares more than the key before it has");
  }

  template <typename Text = std::string_view>
  [[gnu::always_inline]] void write(SpillBuffer& buffer) const {
    copy_text(Text(suffix), write_blank(lcp, count, suffix.size(), buffer));
  }

  // The caller writes the suffix, at the address returned.
  [[gnu::always_inline]] static char* write_blank(uint64_t lcp, uint64_t count, size_t suffix_bytes,
                                                  auto& buffer) {
    if ((lcp | suffix_bytes) > 0xfff || count >= 0xff) [[unlikely]] {
      std::array<char, sizeof kLong + (3 * kMaxVarintBytes)> header{};
      std::memcpy(header.data(), &kLong, sizeof kLong);
      const char* const end =
          put_varint(put_varint(put_varint(&header[sizeof kLong], lcp), count), suffix_bytes);
      char* const out = buffer.extend(end - header.data() + suffix_bytes);
      return static_cast<char*>(std::memcpy(out, header.data(), header.size())) + (end - header.data());
    }
    const auto header = static_cast<uint32_t>(suffix_bytes | lcp << 12 | count << 24);
    char* const out = buffer.extend(sizeof header + suffix_bytes);
    std::memcpy(out, &header, sizeof header);
    return out + sizeof header;
  }

 private:
  static constexpr uint32_t kLong = UINT32_MAX;
};

// Goes with each key record of a slice whose model packs tails. With a count, that record has only the key's
// head, and no count of its own. Without a packed tail, a head is the whole key.
struct TailRecord {
  uint64_t count = 0;
  Padded packed;

  [[gnu::always_inline]] static TailRecord read(SpillBuffer::Reader& records) {
    invariant(records.more(), "each key has a record of its tail");
    return {records.fields().varint(), Padded(records.fields().sized())};
  }
  [[gnu::always_inline]] void write(SpillBuffer& records) const {
    char* const out = records.add_blank(packed.size(), count);
    if (!packed.empty()) copy_text(packed, out);
  }
};

// Reads the records as they lie on the spill buffer, without putting the keys together.
class SuffixRecordCursor {
 public:
  explicit SuffixRecordCursor(const SpillBuffer& buffer) : reader_(buffer) {}

  [[gnu::always_inline]] bool next() {
    if (!reader_.more()) return false;
    const KeyRecord record = KeyRecord::read(reader_.fields());
    record.check_after(entry_.lcp + entry_.key.size());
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
    key_.advance(record.lcp, Padded(record.suffix));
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
