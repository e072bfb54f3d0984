// The reverse of pack.cpp and symbols.cpp. The place of every field is worked out before any is written, so
// that each kind of body has a loop of its own, with no branch that depends on the text.

#include "base/borrowed.h"
#include "text/model.h"
#include "text/runs.h"
#include "text/symbols.h"
#include "text/window.h"

namespace prefixsort::text {
namespace {

// How far past its end the packed text is read, before that is noticed.
constexpr size_t kOverrunBytes = 256;
// While copies count as empty, a place has the number of those before it in its high bits.
constexpr unsigned kPlaceBits = 16;

struct Workspace {
  LaneCoder coder;
  Room<char> packed;
  Room<char> supplies;
  Room<uint8_t> copy_letters;
  Room<uint32_t> lists;
};

void require(bool holds) {
  if (!holds) [[unlikely]]
    fail(Fault::kCorrupt, "what a text model packed is damaged");
}

#pragma clang attribute push(__attribute__((always_inline)), apply_to = function)

// Turns a segment's letters and plain bits into text. All is inlined, so that members can live in registers.
class TextBuilder {
 public:
  static constexpr size_t kLists = 7;

  TextBuilder(Vectors cpu, const Lexicon& lexicon, const Letters& letters, std::string_view plain,
              FieldList* kept)
      : cpu_(cpu),
        lexicon_(lexicon),
        letters_(letters),
        plain_(plain.data()),
        plain_end_(plain.end()),
        kept_(kept) {}

  // Writes up to 64 bytes past the text, and returns its size and the bytes of plain bits.
  std::pair<size_t, size_t> build(std::span<char> room, char* supplies) {
    most_bytes_ = std::min(room.size(), kMostSegmentBytes);
    find_meanings();
    list_spelled();
    place_fields();
    if (kept_ != nullptr) {
      uint16_t* const starts = kept_->starts();
      for (size_t at = 0; at < count_; at += kWidth) store(load(starts_ + at), starts + at);
      std::fill_n(starts + count_, 2 * kWidth, starts_[count_]);
    }
    if (copies_end_ > copies_) place_copies();
    require(2 * (copies_end_ - copies_) == letters_.counts[kCopyStream]);
    char* const text = room.data();
    const Word* const words = lexicon_.words.data();
#pragma unroll 4
    for (size_t at = 0; at < count_; ++at) {
      std::memcpy(text + starts_[at], reinterpret_cast<const char*>(words) + bodies_[at], sizeof(Word));
      std::memcpy(text + ends_[at], separators_ + at, kMostSeparatorBytes);
    }
    add_wordless(text, supplies);
    for (const uint32_t copy : std::span(copies_, copies_end_)) {
      const uint16_t field = copy;
      cpu_.copy_short(text + (copy >> 16), ends_[field] - starts_[field], text + starts_[field]);
    }
    return {starts_[count_], plain_.taken_bytes()};
  }

 private:
  uint32_t* list(size_t number) const { return letters_.fields + (number * list_size(count_)); }
  void check_plain() const { require(plain_.next_byte() <= plain_end_); }

  void find_meanings() {
    const Meaning* const meanings = lexicon_.meanings.data();
    uint32_t* rare_end = wordless_;
    store(kRareLetter, bodies_ + count_);
    Batch<Meaning> found;
    for (uint32_t at = 0; at < count_; at += kWidth) {
      if (at % kBatch == 0)
        cpu_.fetch_each(meanings, bodies_ + at, std::min(count_ - at, kBatch), found.data());
      const Vector letter = load(bodies_ + at);
      if (tokens_ != nullptr) store(letter << FieldList::kLetterShift, tokens_ + at);
      const auto halves = load_as<VectorOf<uint32_t, 2 * kWidth>>(&found[at % kBatch]);
      store(halves.even, bodies_ + at);
      store(halves.odd, separators_ + at);
      rare_end = cpu_.compress(mask_of((letter == kRareLetter) & (kCounting + at < count_)), kCounting + at,
                               rare_end);
    }
    for (const uint32_t field : std::span(wordless_, rare_end)) {
      check_plain();
      Symbol symbol(plain_.take(Symbol::kKindBits));
      separators_[field] = plain_.take(8 * symbol.separator_bytes());
      bodies_[field] = lexicon_.meaning_of(symbol).body;
    }
  }

