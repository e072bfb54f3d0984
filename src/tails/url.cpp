//   edits = { kCopy size | kCopyRest | kJump distance | kInsert text } kEnd
//   cases = { kSmall | kCapital | kAllCapitals | kMixed a bit for each letter } kNoMoreCapitals
//
// Cases start after the host. A word is a run of letters, and ends at every 56th byte.

#include "tails/url.h"

#include <utility>

namespace prefixsort::tails {
namespace {

using enum UrlCode::Edit;
using enum UrlCode::Case;

constexpr size_t kWindow = 56;
constexpr size_t kLeastCopy = 3;
constexpr size_t kLeastJump = 5;

// `out` may be where the text is.
Padded to_small(Padded text, char* out) {
  for (size_t at = 0; at < text.size(); at += kStride) {
    Bytes bytes = load32(&text[at]).bytes;
    bytes |= __builtin_bit_cast(Bytes, bytes - 'A' < 26) & ('a' - 'A');
    std::memcpy(out + at, &bytes, kStride);
  }
  return padded(out, text.size());
}

[[gnu::always_inline]] inline uint64_t window_mask(Padded text, size_t at, char low, char high) {
  const uint64_t mask = mask_of(&text[at], low, high) | uint64_t{mask_of(&text[at] + kStride, low, high)}
                                                            << kStride;
  return text::low_bits(mask, std::min(kWindow, text.size() - at));
}

// The lowest run of set bits.
uint64_t first_word(uint64_t letters) { return letters & ~(letters + (letters & -letters)); }

// The place after the last capital.
size_t end_of_capitals(Padded text) {
  size_t end = 0;
  for (size_t at = 0; at < text.size(); at += kWindow)
    if (const uint64_t capitals = window_mask(text, at, 'A', 'Z')) end = at + std::bit_width(capitals);
  return end;
}

Writer put_cases(const UrlCode& code, Padded path, Writer out) {
  const size_t end = end_of_capitals(path);
  unsigned last = kNoMoreCapitals;
  for (size_t at = 0; at < end; at += kWindow) {
    const uint64_t all_capitals = window_mask(path, at, 'A', 'Z');
    uint64_t letters = all_capitals | window_mask(path, at, 'a', 'z');
    while (text::low_bits(letters, std::min(kWindow, end - at)) != 0) {
      const uint64_t word = first_word(letters);
      const uint64_t capitals = all_capitals & word;
      const uint64_t pattern = capitals >> std::countr_zero(word);
      const unsigned found =
          kSmall + std::min<uint64_t>(pattern, capitals == word ? 2 : 3) + (pattern == 2 ? 1 : 0);
      const uint64_t mixed = found == kMixed ? UINT64_MAX : 0;
      out.put(code.cases[std::exchange(last, found)], found);
      out.put(pattern & mixed, (std::bit_width(word) - std::countr_zero(word)) & mixed);
      letters ^= word;
    }
  }
  out.put(code.cases[last], kNoMoreCapitals);
  return out;
}

Reader take_cases(const UrlCode& code, Reader in, char* path, size_t size) {
  unsigned next = in.take(code.cases[kNoMoreCapitals]);
  for (size_t at = 0; at < size && next != kNoMoreCapitals; at += kWindow) {
    uint64_t capitals = 0;
    for (uint64_t letters = window_mask(padded(path, size), at, 'a', 'z');
         letters != 0 && next != kNoMoreCapitals;) {
      const uint64_t word = first_word(letters);
      const unsigned start = std::countr_zero(word);
      static constexpr std::array<uint64_t, kCases> kPatterns = {0, 0, 1, UINT64_MAX, 0};
      capitals |= (next == kMixed ? in.take(std::bit_width(word) - start) : kPatterns[next]) << start & word;
      letters ^= word;
      next = in.take(code.cases[next]);
    }
    for (char* eight = path + at; eight < path + at + kWindow; eight += 8, capitals >>= 8) {
      const uint64_t spread =
          ((capitals & 0xff) * 0x0101010101010101 & 0x8040201008040201) + 0x7f7f7f7f7f7f7f7f;
      store8(eight, load8(eight) ^ (spread >> 2 & 0x2020202020202020));
    }
  }
  return in;
}

// Greedy. Of the places to jump to, it knows one for each hash.
void put_edits(const UrlCode& code, Padded url, Padded guess, const Spelling& spelling, Writer& out) {
  unsigned last = kEnd;
  const auto put = [&](unsigned edit) { out.put(code.edits[std::exchange(last, edit)], edit); };
  std::array<uint16_t, 512> places{};
  const auto place_of = [&](const char* text) -> uint16_t& {
    return places[(load8(text) << (64 - 8 * kLeastJump)) * 0x9e3779b97f4a7c15 >> 55];
  };
  const size_t common = common_bytes(url, guess);
  for (size_t end = guess.size(); end >= common + kLeastJump; --end)
    place_of(&guess[end - kLeastJump]) = end - kLeastJump;

  size_t from = 0;
  size_t done = 0;
  for (size_t at = 0; at < url.size();) {
    size_t place = from;
    size_t size = common_bytes(url.from(at), guess.from(from));
    if (url.size() - at >= kLeastJump) {
      const size_t other = place_of(&url[at]);
      const size_t other_size = common_bytes(url.from(at), guess.from(other));
      if (other_size >= std::max(kLeastJump, size + kLeastCopy)) {
        place = other;
        size = other_size;
      }
    }
    if (size < kLeastCopy) {
      ++at;
      continue;
    }
    for (; at > done && place != from && place > 0 && url[at - 1] == guess[place - 1]; --at, --place) ++size;
    if (at > done) {
      put(kInsert);
      spelling.put(url.substr(done, at - done), out);
    }
    if (place != from) {
      put(kJump);
      out.put_number(code.jumps, zigzag(static_cast<int64_t>(place - from)));
    }
    from = place + size;
    put(from == guess.size() ? kCopyRest : kCopy);
    if (from < guess.size()) out.put_number(code.copies, size);
    done = at += size;
  }
  if (done < url.size()) {
    put(kInsert);
    spelling.put(url.from(done), out);
  }
  put(kEnd);
}

char* take_edits(const UrlCode& code, Padded guess, const Spelling& spelling, Reader& in, char* out) {
  const char* const start = out;
  size_t from = 0;
  for (unsigned edit = in.take(code.edits[kEnd]); edit != kEnd; edit = in.take(code.edits[edit])) {
    require(in.bits_left() >= 0);
    if (edit == kJump) {
      from += unzigzag(in.take_number(code.jumps));
      require(from <= guess.size());
    } else if (edit == kInsert) {
      const size_t size = spelling.take_size(in);
      require(out - start + size <= kMostUrlBytes);
      out = spelling.take_bytes(size, in, out);
    } else {
      const size_t size = edit == kCopy ? in.take_number(code.copies) : guess.size() - from;
      require(from + size <= guess.size() && out - start + size <= kMostUrlBytes);
      out = append(out, padded(guess.data() + from, size));
      from += size;
    }
  }
  return out;
}

Padded write_small_guess(const Surt& surt, char* out) {
  surt.write_guess(out);
  to_small(surt.path, out + surt.host.size());
  return padded(out, surt.guess_bytes());
}

}  // namespace

std::optional<unsigned> UrlCode::put_changed(Padded url, const Surt& surt, const Spelling& spelling,
                                             Writer& out) const {
  const size_t host_bytes = std::min(url.size(), surt.host.size());
  if (url.size() > kMostUrlBytes || end_of_capitals(padded(url.data(), host_bytes)) > 0) return {};
  UrlRoom guess_room;
  UrlRoom small_room;
  const Padded guess = write_small_guess(surt, guess_room.data());
  const Padded small = to_small(url, small_room.data());
  unsigned variant = url.size() == guess.size() ? kCased : kSlash | kCased;
  if (!starts_with(small, guess) || !std::string_view("/").starts_with(url.from(guess.size()))) {
    put_edits(*this, small, guess, spelling, out);
    variant = equal(small, url) ? kEdited : kEdited | kCased;
  }
  if ((variant & kCased) != 0) out = put_cases(*this, url.from(host_bytes), out);
  return variant;
}

char* UrlCode::take_changed(unsigned variant, const Surt& surt, const Spelling& spelling, Reader& in,
                            char* out) const {
  size_t size = 0;
  if ((variant & kEdited) != 0) {
    UrlRoom room;
    size = take_edits(*this, write_small_guess(surt, room.data()), spelling, in, out) - out;
  } else {
    size = write_small_guess(surt, out).size();
    out[size] = '/';
    size += variant / kSlash;
  }
  const size_t host_bytes = std::min(size, surt.host.size());
  if ((variant & kCased) != 0) in = take_cases(*this, in, out + host_bytes, size - host_bytes);
  return out + size;
}

}  // namespace prefixsort::tails
