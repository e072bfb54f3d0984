// Stored phrases: varint count, count x sized text.

#include "text/phrases.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/cpu.h"
#include "text/bits.h"
#include "text/window.h"

namespace prefixsort::text {
namespace {

// The control bytes but NUL, and those from tab to CR.
constexpr uint32_t kCodes = 0xffffc1fe;
static_assert(std::popcount(kCodes) == Phrases::kMostPhrases);

using Bytes = Window<uint64_t>;

[[gnu::always_inline]] inline uint64_t codes_in(const Bytes& bytes) {
  return bytes.within(1, 8) | bytes.within(14, 31);
}

struct Progress {
  const char* in;
  char* out;
  uint64_t own_codes = 0;
};

// Goes on until it has passed `stop`, and reads up to the slack beyond it.
[[gnu::always_inline]] inline Progress shorten_until(const Phrases::Tables& tables, Progress at,
                                                     const char* stop) {
  while (at.in < stop) {
    const Bytes bytes(at.in);
    at.own_codes |= codes_in(bytes);
    const int plain_bytes = std::countr_zero(bytes.equal('"'));
    std::memcpy(at.out, at.in, sizeof bytes);
    at.in += plain_bytes;
    at.out += plain_bytes;
    if (plain_bytes == sizeof bytes) continue;

    const Bytes ahead(at.in);
    uint32_t candidates = tables.candidates[Phrases::Tables::hash_of(bits_at(at.in, 0))];
    for (; candidates != 0; candidates &= candidates - 1) {
      const int code = std::countr_zero(candidates);
      if (std::countr_one(ahead.equal(Bytes(tables.texts[code].data()))) >= tables.sizes[code]) break;
    }
    const int code = std::countr_zero(candidates) % 32;
    *at.out++ = static_cast<char>(candidates != 0 ? code : '"');
    at.in += candidates != 0 ? tables.sizes[code] : 1;
  }
  return at;
}

[[gnu::always_inline]] inline char* expand_until(const Phrases::Tables& tables, Progress at,
                                                 const char* end) {
  while (at.in < end) {
    if (at.in - at.out < static_cast<ptrdiff_t>(Phrases::kSlackBytes)) return nullptr;
    const Bytes bytes(at.in);
    const ptrdiff_t plain_bytes = std::min<ptrdiff_t>(std::countr_zero(codes_in(bytes)), end - at.in);
    std::memcpy(at.out, at.in, sizeof bytes);
    at.in += plain_bytes;
    at.out += plain_bytes;
    if (plain_bytes == sizeof bytes || at.in == end) continue;
    const auto code = static_cast<uint8_t>(*at.in++);
    std::memcpy(at.out, tables.texts[code].data(), Phrases::kMostBytes);
    at.out += tables.sizes[code];
  }
  return at.out;
}

std::vector<std::string> load(ByteReader& stored) {
  const auto require = [](bool holds) {
    if (!holds) fail(Fault::kCorrupt, "a text model's phrases are damaged");
  };
  const uint64_t count = stored.varint();
  require(count <= Phrases::kMostPhrases);
  std::vector<std::string> phrases(count);
  for (std::string& phrase : phrases) {
    phrase = stored.sized();
    require(phrase.size() >= Phrases::kLeastBytes && phrase.size() <= Phrases::kMostBytes &&
            phrase[0] == '"' && std::ranges::none_of(phrase, [](uint8_t byte) { return byte < ' '; }));
  }
  return phrases;
}

}  // namespace

Phrases::Phrases(std::vector<std::string> phrases) : count_(phrases.size()) {
  std::ranges::sort(phrases, std::greater(),
                    [](std::string_view text) { return std::pair(text.size(), text); });
  for (uint32_t free = kCodes; const std::string& phrase : phrases) {
    const int code = std::countr_zero(free);
    free &= free - 1;
    std::ranges::copy(phrase, tables_.texts.at(code).begin());
    tables_.candidates[Tables::hash_of(bits_at(phrase.data(), 0))] |= 1U << code;
    tables_.sizes[code] = phrase.size();
  }
}

Phrases::Phrases(ByteReader& stored) : Phrases(load(stored)) {}

void Phrases::store(std::string& out) const {
  append_varint(out, count_);
  for (size_t code = 0; code < tables_.sizes.size(); ++code) {
    if (of(code).empty()) continue;
    append_varint(out, of(code).size());
    out += of(code);
  }
}

std::string_view Phrases::of(uint8_t code) const {
  if (code >= tables_.sizes.size()) return {};
  return {tables_.texts[code].data(), tables_.sizes[code]};
}

std::string_view Phrases::shorten(std::string_view text, char* room) const {
  const char* const end = text.data() + text.size();
  Progress at = run_fastest<shorten_until>(tables_, Progress{text.data(), room},
                                           end - std::min(text.size(), kSlackBytes));
  // No phrase has a NUL, so none reaches into the padding.
  std::array<char, 2 * kSlackBytes> padded{};
  const char* const padding = std::copy(std::exchange(at.in, padded.data()), end, padded.data());
  at = run_fastest<shorten_until>(tables_, at, padding);
  return {room, at.own_codes != 0 ? room : at.out - (at.in - padding)};
}

size_t Phrases::expand(std::span<char> room, size_t short_bytes) const {
  const char* const end = room.data() + room.size() - kSlackBytes;
  const char* const out = run_fastest<expand_until>(tables_, Progress{end - short_bytes, room.data()}, end);
  return out == nullptr ? 0 : out - room.data();
}

}  // namespace prefixsort::text
