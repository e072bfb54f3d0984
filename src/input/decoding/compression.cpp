#include "input/decoding/compression.h"

#include <zlib.h>

#include <array>
#include <new>

namespace prefixsort {
namespace {

constexpr std::string_view kGzipMagic = "\x1f\x8b\x08";
constexpr std::string_view kZstdMagic = "\x28\xb5\x2f\xfd";

// RFC 1952: magic (3), flags, time (4), effort, system. A header that is cut short counts as one. The last
// two may be anything, but if they are unusual, only unpacking tells the file from binary keys.
bool is_gzip_header(std::string_view head) {
  const auto byte = [head](size_t at) { return at < head.size() ? static_cast<uint8_t>(head[at]) : 0; };
  constexpr int kLastKnownSystem = 20;
  constexpr int kGzipWrapper = 16;
  if (!head.starts_with(kGzipMagic) || (byte(3) & 0xe0) != 0) return false;
  const bool is_usual = (byte(8) & ~6) == 0 && (byte(9) <= kLastKnownSystem || byte(9) == 255);
  return is_usual || inflates(head, kGzipWrapper + MAX_WBITS);
}

// RFC 8878: a frame, or a skippable one, as pzstd writes first.
bool is_zstd_header(std::string_view head) {
  return head.starts_with(kZstdMagic) ||
         (head.size() >= 4 && (head[0] & 0xf0) == 0x50 && head.substr(1, 3) == "\x2a\x4d\x18");
}

// Whether the head is the magic number cut short, or with one wrong byte.
bool resembles(std::string_view head, std::string_view magic) {
  if (head.size() < magic.size()) return !head.empty() && magic.starts_with(head);
  size_t wrong = 0;
  for (size_t i = 0; i < magic.size(); ++i) wrong += static_cast<size_t>(head[i] != magic[i]);
  return wrong <= 1;
}

}  // namespace

bool inflates(std::string_view head, int window_bits) {
  constexpr size_t kConvincingBytes = 256;
  z_stream stream{.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(head.data())),  // NOLINT: only read
                  .avail_in = static_cast<uInt>(head.size())};
  if (inflateInit2(&stream, window_bits) != Z_OK) throw std::bad_alloc();
  std::array<Bytef, kHeadBytes> unpacked;
  int status = Z_OK;
  while (status == Z_OK) {
    stream.next_out = unpacked.data();
    stream.avail_out = unpacked.size();
    status = inflate(&stream, Z_NO_FLUSH);
  }
  inflateEnd(&stream);
  return status == Z_STREAM_END || (status == Z_BUF_ERROR && head.size() >= kConvincingBytes);
}

Compression detect_compression(std::string_view head, std::string_view name) {
  if (is_gzip_header(head) || (name.ends_with(".gz") && resembles(head, kGzipMagic)))
    return Compression::kGzip;
  if (is_zstd_header(head) || (name.ends_with(".zst") && resembles(head, kZstdMagic)))
    return Compression::kZstd;
  return Compression::kNone;
}

}  // namespace prefixsort
