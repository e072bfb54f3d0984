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

}  // namespace prefixsort
