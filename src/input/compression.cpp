#include "input/compression.h"

namespace prefixsort {
namespace {

constexpr std::string_view kGzipMagic = "\x1f\x8b\x08";
constexpr std::string_view kZstdMagic = "\x28\xb5\x2f\xfd";

// RFC 1952: magic (3), flags, time (4), effort, system. A header that is cut short counts as one.
bool is_gzip_header(std::string_view head) {
  const auto byte = [head](size_t at) { return at < head.size() ? static_cast<uint8_t>(head[at]) : 0; };
  constexpr int kLastKnownSystem = 20;
  return head.starts_with(kGzipMagic) && (byte(3) & 0xe0) == 0 && (byte(8) & ~6) == 0 &&
         (byte(9) <= kLastKnownSystem || byte(9) == 255);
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

Compression detect_compression(std::string_view head, std::string_view name) {
  if (is_gzip_header(head) || (name.ends_with(".gz") && resembles(head, kGzipMagic)))
    return Compression::kGzip;
  if (is_zstd_header(head) || (name.ends_with(".zst") && resembles(head, kZstdMagic)))
    return Compression::kZstd;
  return Compression::kNone;
}

}  // namespace prefixsort
