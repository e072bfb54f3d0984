// Only the first mark after a line's timestamp counts. If the line has such a byte of its own before any
// fold, kEscapeMark goes before it.

#include "format/cdx_fold.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <utility>

#include "base/cpu.h"
#include "base/error.h"
#include "base/padded.h"
#include "text/bits.h"
#include "text/window.h"

namespace prefixsort {
namespace {

// Bytes that UTF-8 never uses, and that the text model takes for letters.
constexpr char kEscapeMark = '\xfd';
constexpr char kUrlMark = '\xff';  // host and path. The byte between these two stands for the host alone

constexpr size_t kTimestampBytes = 14;
constexpr size_t kMostHostBytes = 64;  // a line with a longer one is not folded
constexpr size_t kReachBytes = 48;     // from the timestamp to the host, at most

using Bytes = text::Window<uint64_t>;

// What lies past the text's end is NUL.
[[gnu::always_inline]] inline Bytes bytes_at(std::string_view text, size_t at) {
  if (at + sizeof(Bytes) <= text.size()) [[likely]]
    return Bytes(text.data() + at);
  std::array<char, sizeof(Bytes)> padded{};
  text.substr(std::min(at, text.size())).copy(padded.data(), padded.size());
  return Bytes(padded.data());
}

// The place of the first such byte, or `end` or more if there is none before that.
[[gnu::always_inline]] inline size_t find(std::string_view text, char byte, size_t end) {
  for (size_t at = 0;; at += sizeof(Bytes)) {
    const uint64_t found = bytes_at(text, at).equal(byte);
    if (found != 0 || at + sizeof(Bytes) >= end) return at + std::countr_zero(found);
  }
}

struct Line {
  size_t host_bytes = 0;       // as in a SURT: "org,example"
  size_t path_bytes = 0;       // after that and a bracket
  size_t after_timestamp = 0;  // 0 if it is no such line
};

[[gnu::always_inline]] inline Line parse(std::string_view key) {
  const size_t space = find(key, ' ', key.size());
  const size_t last = space + 1 + kTimestampBytes;
  if (last >= key.size() || key[last] != ' ') return {};
  const size_t bracket = find(key, ')', space);
  return bracket < space ? Line{bracket, space - bracket - 1, last + 1} : Line{};
}

// The place of the first mark that counts, or else the key's size.
[[gnu::always_inline]] inline size_t find_mark(std::string_view key, const Line& line, size_t known) {
  const size_t passed_bytes =
      std::clamp(known, line.after_timestamp, line.after_timestamp + kReachBytes) - line.after_timestamp;
  const uint64_t marks = bytes_at(key, line.after_timestamp).within(kEscapeMark, kUrlMark);
  const uint64_t counted = text::low_bits(marks, kReachBytes) >> passed_bytes << passed_bytes;
  return counted == 0 ? key.size() : line.after_timestamp + std::countr_zero(counted);
}

// Calls `visit(start, bytes)` for the labels of a SURT's host, as a URL has them: "example" and "org" for
// "org,example". It stops when that returns false, and returns whether it came to the end.
[[gnu::always_inline]] inline bool visit_labels(std::string_view key, size_t host_bytes, auto visit) {
  uint64_t commas = bytes_at(key, 0).equal(',');
  if (host_bytes < kMostHostBytes) commas = text::low_bits(commas, host_bytes);
  for (size_t end = host_bytes;; commas = text::low_bits(commas, end)) {
    const size_t start = std::bit_width(commas);
    if (!visit(start, end - start)) return false;
    if (start == 0) return true;
    end = start - 1;
  }
}

[[gnu::always_inline]] inline size_t unfold(std::string_view folded, char* key, size_t known) {
  const std::string_view whole(key, known + folded.copy(key + known, folded.size()));
  const Line line = parse(whole);
  const size_t at = line.after_timestamp == 0 ? whole.size() : find_mark(whole, line, known);
  if (at == whole.size()) return at;
  const char mark = key[at];
  char* out = key + at;
  if (mark != kEscapeMark) {
    visit_labels(whole, std::min(line.host_bytes, kMostHostBytes),
                 [&](size_t start, size_t bytes) __attribute__((always_inline)) {
                   std::memmove(out, key + start, kMostHostBytes);
                   out[bytes] = '.';
                   out += bytes + 1;
                   return true;
                 });
    --out;
  }
  if (mark == kUrlMark) out = std::copy_n(key + line.host_bytes + 1, line.path_bytes, out);
  return out - key + folded.copy(out, folded.size(), at + 1 - known);
}

}  // namespace

bool is_cdx_line(std::string_view key) { return run_fastest<parse>(key).after_timestamp > 0; }

std::string_view Unfolder::next(size_t lcp, std::string_view head, std::string_view growth,
                                std::string_view folded) {
  if (lcp > size_) fail(Fault::kCorrupt, "a folded key shares more than the key before it has");
  const size_t known = lcp + head.size() + growth.size();
  const size_t room_bytes = (2 * (known + folded.size())) + kPaddingBytes;
  if (room_.size() < room_bytes) room_.resize(room_bytes);
  copy_text(head, &room_[lcp]);
  copy_text(growth, &room_[lcp + head.size()]);
  size_ = run_fastest<unfold>(folded, room_.data(), known);
  return key().substr(lcp);
}

}  // namespace prefixsort
