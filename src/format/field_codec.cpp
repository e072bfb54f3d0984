// A step is three bytes below 128, which are the quickest to pack:
//
//   literal bytes | copied bytes | 64 if the literals are in the words and not in the values, plus the source
//
// With source n, it copies from where the nth step before it copied to, and all but the source is stored XOR
// that step. Source 0 repeats the last such n, so a field that is like the same field of the line before is
// three zeros. With source 63, it copies from a distance of 2 bytes.

#include "format/field_codec.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/cpu.h"
#include "base/error.h"
#include "base/padded.h"
#include "text/bits.h"
#include "text/window.h"

namespace prefixsort {
namespace {

using text::bits_at;
using Bytes = text::Window<uint64_t>;

constexpr size_t kStepBytes = 3;
constexpr size_t kMostNumber = 127;
constexpr size_t kLeastCopyBytes = 5;
constexpr size_t kTimestampBytes = 14;
static_assert(kMostNumber < kPaddingBytes);
constexpr uint32_t kSources = 64;
constexpr uint32_t kByDistance = kSources - 1;
constexpr unsigned kSourceShift = 16;
constexpr unsigned kIsWordsShift = 22;
constexpr uint32_t kShapeBits = kMostNumber | kMostNumber << 8 | 1U << kIsWordsShift;

// Most pieces are short, and the same ones in each line.
[[gnu::always_inline]] inline void copy_piece(const char* from, size_t bytes, char* to) {
  constexpr size_t kShortBytes = 64;
  std::memmove(to, from, kShortBytes);
  if (bytes > kShortBytes) std::memmove(to + kShortBytes, from + kShortBytes, kPaddingBytes - kShortBytes);
}

// A field starts at a space, or in JSON at the quote that ends the value before it. So does a word after a
// number, as in the name of a crawl's file.
[[gnu::always_inline]] inline uint64_t field_starts(const char* text) {
  const Bytes before(text - 1);
  const Bytes here(text);
  const Bytes after(text + 1);
  return (here.equal(' ') & ~(before.equal(':') | before.equal(','))) | (here.equal('"') & after.equal(',')) |
         (before.within('0', '9') & here.within('-', '/') & after.within('a', 'z'));
}

class Splitter {
 public:
  // How far before and after the start of a field it reads.
  static constexpr size_t kReachBytes = 2 * sizeof(Bytes);

  Splitter(const char* text, char* room, size_t stream_bytes)
      : text_(text),
        steps_(room),
        distances_(steps_ + stream_bytes),
        literals_{distances_ + stream_bytes, distances_ + (2 * stream_bytes)} {}

  [[gnu::always_inline]] static void split(Splitter& shared, size_t text_bytes) {
    constexpr size_t kStretchBytes = 2 << 10;
    Splitter self = shared;  // it can live in registers
    History history{.literals = self.literals_};
    std::array<uint16_t, kStretchBytes + 8> starts;
    const size_t end = std::max(text_bytes, 2 * kReachBytes) - (2 * kReachBytes);
    for (size_t first = kReachBytes; first < end; first += kStretchBytes) {
      uint16_t* listed = starts.data();
      for (size_t at = 0; at < std::min(kStretchBytes, end - first); at += sizeof(Bytes))
        listed = text::list_bits(field_starts(self.text_ + first + at), at, listed);
      for (const uint16_t* start = starts.data(); start < listed; ++start)
        self.visit(first + *start, end, history);
    }
    for (size_t bytes = 0; self.done_ < text_bytes; self.done_ += bytes) {
      bytes = std::min(kMostNumber, text_bytes - self.done_);
      history.literals[0] = std::copy_n(self.text_ + self.done_, bytes, history.literals[0]);
      self.put_far_step(bytes, 0, history);
    }
    self.literals_ = history.literals;
    shared = self;
  }

  FieldStreams since(const Splitter& start) const {
    using View = std::string_view;
    return {View(start.steps_, steps_), View(start.distances_, distances_),
            View(start.literals_[0], literals_[0]), View(start.literals_[1], literals_[1])};
  }

