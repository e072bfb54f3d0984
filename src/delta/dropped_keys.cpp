#include "delta/dropped_keys.h"

namespace prefixsort {

// 63 bits fill nine bytes of a varint.
void send_dropped(const KeyFile& dropped, const Bounds& bounds, PacketWriter& out) {
  for_each_dropped(dropped, bounds, [&](const CountedHash& key) {
    out.add_number(static_cast<uint64_t>(key.hash) & INT64_MAX);
    out.add_number(static_cast<uint64_t>(key.hash >> 63) & INT64_MAX);
    out.add_number(static_cast<uint64_t>(key.hash >> 126) + ((key.count - 1) << 2));
    out.end_record(true);
  });
  out.end_record(false);
}

void receive_dropped(PacketReader& reply, SpillBuffer& hashes) {
  for (reply.expect_next(); reply.flag(); reply.expect_next()) {
    const Hash128 low = reply.number();
    const Hash128 middle = reply.number();
    const uint64_t rest = reply.number();
    const CountedHash key{low + (middle << 63) + (Hash128{rest} << 126), (rest >> 2) + 1};
    std::memcpy(hashes.extend(sizeof key), &key, sizeof key);
  }
}

DroppedKeysCursor::DroppedKeysCursor(SegmentCursor& base, std::span<CountedHash> dropped, KeyHasher& hasher)
    : base_(base), hasher_(hasher), dropped_(dropped), has_next_(base.next()), text_(32 << 10) {}

uint64_t DroppedKeysCursor::count_of(Hash128 hash) const {
  uint64_t count = 0;
  for (const CountedHash& key : dropped_.find(hash)) count += key.count;
  return count;
}

bool DroppedKeysCursor::read_batch() {
  at_ = size_ = 0;
  if (!has_next_) return false;
  text_.resize(std::max(text_.size(), base_.entry().key.size() + kPaddingBytes));
  for (size_t used = 0; has_next_ && size_ < entries_.size(); has_next_ = base_.next()) {
    const Entry& entry = base_.entry();
    if (used + entry.key.size() + kPaddingBytes > text_.size()) break;
    std::memcpy(&text_[used], entry.key.data(), entry.key.size());
    entries_[size_++] = {{&text_[used], entry.key.size()}, entry.lcp, entry.count};
    used += entry.key.size();
  }
  for (const Entry& entry : std::span(entries_).first(size_)) hasher_.add(entry.key);
  for (size_t at = 0; const Hash128 hash : hasher_.take()) counts_[at++] = count_of(hash);
  return true;
}

}  // namespace prefixsort
