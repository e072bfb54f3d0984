// Stored phrases: varint count, count x sized text. Except in version 4, the values follow: varint count, and
// for each the bytes that it shares with the last, and the sized rest.

#include "text/phrases.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/cpu.h"
#include "strings/lcp.h"
#include "text/bits.h"
#include "text/window.h"

namespace prefixsort::text {
namespace {

// The control bytes but NUL, and those from tab to CR.
constexpr uint32_t kCodes = 0xffffc1fe;
static_assert(std::popcount(kCodes) == Phrases::kMostPhrases);

constexpr int kValueCode = 31;
// How far `shorten_until` reads beyond its stop.
constexpr size_t kReachBytes = 64 + Phrases::kMostBytes + Phrases::kMostValueBytes;

using Bytes = Window<uint64_t>;

[[gnu::always_inline]] inline size_t hash_of_value(const char* text, unsigned shift) {
  static_assert(Phrases::kValueKeyBytes == 24);
  return (bits_at(text, 0) * 0x9e3779b97f4a7c15 + bits_at(text + 8, 0) * 0xff51afd7ed558ccd +
          bits_at(text + 16, 0) * 0xd1342543de82ef95) >>
         shift;
}

[[gnu::always_inline]] inline uint64_t codes_in(const Bytes& bytes) {
  return bytes.within(1, 8) | bytes.within(14, 31);
}

struct Progress {
  const char* in;
  char* out;
  uint64_t own_codes = 0;
};

[[gnu::always_inline]] inline void shorten_value(const Phrases::Tables& tables, Progress& at) {
  const size_t found = tables.value_by_hash[hash_of_value(at.in, tables.hash_shift)];
  if (found == 0) return;
  const size_t number = found - 1;
  const char* const value = tables.values[number].data();
  size_t same_bytes = std::countr_one(Bytes(at.in).equal(Bytes(value)));
  if (same_bytes == sizeof(Bytes))
    same_bytes += std::countr_one(Bytes(at.in + same_bytes).equal(Bytes(value + same_bytes)));
  if (same_bytes < tables.value_sizes[number]) return;
  at.in += tables.value_sizes[number];
  for (const size_t byte : {0x80 + (number / 64), 0x80 + (number % 64), size_t{kValueCode}})
    *at.out++ = static_cast<char>(byte);
}

// Goes on until it has passed `stop`.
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
    if (tables.has_values[code]) shorten_value(tables, at);
  }
  return at;
}

[[gnu::always_inline]] inline char* expand_until(const Phrases::Tables& tables, Progress at,
                                                 const char* end) {
  const char* const start = at.out;
  while (at.in < end) {
    if (at.in - at.out < static_cast<ptrdiff_t>(Phrases::kSlackBytes)) return nullptr;
    const Bytes bytes(at.in);
    const ptrdiff_t plain_bytes = std::min<ptrdiff_t>(std::countr_zero(codes_in(bytes)), end - at.in);
    std::memcpy(at.out, at.in, sizeof bytes);
    at.in += plain_bytes;
    at.out += plain_bytes;
    if (plain_bytes == sizeof bytes || at.in == end) continue;
    const auto code = static_cast<uint8_t>(*at.in++);
    if (code == kValueCode && !tables.values.empty()) {
      if (at.out - start < 2) return nullptr;
      at.out -= 2;
      const size_t number = ((at.out[0] & 63) * 64) + (at.out[1] & 63);
      if (number >= tables.values.size()) return nullptr;
      std::memcpy(at.out, tables.values[number].data(), Phrases::kMostValueBytes);
      at.out += tables.value_sizes[number];
      continue;
    }
    std::memcpy(at.out, tables.texts[code].data(), Phrases::kMostBytes);
    at.out += tables.sizes[code];
  }
  return at.out;
}

void require(bool holds) {
  if (!holds) fail(Fault::kCorrupt, "a text model's phrases are damaged");
}

bool is_fit(std::string_view text, size_t least_bytes, size_t most_bytes) {
  return text.size() >= least_bytes && text.size() <= most_bytes &&
         std::ranges::none_of(text, [](uint8_t byte) { return byte < ' '; });
}

}  // namespace

