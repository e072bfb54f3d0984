// Only the first mark after a line's timestamp counts. If the line has such a byte of its own before any
// fold, kEscapeMark goes before it.

#include "format/cdx_fold.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <utility>

#include "text/window.h"

namespace prefixsort {
namespace {

// Bytes that UTF-8 never uses, and that the text model takes for letters.
constexpr char kEscapeMark = '\xfd';
constexpr char kHostMark = '\xfe';
constexpr char kUrlMark = '\xff';  // host and path

constexpr size_t kTimestampBytes = 14;
constexpr size_t kMostHostBytes = 64;  // a line with a longer one is not folded
constexpr size_t kReachBytes = 48;     // from the timestamp to the host, at most

struct Line {
  std::string_view host;  // as in a SURT: "org,example"
  std::string_view path;
  size_t after_timestamp;
};

std::optional<Line> parse(std::string_view key) {
  const size_t space = key.find(' ');
  if (space == std::string_view::npos) return {};
  const size_t last = space + 1 + kTimestampBytes;
  if (last >= key.size() || key[last] != ' ') return {};
  const size_t bracket = key.substr(0, space).find(')');
  if (bracket == std::string_view::npos) return {};
  return Line{key.substr(0, bracket), key.substr(bracket + 1, space - bracket - 1), last + 1};
}

// The place of the first mark that counts, or else the key's size.
size_t find_mark(std::string_view key, const Line& line, size_t known) {
  const size_t end = std::min(key.size(), line.after_timestamp + kReachBytes);
  for (size_t at = std::max(known, line.after_timestamp); at < end; ++at)
    if (static_cast<uint8_t>(key[at]) >= static_cast<uint8_t>(kEscapeMark)) return at;
  return key.size();
}

// A SURT's host, as a URL has it: "example.org" for "org,example".
class Host {
 public:
  explicit Host(std::string_view surt_host) : size_(surt_host.size()) {
    std::array<char, 2 * kMostHostBytes> labels{};
    surt_host.copy(labels.data(), size_);
    // Each label is written with all that follows it, which the next one overwrites.
    char* out = bytes_.data();
    size_t end = size_;
    for (uint64_t commas = text::Window<uint64_t>(labels.data()).equal(','); commas != 0;) {
      const size_t comma = std::bit_width(commas) - 1;
      commas ^= uint64_t{1} << comma;
      std::memcpy(out, &labels[comma + 1], kMostHostBytes);
      out += std::exchange(end, comma) - comma;
      out[-1] = '.';
    }
    std::memcpy(out, labels.data(), kMostHostBytes);
  }
  std::string_view view() const { return {bytes_.data(), size_}; }

 private:
  size_t size_;
  std::array<char, 2 * kMostHostBytes> bytes_;
};

// Where the URL's host starts, after any "www." that the SURT has dropped. 0 if it is not found.
size_t find_host(std::string_view key, const Line& line, std::string_view host) {
  const std::string_view near = key.substr(0, line.after_timestamp + kReachBytes - 1);
  const size_t slash = near.find("//", line.after_timestamp);
  if (slash == std::string_view::npos) return 0;
  if (key.substr(slash + 2).starts_with(host)) return slash + 2;
  const size_t dot = near.find('.', slash);
  return dot != std::string_view::npos && key.substr(dot + 1).starts_with(host) ? dot + 1 : 0;
}

}  // namespace

size_t capture_name_bytes(std::string_view key) { return parse(key).value_or(Line{}).after_timestamp; }

void append_folded(std::string_view key, size_t known, std::string& out) {
  const std::optional<Line> line = parse(key);
  if (!line) {
    out += key.substr(known);
    return;
  }
  const size_t at = line->host.size() <= kMostHostBytes ? find_host(key, *line, Host(line->host).view()) : 0;
  const size_t own_mark = find_mark(key.substr(0, at > known ? at : key.size()), *line, known);
  if (at > known && own_mark == at) {
    const std::string_view rest = key.substr(at + line->host.size());
    const bool same_path = rest.starts_with(line->path);
    out.append(key.substr(known, at - known)) += same_path ? kUrlMark : kHostMark;
    out += rest.substr(same_path ? line->path.size() : 0);
    return;
  }
  out += key.substr(known, own_mark - known);
  if (own_mark < key.size()) out.append(1, kEscapeMark) += key.substr(own_mark);
}

void append_unfolded(std::string_view folded, std::string& key) {
  const size_t known = key.size();
  key.reserve(2 * (known + folded.size()));  // so that views of it stay valid
  key += folded;
  const std::optional<Line> line = parse(key);
  const size_t at = line ? find_mark(key, *line, known) : key.size();
  if (!line || at == key.size()) return;
  const char mark = key[at];
  key.resize(at);
  if (mark != kEscapeMark) key += Host(line->host.substr(0, kMostHostBytes)).view();
  if (mark == kUrlMark) key += line->path;
  key += folded.substr(at + 1 - known);
}

}  // namespace prefixsort