 private:
  static constexpr unsigned kHashBits = 10;
  // The last field that started with certain bytes, and the step that copied to it, if any.
  struct Seen {
    uint32_t at = 0;
    uint32_t step = 0;
  };
  struct History {
    std::array<Seen, 1U << kHashBits> latest;
    std::array<uint32_t, kSources> shapes;  // by step
    std::array<char*, 2> literals;
  };

  [[gnu::always_inline]] void visit(size_t at, size_t end, History& history) {
    const char* const here = text_ + at;
    if (fields_to_url_end_ > 0) {
      if (*here != ' ' && *here != '"') return;
      if (--fields_to_url_end_ == 0) copy_path(at, history);
    } else if (*here == ' ' && here[1 + kTimestampBytes] == ' ' && static_cast<uint8_t>(here[1] - '0') < 10) {
      surt_end_ = at;
      fields_to_url_end_ = 2;
    }
    if (at < done_) return;
    // JSON's fields differ only after `", "`.
    const uint64_t name =
        *here == '"' ? bits_at(here + 2, 0) : bits_at(here, 0) << (64 - 8 * kLeastCopyBytes);
    Seen& slot = history.latest[name * 0x9e3779b97f4a7c15 >> (64 - kHashBits)];
    const Seen seen = std::exchange(slot, {static_cast<uint32_t>(at), 0});
    const size_t distance = at - seen.at;
    size_t bytes = 0;
    for (size_t same = sizeof(Bytes); same == sizeof(Bytes) && at + bytes < end + kReachBytes; bytes += same)
      same = std::countr_one(Bytes(here + bytes).equal(Bytes(here + bytes - distance)));
    bytes = std::min(bytes, distance);
    if (bytes < kLeastCopyBytes || distance > UINT16_MAX) return;
    slot.step = add_copy(at, bytes, distance, seen.step, history);
  }

  // A URL mostly ends as its SURT does, but for a last slash.
  [[gnu::always_inline]] void copy_path(size_t url_end, History& history) {
    if (text_[url_end - 1] == '/' && text_[surt_end_ - 1] != '/') --url_end;
    const size_t distance = url_end - surt_end_;
    size_t bytes = 0;
    for (size_t same = sizeof(Bytes); same == sizeof(Bytes) && bytes + same <= surt_end_; bytes += same) {
      const char* const piece = text_ + url_end - bytes - sizeof(Bytes);
      same = std::countl_one(Bytes(piece).equal(Bytes(piece - distance)));
    }
    const size_t at = std::max(url_end - std::min(bytes, distance), done_);
    if (at + kLeastCopyBytes <= url_end && distance <= UINT16_MAX)
      add_copy(at, url_end - at, distance, 0, history);
  }

  // Returns the step that starts the copy.
  [[gnu::always_inline]] uint32_t add_copy(size_t at, size_t bytes, size_t distance, uint32_t source_step,
                                           History& history) {
    while (at - done_ > kMostNumber) [[unlikely]]
      put_far_step(put_literals(kMostNumber, history), 0, history);
    const uint32_t first_step = step_;
    const uint32_t source = step_ - source_step;
    const size_t some = std::min(bytes, kMostNumber);
    const uint32_t shape = put_literals(at - done_, history) | some << 8;
    if (source < kByDistance) {
      const uint32_t stored_source = std::exchange(last_source_, source) == source ? 0 : source;
      put_step(shape, (shape ^ history.shapes[source_step % kSources]) | stored_source << kSourceShift,
               history);
    } else {
      put_far_step(shape, distance, history);
    }
    for (done_ += some; at + bytes - done_ >= kLeastCopyBytes;) [[unlikely]] {
      const size_t more = std::min(at + bytes - done_, kMostNumber);
      put_far_step(more << 8, distance, history);
      done_ += more;
    }
    return first_step;
  }