Phrases::Phrases(std::vector<std::string> phrases, std::span<const std::string> values)
    : count_(phrases.size()) {
  std::ranges::sort(phrases, std::greater(),
                    [](std::string_view text) { return std::pair(text.size(), text); });
  for (uint32_t free = kCodes; const std::string& phrase : phrases) {
    const int code = std::countr_zero(free);
    free &= free - 1;
    std::ranges::copy(phrase, tables_.texts.at(code).begin());
    tables_.candidates[Tables::hash_of(bits_at(phrase.data(), 0))] |= 1U << code;
    tables_.sizes[code] = phrase.size();
  }
  tables_.value_by_hash.resize(values.empty() ? 0 : std::bit_ceil(16 * values.size()));
  tables_.hash_shift = 64 - std::countr_zero(tables_.value_by_hash.size());
  for (const std::string& value : values) {
    tables_.has_values.at(static_cast<uint8_t>(value[0])) = true;
    std::ranges::copy(value.substr(1), tables_.values.emplace_back().begin());
    tables_.value_sizes.push_back(value.size() - 1);
    tables_.value_by_hash[hash_of_value(&value[1], tables_.hash_shift)] = tables_.values.size();
  }
  values_.assign(values.begin(), values.end());
}

Phrases Phrases::load(ByteReader& stored, bool has_values) {
  const uint64_t count = stored.varint();
  require(count <= kMostPhrases - (has_values ? 1 : 0));
  std::vector<std::string> phrases(count);
  for (std::string& phrase : phrases) {
    phrase = stored.sized();
    require(is_fit(phrase, kLeastBytes, kMostBytes) && phrase[0] == '"');
  }
  const uint64_t value_count = has_values ? stored.varint() : 0;
  require(value_count <= kMostValues);
  std::vector<std::string> values(value_count);
  for (std::string_view last; std::string & value : values) {
    value = last.substr(0, stored.varint());
    last = value += stored.sized();
    require(!value.empty() && value[0] > 0 && value[0] < kValueCode &&
            is_fit(last.substr(1), kValueKeyBytes, kMostValueBytes));
  }
  return Phrases(std::move(phrases), values);
}

size_t Phrases::memory_bytes() const {
  return (2 * std::span(tables_.values).size_bytes()) + std::span(tables_.value_by_hash).size_bytes();
}

void Phrases::store(std::string& out) const {
  append_varint(out, count_);
  for (size_t code = 0; code < tables_.sizes.size(); ++code) {
    if (of(code).empty()) continue;
    append_varint(out, of(code).size());
    out += of(code);
  }
  append_varint(out, values_.size());
  for (std::string_view last; const std::string_view value : values_) {
    const size_t shared_bytes = common_prefix(value, std::exchange(last, value));
    append_varint(out, shared_bytes);
    append_varint(out, value.size() - shared_bytes);
    out += value.substr(shared_bytes);
  }
}

std::string_view Phrases::of(uint8_t code) const {
  if (code >= tables_.sizes.size()) return {};
  return {tables_.texts[code].data(), tables_.sizes[code]};
}

std::string_view Phrases::shorten(std::string_view text, char* room) const {
  const char* const end = text.data() + text.size();
  Progress at = run_fastest<shorten_until>(tables_, Progress{text.data(), room},
                                           end - std::min(text.size(), kReachBytes));
  // No phrase or value has a NUL, so none reaches into the padding.
  std::array<char, 2 * kReachBytes> padded{};
  const char* const padding = std::copy(std::exchange(at.in, padded.data()), end, padded.data());
  at = run_fastest<shorten_until>(tables_, at, padding);
  return {room, at.own_codes != 0 ? room : at.out - (at.in - padding)};
}

std::string Phrases::shorten_in_pieces(std::string_view text) const {
  constexpr size_t kPieceBytes = 32 << 10;
  std::string room(kPieceBytes + kSlackBytes, '\0');
  std::string shortened;
  for (size_t at = 0; at < text.size(); at += kPieceBytes) {
    const std::string_view piece = text.substr(at, kPieceBytes);
    const std::string_view shorter = shorten(piece, room.data());
    shortened += shorter.empty() ? piece : shorter;
  }
  return shortened;
}

size_t Phrases::expand(std::span<char> room, size_t short_bytes) const {
  const char* const end = room.data() + room.size() - kSlackBytes;
  const char* const out = run_fastest<expand_until>(tables_, Progress{end - short_bytes, room.data()}, end);
  return out == nullptr ? 0 : out - room.data();
}

}  // namespace prefixsort::text