  // Lists where each spelled body starts, and where one more would.
  void list_spelled() {
    uint8_t* const spelling = letters_.bytes[kSpellingStream];
    std::memset(spelling + letters_.counts[kSpellingStream], 0, kWidth);
    spelled_[0] = 0;
    uint32_t* end = spelled_ + 1;
    for (uint32_t at = 0; at < letters_.counts[kSpellingStream] && end <= spelled_ + count_; at += kWidth)
      end = cpu_.compress(Window<uint16_t>(spelling + at).equal(kEndOfWord), kCounting + at + 1, end);
    spelled_count_ = end - spelled_ - 1;
    require(end[-1] == letters_.counts[kSpellingStream]);
  }

  // Leaves the offset of a word in each body.
  void place_fields() {
    const char* const words = reinterpret_cast<const char*>(lexicon_.words.data());
    const uint32_t* spelled = spelled_;
    Vector all_sizes = 0;
    for (uint32_t at = 0; at < count_; at += kWidth) {
      const Vector meaning = load(bodies_ + at);
      const Vector supply = meaning >> 28;
      const Vector index_bits = meaning >> 24 & 15;
      check_plain();
      const Vector low = (meaning & UINT16_MAX) + low_bits(cpu_.take_bits(index_bits, plain_), index_bits);
      const uint16_t is_spelled = mask_of(supply == Meaning::kSpelled);
      const Vector spelled_size = cpu_.expand(is_spelled, load(spelled + 1) - load(spelled) - 1);
      spelled += std::popcount(is_spelled);
      const Vector size = supply == Meaning::kSpelled  ? spelled_size
                          : supply < Meaning::kSpelled ? low
                                                       : Vector(0);
      all_sizes = __builtin_elementwise_max(all_sizes, size);
      if (tokens_ != nullptr) {
        const Vector body = supply == Meaning::kWord
                                ? (FieldList::kWordKind + index_bits) << FieldList::kKindShift |
                                      low % (1U << FieldList::kKindShift)
                                : supply << FieldList::kKindShift | size;
        store(load(tokens_ + at) | (meaning >> 16 & 7) << FieldList::kSeparatorShift | body, tokens_ + at);
      }
      store(supply == Meaning::kWord ? low * sizeof(Word) : Vector(0), bodies_ + at);
      if (cpu_.level != CpuLevel::kQuickGathers) ask_for(words, bodies_ + at);
      store(supply == Meaning::kWord     ? Vector(UINT32_MAX)
            : supply == Meaning::kCopied ? Vector(1U << kPlaceBits)
                                         : size,
            ends_ + at);
      store(meaning >> 16 & 255, starts_ + at + 1);
      wordless_end_ = cpu_.compress(mask_of(supply <= Meaning::kSpelled),
                                    supply << 24 | size << 16 | (kCounting + at), wordless_end_);
      copies_end_ = cpu_.compress(mask_of(supply == Meaning::kCopied), kCounting + at, copies_end_);
    }
    require(spelled == spelled_ + spelled_count_ && mask_of(all_sizes > kMostRunBytes) == 0);
    const char* const last_quarters = words + sizeof(Word) - 4;
    starts_[0] = 0;
    Vector next = 0;
    for (uint32_t at = 0; at < count_; at += kWidth) {
      require(static_cast<uint16_t>(next[kWidth - 1]) <= most_bytes_);
      const Vector given = load(ends_ + at);
      const Vector size = given == UINT32_MAX ? cpu_.gather(last_quarters, load(bodies_ + at)) >> 24 : given;
      const Vector separator_bytes = load(starts_ + at + 1);
      next = running_sums(size + separator_bytes) + next[kWidth - 1];
      store(next, starts_ + at + 1);
      store(next - separator_bytes, ends_ + at);
    }
    require(static_cast<uint16_t>(starts_[count_]) <= most_bytes_);
  }

