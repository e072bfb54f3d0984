// Packed bytes:
//
//   least byte value   sized varints: the width of each value from there on   rANS stream

#include "text/byte_counts.h"

#include <array>
#include <cmath>

#include "base/varint.h"
#include "text/rans.h"

namespace prefixsort::text {
namespace {

constexpr uint32_t kScaleBits = 11;

double entropy_bytes(std::span<const uint32_t> counts, double total) {
  double bits = 0;
  for (const uint32_t count : counts) bits += count > 0 ? count * std::log2(total / count) : 0;
  return bits / 8;
}

}  // namespace

size_t pack_by_counts(std::string_view raw, std::span<char> room) {
  if (raw.empty() || raw.size() > UINT32_MAX) return 0;
  std::array<uint32_t, 256> counts{};
  for (const uint8_t byte : raw) ++counts[byte];
  size_t least = 0;
  size_t end = counts.size();
  while (counts[least] == 0) ++least;
  while (counts[end - 1] == 0) --end;
  const std::span widths(&counts[least], end - least);
  if (entropy_bytes(widths, raw.size()) + widths.size() >= room.size()) return 0;
  scale_to_widths(widths, raw.size(), kScaleBits);
  std::array<Share, 256> shares{};
  std::string table;
  for (uint32_t value = least, start = 0; value < end; start += counts[value++]) {
    shares[value] = {start, counts[value], kScaleBits};
    append_varint(table, counts[value]);
  }
  std::string packed(1, static_cast<char>(least));
  append_varint(packed, table.size());
  packed += table;
  std::string stream_room(room.size() + RansWriter::kLeastRoomBytes, '\0');
  RansWriter writer(stream_room);
  for (size_t i = raw.size(); i-- > 0;) writer.put(shares[static_cast<uint8_t>(raw[i])]);
  const std::string_view stream = writer.finish();
  packed += stream;
  if (stream.empty() || packed.size() > room.size()) return 0;
  std::ranges::copy(packed, room.begin());
  return packed.size();
}

bool unpack_by_counts(std::string_view packed, std::span<char> raw) {
  ByteReader fields(packed);
  size_t value = static_cast<uint8_t>(fields.bytes(1)[0]);
  std::array<Share, 256> shares{};
  std::array<uint8_t, 1U << kScaleBits> value_of_slot{};
  uint32_t start = 0;
  for (ByteReader table(fields.sized()); !table.done(); ++value) {
    const uint64_t width = table.varint();
    if (value == shares.size() || width > value_of_slot.size() - start) return false;
    shares[value] = {start, static_cast<uint32_t>(width), kScaleBits};
    std::fill_n(value_of_slot.begin() + start, width, value);
    start += width;
  }
  RansReader reader(fields.rest());
  for (char& byte : raw) {
    const uint8_t found = value_of_slot[reader.slot(kScaleBits)];
    reader.take(shares[found]);
    byte = static_cast<char>(found);
  }
  return reader.done();
}

}  // namespace prefixsort::text
