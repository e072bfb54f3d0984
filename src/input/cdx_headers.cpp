#include "input/cdx_headers.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/cpu.h"
#include "input/decoding/foreign_formats.h"

namespace prefixsort {
namespace {

constexpr auto kHeaderStarts = std::to_array<std::string_view>(
    {" CDX ", "!OpenWayback-CDXJ", "!meta ", "!context ", "!id ", "!keys ", "!fields "});

bool starts_as_header(std::string_view line) {
  return std::ranges::any_of(kHeaderStarts, [&](std::string_view start) { return line.starts_with(start); });
}

// Whether a line that may be a header starts after this byte. No branches, so that loops use vectors.
[[gnu::always_inline]] inline bool precedes_candidate(const char* at) {
  return static_cast<bool>(static_cast<int>(at[0] == '\n') &
                           (static_cast<int>((at[1] | 1) == '!') |
                            static_cast<int>(at[1] == kByteOrderMark[0])));  // ' ' | 1 is '!'
}

// The start of the first such line after `from`, or else the end.
[[gnu::always_inline]] inline size_t next_candidate(const char* text, size_t size, size_t from) {
  constexpr size_t kStretchBytes = 256;
  for (; from + kStretchBytes < size; from += kStretchBytes) {
    uint8_t found = 0;
    for (size_t i = 0; i < kStretchBytes; ++i)
      found |= static_cast<uint8_t>(precedes_candidate(text + from + i));
    if (found != 0) break;
  }
  while (from + 1 < size && !precedes_candidate(text + from)) ++from;
  return from + 1;
}

}  // namespace

bool CdxHeaders::is_header(std::string_view line) {
  in_preamble_ = in_preamble_ && offset_ < kPreambleBytes;
  offset_ += line.size() + 1;
  if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
  // A file whose lines end with CR alone is all one line, and its keys must not go with its header.
  const auto has_inner_cr = [&] { return line.find('\r') < line.find_last_not_of('\r'); };
  if ((starts_as_header(line) || (in_preamble_ && line.starts_with('!'))) && !has_inner_cr()) return true;
  in_preamble_ = in_preamble_ && line.find_first_not_of(" \t\r") == std::string_view::npos;
  return false;
}

size_t CdxHeaders::remove(std::span<char> lines, const std::function<void(std::string_view)>& take) {
  const std::string_view text(lines.data(), lines.size());
  size_t kept_bytes = 0;
  for (size_t at = 0, next = 0; at < text.size(); at = next) {
    const std::string_view line = text.substr(at, text.find('\n', at) - at);
    next = at + line.size() + 1;
    if (is_header(line)) {
      take(line);
      continue;
    }
    if (!in_preamble_) next = run_fastest<next_candidate>(text.data(), text.size(), next - 1);
    if (kept_bytes < at) std::memmove(lines.data() + kept_bytes, lines.data() + at, next - at);
    kept_bytes += next - at;
  }
  return kept_bytes;
}

}  // namespace prefixsort
