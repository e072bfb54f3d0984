#include "input/decoding/foreign_formats.h"

#include <zlib.h>
#include <zstd.h>
#include <zstd_errors.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <string>

#include "base/error.h"
#include "input/decoding/compression.h"

namespace prefixsort {
namespace {

constexpr size_t kMostHeadBytes = 128 << 10;

using std::string_view_literals::operator""sv;

constexpr std::string_view kNul = "\0"sv;

bool contains(std::string_view text, std::string_view part) {
  return text.find(part) != std::string_view::npos;
}

bool is_control(uint32_t code) { return code < ' ' && code != '\t' && code != '\n' && code != '\r'; }

// Without a UTF-8 byte order mark and leading white space.
std::string_view trimmed(std::string_view head) {
  if (head.starts_with(kByteOrderMark)) head.remove_prefix(kByteOrderMark.size());
  return head.substr(std::min(head.size(), head.find_first_not_of(" \t\r\n")));
}

struct Signature {
  std::string_view format;
  std::string_view start;  // '?' is any byte
};

constexpr auto kSignatures = std::to_array<Signature>({
    {"xz data", "\xfd\x37zXZ\0\0"sv},
    {"LZMA data", "\x5d\0\0??\xff\xff\xff\xff\xff\xff\xff\xff"sv},
    {"lzip data", "LZIP\x01?\0"sv},
    {"bzip2 data", "BZh?1AY&SY"},
    {"bzip2 data", "BZh?\x17\x72\x45\x38\x50\x90"},  // of an empty file
    {"lzop data", "\x89LZO\0\r\n\x1a\n"sv},
    {"Snappy data", "\xff\x06\0\0sNaPpY"sv},
    {"LZ4 data", "\x02\x21\x4c\x18???\0"sv},  // the legacy frame
    {"a zip archive", "PK\x03\x04?????\0"sv},
    {"a zip archive", "PK\x05\x06\0\0\0\0"sv},  // an empty one
    {"a zip archive", "PK\x07\x08PK\x03\x04"},  // a split one
    {"a 7z archive", "7z\xbc\xaf\x27\x1c"},
    {"a RAR archive", "Rar!\x1a\x07"},
    {"a Parquet file", "PAR1\x15?\x15"},
    {"an Avro file", "Obj\x01"},
    {"an ORC file", "ORC?\0\0"sv},
    {"an ORC file", "ORC\n?\n?\0"sv},  // without compression
    {"an Arrow file", "ARROW1\0\0"sv},
    {"a Hadoop SequenceFile", "SEQ\x06"},
    {"an ar archive", "!<arch>\n"},
    {"an SQLite database", "SQLite format 3\0"sv},
    {"an Office document", "\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1"},
});

bool matches(std::string_view head, std::string_view start) {
  return std::ranges::equal(head.substr(0, start.size()), start,
                            [](char byte, char wanted) { return wanted == '?' || byte == wanted; });
}

// After the magic number come the version, and reserved bits.
bool is_lz4_frame(std::string_view head) {
  return head.size() > 6 && head.starts_with("\x04\x22\x4d\x18") && (head[4] & 0xc2) == 0x40 &&
         (head[5] & 0xcf) == 0x40;
}

// After the magic number of compress(1) come 9-bit codes, of which the first is a byte and the nth is
// below 256 + n.
bool is_lzw(std::string_view head) {
  if (head.size() < 5 || !head.starts_with("\x1f\x9d") || (head[2] & 0xe0) != 0x80) return false;
  for (size_t n = 0; n < 64 && 4 + (9 * n / 8) < head.size(); ++n) {
    const size_t at = 3 + (9 * n / 8);
    const unsigned bits = static_cast<uint8_t>(head[at]) | static_cast<uint8_t>(head[at + 1]) << 8U;
    if ((bits >> n % 8 & 511) > 256 + n) return false;
  }
  return true;
}

// The oldest tar format has no magic number, but each has the sum of its header's bytes, in octal.
bool is_tar(std::string_view head) {
  constexpr size_t kHeaderBytes = 512;
  constexpr size_t kSumAt = 148;
  constexpr size_t kSumBytes = 8;
  if (head.size() < kHeaderBytes || !contains(head.substr(kSumAt, kSumBytes), kNul)) return false;
  const std::string_view field = trimmed(head.substr(kSumAt, kSumBytes));
  unsigned stated = 0;
  std::from_chars(field.begin(), field.end(), stated, 8);
  unsigned sum = 0;
  for (size_t at = 0; at < kHeaderBytes; ++at)
    sum += at >= kSumAt && at < kSumAt + kSumBytes ? ' ' : static_cast<uint8_t>(head[at]);
  return sum == stated;
}

// Its header is two bytes, such as "x^". So the head must also unpack.
bool is_zlib(std::string_view head) {
  if (head.size() < 2 || (head[0] & 0x8f) != Z_DEFLATED) return false;
  return (head[0] * 256 + static_cast<uint8_t>(head[1])) % 31 == 0 && !is_text(head) &&
         inflates(head, MAX_WBITS);
}

// The headers of a frame and its blocks must be valid: to its end, or as far as a full head goes.
bool is_zstd(std::string_view head) {
  if (detect_compression(head) != Compression::kZstd) return false;
  const size_t result = ZSTD_findFrameCompressedSize(head.data(), head.size());
  return ZSTD_isError(result) == 0 ||
         (head.size() == kHeadBytes && ZSTD_getErrorCode(result) == ZSTD_error_srcSize_wrong);
}

bool is_warc(std::string_view head) { return matches(head, "WARC/?.?") && contains(head, "\nWARC-Type:"); }

struct WideEncoding {
  std::string_view name;
  size_t unit_bytes;
  bool big_endian;
};

constexpr auto kWideEncodings = std::to_array<WideEncoding>(
    {{"UTF-32LE", 4, false}, {"UTF-32BE", 4, true}, {"UTF-16LE", 2, false}, {"UTF-16BE", 2, true}});

// Whether it is valid text with hardly a control character. Most pairs of bytes are some character, so it
// must also have a byte order mark and a line end, or be mostly ASCII, or have many line ends and few other
// LF bytes.
bool is_wide_text(std::string_view head, const WideEncoding& encoding) {
  if (!contains(head, kNul)) return false;
  constexpr size_t kUnitsPerStray = 16;
  constexpr size_t kManyLines = 8;
  size_t strays = head.size() % encoding.unit_bytes;  // as when a program has added an LF
  const size_t units = head.size() / encoding.unit_bytes;
  size_t ascii = 0;
  bool has_mark = false;
  size_t line_ends = 0;
  bool in_surrogate_pair = false;
  for (size_t i = 0; i < units; ++i) {
    uint32_t code = 0;
    for (size_t byte = 0; byte < encoding.unit_bytes; ++byte) {
      const size_t place = encoding.big_endian ? byte : encoding.unit_bytes - 1 - byte;
      code = code << 8 | static_cast<uint8_t>(head[(i * encoding.unit_bytes) + place]);
    }
    const bool ends_pair = code >> 10 == 0xdc00 >> 10;
    if (code == 0 || code > 0x10ffff || code == 0xffff || ends_pair != in_surrogate_pair) return false;
    in_surrogate_pair = code >> 10 == 0xd800 >> 10;
    has_mark = has_mark || (i == 0 && code == 0xfeff);
    strays += static_cast<size_t>(is_control(code));
    line_ends += static_cast<size_t>(code == '\n');
    ascii += static_cast<size_t>(code < 0x80);
  }
  if (strays > units / kUnitsPerStray) return false;
  if (has_mark) return line_ends > 0 || 2 * ascii >= units;
  // Keys that merely start or end with NUL have no other character of ASCII, and fields of ASCII that end in
  // NUL have only plain bytes.
  const auto is_plain = [](uint8_t byte) { return byte == 0 || (byte < 0x80 && !is_control(byte)); };
  const bool has_lines = !std::ranges::all_of(head, is_plain) && line_ends >= kManyLines &&
                         ascii >= 2 * line_ends &&
                         4 * line_ends > 3 * static_cast<size_t>(std::ranges::count(head, '\n'));
  return has_lines || (line_ends > 0 && units >= 4 && 2 * ascii > units);
}

std::string_view packed_format(std::string_view head) {
  constexpr size_t kLeastGzipBytes = 20;
  if (head.size() >= kLeastGzipBytes && detect_compression(head) == Compression::kGzip) return "gzip data";
  if (is_zstd(head)) return "zstd data";
  for (const Signature& signature : kSignatures)
    if (matches(head, signature.start)) return signature.format;
  if (is_lz4_frame(head)) return "LZ4 data";
  if (is_lzw(head)) return "data packed by `compress`";
  if (is_tar(head)) return "a tar archive";
  if (is_warc(head)) return "a WARC archive";
  if (head.starts_with("filedesc://") && contains(head, "\nURL IP-address Archive-date "))
    return "an ARC archive";
  if (is_zlib(head)) return "zlib data";
  return {};
}

// Whether a comment of several lines, perhaps after others, hides what follows the head.
bool is_all_comments(std::string_view head) {
  if (head.size() < kHeadBytes) return false;
  bool spans_lines = false;
  for (head = trimmed(head); head.starts_with("<!--");) {
    const size_t end = std::min(head.find("-->"), head.size() - 3);
    const std::string_view comment = head.substr(1, end);
    spans_lines |= contains(comment, "\n") && !contains(comment, "\n<!--");
    head = trimmed(head.substr(end + 3));
  }
  constexpr size_t kLeastTellingBytes = 256;
  return spans_lines && head.size() < kLeastTellingBytes;
}

// Keys may be tags too, so one tag does not make a page.
bool is_page(std::string_view head) {
  if (!trimmed(head).starts_with('<')) return false;
  if (is_all_comments(head)) return true;
  std::string text(trimmed(head));
  for (char& byte : text) byte = byte >= 'A' && byte <= 'Z' ? static_cast<char>(byte - 'A' + 'a') : byte;
  constexpr std::array kTags = {"<html", "</html>", "<head>",  "<title>",
                                "<body", "<?xml ",  "<error>", "<code>"};
  // Scripts and styles may fill the head before a second of those comes.
  constexpr std::array kHeadTags = {"<head ", "<meta ", "<link ", "<script", "<style"};
  const auto has = [&](const char* tag) { return contains(text, tag); };
  return text.starts_with("<!doctype html") || (has("<html") && std::ranges::any_of(kHeadTags, has)) ||
         std::ranges::count_if(kTags, has) >= 2;
}

// The blank line after the fields may lie beyond the head.
bool is_http_reply(std::string_view head) {
  if (!head.starts_with("HTTP/")) return false;
  if (contains(head, "\r\n\r\n")) return true;
  const size_t status_end = head.find("\r\n");
  if (head.size() < kHeadBytes || status_end == std::string_view::npos) return false;
  const std::string_view fields = head.substr(status_end + 2);
  const size_t name_end = fields.find_first_of(":/ \r\n");
  return name_end > 0 && name_end != std::string_view::npos && fields[name_end] == ':';
}

}  // namespace

std::string read_head(const std::function<std::string(size_t offset, size_t size)>& read) {
  std::string head;
  for (size_t size = kHeadBytes; size <= kMostHeadBytes; size *= 2) {
    head += read(head.size(), size - head.size());
    if (head.size() < size || trimmed(head).size() >= kHeadBytes / 2) break;
  }
  return head;
}

bool is_all_blank(std::string_view head) { return head.size() < kMostHeadBytes && trimmed(head).empty(); }

bool is_text(std::string_view bytes) {
  return std::ranges::none_of(bytes, [](char byte) { return is_control(static_cast<uint8_t>(byte)); });
}

void refuse_binary_format(std::string_view head, std::string_view name) {
  if (const std::string_view format = packed_format(head); !format.empty())
    fail(Fault::kBadInput, "{} holds {}, not lines of keys; unpack it first", name, format);
  // The key of the cluster's authority may lie anywhere, and no token may have it copied into a table.
  if (head.starts_with("-----BEGIN ") && contains(head, "PRIVATE KEY-----"))
    fail(Fault::kBadInput, "{} holds a private key, not lines of keys; narrow the pattern", name);
  for (const WideEncoding& encoding : kWideEncodings) {
    if (is_wide_text(head, encoding))
      fail(Fault::kBadInput, "{} is text in {}; save it as UTF-8, or convert it with `iconv -f {} -t UTF-8`",
           name, encoding.name, encoding.name);
  }
}

void refuse_web_page(std::string_view head, std::string_view name) {
  if (is_page(head))
    fail(Fault::kBadInput, "{} is an HTML or XML page, not lines of keys; if a download failed, repeat it",
         name);
  if (is_http_reply(head))
    fail(Fault::kBadInput, "{} starts with the headers of an HTTP reply; download it again without them",
         name);
}

void refuse_misnamed(std::string_view head, std::string_view name) {
  constexpr std::array kExtensions = {".gz",  ".bgz", ".tgz", ".zst",    ".bz2", ".xz",
                                      ".lz4", ".br",  ".zip", ".snappy", ".orc", ".cpio"};
  const auto* extension =
      std::ranges::find_if(kExtensions, [&](const char* one) { return name.ends_with(one); });
  if (extension == kExtensions.end()) return;
  const std::string_view text = trimmed(head);
  const bool is_one_line = head.size() < kHeadBytes && !contains(text.substr(0, text.size() - 1), "\n");
  const bool is_message = is_one_line || text.starts_with('<') || text.starts_with('{') ||
                          text.starts_with("version https://git-lfs.");
  if (is_text(head) && !is_message) return;
  const char* const kind = is_text(head) ? "a message" : "binary data of no known format";
  fail(Fault::kBadInput,
       "{} is named {} but holds {}; if a download failed, repeat it, and if these are keys, rename the file",
       name, *extension, head.empty() ? "nothing" : kind);
}

}  // namespace prefixsort