  // Returns their part of a step. Digits and digests have codes of their own, which saves a tenth.
  [[gnu::always_inline]] uint32_t put_literals(size_t bytes, History& history) {
    const char* const literals = text_ + std::exchange(done_, done_ + bytes);
    const size_t is_words = std::cmp_less(std::countr_zero(Bytes(literals).within('a', 'z')), bytes) ? 1 : 0;
    copy_piece(literals, bytes,
               std::exchange(history.literals[is_words], history.literals[is_words] + bytes));
    return bytes | is_words << kIsWordsShift;
  }

  [[gnu::always_inline]] void put_far_step(uint32_t shape, uint16_t distance, History& history) {
    std::memcpy(distances_, &distance, sizeof distance);
    distances_ += sizeof distance;
    put_step(shape, shape | kByDistance << kSourceShift, history);
  }

  [[gnu::always_inline]] void put_step(uint32_t shape, uint32_t stored, History& history) {
    std::memcpy(steps_, &stored, sizeof stored);
    steps_ += kStepBytes;
    history.shapes[step_++ % kSources] = shape;
  }

  const char* text_;
  char* steps_;
  char* distances_;
  std::array<char*, 2> literals_;  // values and words
  size_t done_ = 0;
  uint32_t step_ = kSources;  // so that step 0 is never near
  uint32_t last_source_ = 0;
  size_t surt_end_ = 0;
  unsigned fields_to_url_end_ = 0;
};

[[gnu::always_inline]] inline bool join(const FieldStreams& streams, char* const text, size_t text_bytes) {
  std::array<uint32_t, kSources> shapes{};  // by step
  std::array<uint32_t, kSources> places{};
  const auto [steps, distances, values, words] = streams.of;
  const char* next_distance = distances.data();
  std::array<const char*, 2> next_literal = {values.data(), words.data()};
  size_t last_source = 0;
  size_t at = 0;
  for (size_t step = 0; step < steps.size() / kStepBytes; ++step) {
    const auto stored = static_cast<uint32_t>(bits_at(&steps[step * kStepBytes], 0));
    const size_t source = (stored >> kSourceShift) % kSources;
    uint32_t shape = stored & kShapeBits;
    size_t from = 0;
    if (source == kByDistance) {
      const size_t place = at + (shape & kMostNumber);
      from = place - std::min<size_t>(static_cast<uint16_t>(bits_at(next_distance, 0)), place);
      next_distance += sizeof(uint16_t);
    } else {
      last_source = __builtin_unpredictable(source != 0) ? source : last_source;
      shape ^= shapes[(step - last_source) % kSources];
      from = places[(step - last_source) % kSources];
    }
    const size_t literal_bytes = shape & kMostNumber;
    const size_t copied_bytes = shape >> 8 & kMostNumber;
    if (at + literal_bytes + copied_bytes > text_bytes) return false;
    const char*& literals = next_literal[shape >> kIsWordsShift];
    copy_piece(std::exchange(literals, literals + literal_bytes), literal_bytes, text + at);
    at += literal_bytes;
    shapes[step % kSources] = shape;
    places[step % kSources] = at;
    copy_piece(text + from, copied_bytes, text + at);
    at += copied_bytes;
  }
  return at == text_bytes && next_distance == distances.end() && next_literal[0] == values.end() &&
         next_literal[1] == words.end();
}

}  // namespace

FieldStreams split_fields(std::string_view text, FieldRoom& room) {
  invariant(text.size() <= kMostFieldTextBytes, "a text fits the room for its fields");
  // A step and its distance take no more than the least copy.
  const size_t stream_bytes = text.size() + kPaddingBytes;
  const Splitter start(text.data(), room.make(FieldStreams::kCount * stream_bytes), stream_bytes);
  Splitter splitter = start;
  run_fastest<Splitter::split>(splitter, text.size());
  return splitter.since(start);
}

bool join_fields(const FieldStreams& streams, std::string& text) {
  const size_t bytes = text.size();
  text.resize(bytes + kPaddingBytes);
  const bool is_whole = run_fastest<join>(streams, text.data(), bytes);
  text.resize(bytes);
  return is_whole;
}

}  // namespace prefixsort
