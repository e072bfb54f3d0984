#include "gen/key_kinds.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "gen/web_keys.h"
#include "strings/entry.h"

namespace prefixsort {
namespace {

constexpr std::string_view kLetters = "abcdefghijklmnopqrstuvwxyz";

// Any bytes but LF.
void append_noise(Dice& dice, size_t count, std::string& out) {
  static constexpr auto kBytes = [] {
    std::array<char, 255> bytes{};
    for (size_t i = 0; i < bytes.size(); ++i) bytes[i] = static_cast<char>(i < '\n' ? i : i + 1);
    return bytes;
  }();
  dice.append(out, count, {kBytes.data(), kBytes.size()});
}

void append_binary(KeyDraw& draw, std::string& out) {
  append_noise(draw.own, draw.own.between(32, 480), out);
}

// Twins part at or just after a power of two, where a doubling prefix wastes the most.
void append_twin(KeyDraw& draw, std::string& out) {
  const uint64_t power = uint64_t{4} << draw.paired.below(7);
  append_noise(draw.paired, power + draw.paired.below(3), out);
  append_noise(draw.own, draw.paired.between(16, 256), out);
}

void append_chain_link(KeyDraw& draw, std::string& out) {
  Dice chain(draw.seed, draw.own.rank(12));
  append_noise(chain, draw.own.between(1, 1000), out);
}

void append_stem(KeyDraw& draw, std::string& out) {
  Dice stem(draw.seed, draw.own.rank(17));
  stem.append(out, stem.between(3000, 5000), kLetters);
  draw.own.append(out, 12, kLetters);
}

void append_tiny(KeyDraw& draw, std::string& out) { append_noise(draw.own, draw.own.below(4), out); }

void append_huge(KeyDraw& draw, std::string& out) {
  const size_t size = draw.own.one_in(4) ? kMaxKeyBytes : draw.own.between(kMaxKeyBytes / 16, kMaxKeyBytes);
  const size_t shared_bytes = draw.own.one_in(2) ? 0 : draw.own.below(size);
  Dice stem(draw.seed, 0);
  append_noise(stem, shared_bytes, out);
  append_noise(draw.own, size - shared_bytes, out);
}

constexpr auto kKinds = std::to_array<KeyKind>({
    {"urls", "URLs of a crawl, with a few large sites and some duplicates", append_url, true},
    {"cdx", "CDXJ index lines: SURT, timestamp and JSON", append_cdx_line, true},
    {"captures", "long CDXJ lines of several crawls, with about four captures a URL", append_capture, true},
    {"duplicates", "one URL half of the time, and 65,535 others", append_popular_url},
    {"binary", "random bytes: short distinguishing prefixes, long tails", append_binary},
    {"twins", "pairs in different shards that part after 4 to 258 bytes", append_twin},
    {"chains", "keys that are prefixes of one another", append_chain_link},
    {"stems", "keys that differ only after 3,000 to 5,000 shared bytes", append_stem},
    {"tiny", "keys of 0 to 3 random bytes", append_tiny},
    {"huge", "keys of 64 KiB to 1 MiB, the limit", append_huge},
});

}  // namespace

std::span<const KeyKind> key_kinds() { return kKinds; }

const KeyKind& find_key_kind(std::string_view name) {
  const auto* kind = std::ranges::find(kKinds, name, &KeyKind::name);
  if (kind == kKinds.end())
    fail(Fault::kUsage, "there is no kind of key called '{}'; `prefixsort gen --help` lists them", name);
  return *kind;
}

}  // namespace prefixsort