  // Lists each as where its source starts << 16 | its field.
  void place_copies() {
    uint32_t* const added = spelled_;  // by the copies before a place
    const auto place_of = [&](uint32_t place) { return (place & UINT16_MAX) + added[place >> kPlaceBits]; };
    const uint8_t* numbers = letters_.bytes[kCopyStream];
    const size_t copies = std::min<size_t>(copies_end_ - copies_, letters_.counts[kCopyStream] / 2);
    require(copies_ + copies == copies_end_);
    for (size_t copy = 0; copy < copies; ++copy, numbers += 2) {
      const uint32_t symbol = std::min(numbers[1] - kMostCopiedFields, Number::kSymbols - 1);
      check_plain();
      const uint32_t back = Number::value_of(symbol, plain_.take(Number::extra_bits_of(symbol)));
      require(back <= copies_[copy] && numbers[0] < back);
      const uint32_t from = place_of(starts_[copies_[copy] - back]);
      const uint32_t size = place_of(ends_[copies_[copy] - back + numbers[0]]) - from;
      require(size <= kMostRunBytes);
      added[copy + 1] = added[copy] + size;
      copies_[copy] |= from << 16;
    }
    const uint32_t last = starts_[count_];
    require(place_of(last) <= most_bytes_);
    for (uint32_t at = 0; at < count_; at += kWidth) {
      const Vector end = load(ends_ + at);
      const Vector more = cpu_.gather(added, end >> kPlaceBits);
      store((end & UINT16_MAX) + more, ends_ + at);
      store((load(starts_ + at + 1) & UINT16_MAX) + more, starts_ + at + 1);
    }
  }

  void add_wordless(char* text, char* supplies) {
    std::array<uint32_t, kWidth> sizes;
    Vector all_sizes = 0;
    for (const uint32_t body : std::span(wordless_, wordless_end_))
      all_sizes += Vector(body) >> 24 == kCounting ? Vector(body) & 0xff0000 : Vector(0);
    store(all_sizes >> 16, sizes.data());
    std::array<const char*, Meaning::kSpelled + 1> next;
    next[Meaning::kSpelled] = reinterpret_cast<const char*>(letters_.bytes[kSpellingStream]);
#pragma unroll
    for (unsigned alphabet = 0; alphabet < kAlphabets; supplies += sizes[alphabet++]) {
      const Radix& radix = kRadixes[alphabet];
      require(sizes[alphabet] / radix.group * radix.bits[radix.group] / 8 <= plain_end_ - plain_.next_byte());
      take_run(alphabet, sizes[alphabet], plain_, supplies);
      next[alphabet] = supplies;
    }
    for (const uint32_t body : std::span(wordless_, wordless_end_)) {
      const uint8_t size = body >> 16;
      const char* const from = next[body >> 24];
      next[body >> 24] = from + size + ((body >> 24) / Meaning::kSpelled);
      cpu_.copy_short(from, size, text + starts_[body & UINT16_MAX]);
    }
  }

  Vectors cpu_;
  const Lexicon& lexicon_;
  const Letters letters_;
  BitReader plain_;
  const char* plain_end_;
  FieldList* kept_;
  uint32_t* const tokens_ = kept_ != nullptr ? kept_->tokens() : nullptr;
  size_t most_bytes_ = 0;
  const uint32_t count_ = letters_.counts[kFieldStream];
  // By field.
  uint32_t* const bodies_ = list(0);  // letters at first, and then their meanings
  uint32_t* const separators_ = list(1);
  uint32_t* const starts_ = list(2);
  uint32_t* const ends_ = list(3);

