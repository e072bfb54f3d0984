// A line's URL is mostly a *guess* that follows from its SURT, after a lead such as "https://www.".
//
//   org,example:8080)/a?b=1&c=2   gives the guess   example.org:8080/a?b=1&c=2
//
// A URL that differs is made in two steps. *Edits* copy parts of the guess and insert text, all in small
// letters, which covers ports, session ids and the order of a query. Then each word gets its *case*.

#pragma once

#include <optional>

#include "tails/code.h"

namespace prefixsort::tails {

// A longer URL is spelled, and a longer SURT is cut.
constexpr size_t kMostUrlBytes = 4096;
using UrlRoom = std::array<char, kMostUrlBytes + (2 * kPaddingBytes)>;

// A URL's variant is one of the first three, perhaps with kCased.
enum UrlVariant : uint8_t { kExact = 0, kSlash = 2, kEdited = 4, kCased = 1, kUrlVariants = 6 };

// A first field that is no SURT is all path.
struct Surt {
  static constexpr size_t kMostHostBytes = 63;

  [[gnu::always_inline]] explicit Surt(Padded field) : host(padded(field.data(), 0)) {
    path = padded(field.data(), std::min(field.size(), kMostUrlBytes));
    const size_t close = find_byte(path, ')');
    if (close == path.size() || close > kMostHostBytes) return;
    host = padded(field.data(), close);
    path = path.from(close + 1);
  }

  // Calls `use(label, place in the host's name)`, from the name's start on. Returns the port, with its colon.
  [[gnu::always_inline]] Padded for_labels(auto use) const {
    const size_t colon = find_byte(host, ':');
    const uint64_t commas = mask_of(host.data(), ',') | uint64_t{mask_of(host.data() + kStride, ',')}
                                                            << kStride;
    for (size_t end = colon;;) {
      const size_t start = std::bit_width(text::low_bits(commas, end));
      [[clang::always_inline]] use(padded(host.data() + start, end - start), colon - end);
      if (start == 0) return host.from(colon);
      end = start - 1;
    }
  }

  [[gnu::always_inline]] char* write_guess(char* out) const {
    const Padded port = for_labels([&](Padded label, size_t at) { *append(out + at, label) = '.'; });
    if (!port.empty()) append(out + host.size() - port.size(), port);
    return append<kPaddingBytes>(out + host.size(), path);
  }

  // Compares in place, since a guess that was just written in parts is slow to load.
  [[gnu::always_inline]] bool guess_starts(Padded url) const {
    if (url.size() < guess_bytes()) return false;
    bool same = true;
    const Padded port = for_labels([&](Padded label, size_t at) {
      same &= same_bytes(url.data() + at, label.data(), label.size());
      same &= at == 0 || url[at - 1] == '.';
    });
    return same && (port.empty() || starts_with(url.from(host.size() - port.size()), port)) &&
           same_bytes<2 * kStride>(url.data() + host.size(), path.data(), path.size());
  }

  size_t guess_bytes() const { return host.size() + path.size(); }

  Padded host;
  Padded path;
};

struct UrlCode {
  enum Edit : uint8_t { kEnd, kCopy, kCopyRest, kJump, kInsert, kEdits };
  enum Case : uint8_t { kNoMoreCapitals, kSmall, kCapital, kAllCapitals, kMixed, kCases };

  // `url` is without its lead. Returns its variant, or nothing if it wrote nothing and cannot.
  [[gnu::always_inline]] std::optional<unsigned> put(Padded url, const Surt& surt, const Spelling& spelling,
                                                     Writer& out) const {
    const size_t more = url.size() - surt.guess_bytes();
    if (more <= 1 && surt.guess_starts(url) && more <= (*(url.data() + surt.guess_bytes()) == '/' ? 1 : 0))
      return more * kSlash;
    return put_changed(url, surt, spelling, out);
  }

  // Needs a UrlRoom, and returns the end.
  [[gnu::always_inline]] char* take(unsigned variant, const Surt& surt, const Spelling& spelling, Reader& in,
                                    char* out) const {
    if ((variant & ~kSlash) != 0) return take_changed(variant, surt, spelling, in, out);
    out = surt.write_guess(out);
    *out = '/';
    return out + (variant / kSlash);
  }

  std::array<Code, kEdits> edits;  // by the edit before
  std::array<Code, kCases> cases;  // by the case before
  Code copies;
  Code jumps;

 private:
  std::optional<unsigned> put_changed(Padded url, const Surt& surt, const Spelling& spelling,
                                      Writer& out) const;
  char* take_changed(unsigned variant, const Surt& surt, const Spelling& spelling, Reader& in,
                     char* out) const;
};

}  // namespace prefixsort::tails