  uint32_t* const spelled_ = list(4);
  size_t spelled_count_ = 0;
  uint32_t* const wordless_ = list(5);  // supply:8 | size:8 | field:16
  uint32_t* wordless_end_ = wordless_;
  uint32_t* const copies_ = list(6);
  uint32_t* copies_end_ = copies_;
};

inline auto build(Vectors cpu, const Lexicon& lexicon, const Letters& letters, std::string_view plain,
                  std::span<char> room, char* supplies, FieldList* kept) {
  return TextBuilder(cpu, lexicon, letters, plain, kept).build(room, supplies);
}

#pragma clang attribute pop

uint32_t count_up_to(size_t most, ByteReader& packed) {
  const uint64_t count = packed.varint();
  require(count <= most);
  return count;
}

// Returns the size of the segment's text. It overwrites what it has read, and up to kMostSeedBytes before.
size_t read_segment(const Model& model, ByteReader& packed, std::span<char> room, std::string* numbers,
                    Workspace& space, FieldList* kept = nullptr) {
  constexpr size_t kMostNumberBytes = 256 << 10;
  const size_t most_bytes = std::min(room.size(), kMostSegmentBytes);
  Letters letters;
  auto& [fields, spelling, copies, number_bytes] = letters.counts;
  fields = count_up_to(most_bytes, packed);
  spelling = count_up_to(most_bytes + fields, packed);
  copies = model.lexicon.has_copies ? 2 * count_up_to(fields, packed) : 0;
  if (numbers != nullptr) {
    number_bytes = count_up_to(kMostNumberBytes, packed);
    numbers->resize(number_bytes + kSpareElements);
    letters.bytes[kNumberStream] = reinterpret_cast<uint8_t*>(numbers->data());
  }
  char* const supplies = space.supplies.make(spelling + most_bytes + (2 * kSpareElements));
  letters.fields = space.lists.make(TextBuilder::kLists * list_size(fields));
  letters.bytes[kSpellingStream] = reinterpret_cast<uint8_t*>(supplies);
  letters.bytes[kCopyStream] = space.copy_letters.make(copies + kSpareElements);
  std::array<char, kMostSeedBytes + 8> all_seeds;
  const auto [lanes, seeds] = space.coder.take(model.automata, packed.rest(), letters, all_seeds.data());
  if (numbers != nullptr) numbers->resize(number_bytes);
  char* const plain = const_cast<char*>(lanes.end()) - seeds;
  std::memcpy(plain, all_seeds.data(), seeds);
  if (model.lexicon.has_copies || !model.phrases.empty() || room.size() >= kMostSegmentBytes ||
      3 * fields > room.size())
    kept = nullptr;
  if (kept != nullptr) kept->extend(fields);
  const auto [text_bytes, plain_bytes] =
      run_on_vectors<build>(model.lexicon, letters, std::string_view(plain, packed.rest().end()), room,
                            supplies + spelling + kSpareElements, kept);
  packed.bytes(lanes.size() + plain_bytes - std::min(plain_bytes, seeds));
  return text_bytes;
}

}  // namespace

void unpack_text(const Model& model, std::string_view packed, size_t most_bytes, std::string& text,
                 std::string& numbers, FieldList* fields) try {
  Borrowed<Workspace> space;
  char* const copy = space->packed.make(kMostSeedBytes + packed.size() + kOverrunBytes) + kMostSeedBytes;
  std::memset(copy + packed.copy(copy, packed.size()), 0, kOverrunBytes);
  ByteReader rest({copy, packed.size()});
  const size_t size = count_up_to(most_bytes, rest);
  const size_t short_bytes = model.phrases.empty() ? 0 : count_up_to(size, rest);
  text.resize(size + (2 * Phrases::kSlackBytes));
  const std::span<char> room(text);
  // Shortened text goes to the end, and grows from there towards the start.
  std::span left =
      short_bytes == 0 ? room.first(size) : room.first(size + Phrases::kSlackBytes).last(short_bytes);
  left = left.subspan(read_segment(model, rest, left, &numbers, *space, fields));
  while (!left.empty()) left = left.subspan(read_segment(model, rest, left, nullptr, *space));
  require(rest.done() && (short_bytes == 0 || model.phrases.expand(room, short_bytes) == size));
  text.resize(size);
} catch (const Error&) {
  text.clear();
  throw;
}

}  // namespace prefixsort::text
