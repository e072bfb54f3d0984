// The reverse of pack.cpp and symbols.cpp. One loop writes all words and separators, and leaves blanks for the
// other bodies, which a second loop fills. So hardly a branch depends on the text.

#include "base/borrowed.h"
#include "text/model.h"
#include "text/runs.h"
#include "text/symbols.h"
#include "text/window.h"

namespace prefixsort::text {
namespace {

// How far past its end the packed text is read, before that is noticed.
constexpr size_t kOverrunBytes = 256;

// A body that is no word.
struct Blank {
  uint32_t from;  // in its supply
  uint16_t field;
  uint8_t supply;
  uint8_t size;
};

struct Workspace {
  Room<char> packed;
  Room<Token> tokens;
  Room<uint8_t> spelling;
  Room<uint8_t> copy_letters;
  Room<uint32_t> lists;
  Room<Blank> blanks;
  Room<Meaning> rare;
  Room<char> supplies;
  std::array<uint32_t, Meaning::kWord> used;
};

struct Letters {
  std::span<Token> tokens;
  std::span<uint8_t> spelling;
  std::span<uint8_t> copies;
};

void require(bool holds) {
  if (!holds) [[unlikely]]
    fail(Fault::kCorrupt, "what a text model packed is damaged");
}

#pragma clang attribute push(__attribute__((always_inline)), apply_to = function)

// Turns a segment's letters and plain bits into text. All is inlined, so that members can live in registers.
class TextBuilder {
 public:
  TextBuilder(Vectors cpu, const Lexicon& lexicon, const Letters& letters, std::string_view plain, Workspace& space)
      : cpu_(cpu), lexicon_(lexicon), letters_(letters), plain_(plain.data()), plain_end_(plain.end()), space_(space) {}

  // Writes up to 128 bytes past the text, and returns its size and the bytes of plain bits.
  std::pair<size_t, size_t> build(std::span<char> room) {
    list_blanks();
    const size_t size = lexicon_.has_copies ? write_words<true>(room) : write_words<false>(room);
    fill_blanks(room.first(size));
    return {size, plain_.taken_bytes()};
  }

 private:
  uint64_t take_plain(unsigned bits) {
    require(plain_.next_byte() <= plain_end_);
    return plain_.take(bits);
  }

  // Where each spelled body ends, after a place for the start of the first.
  std::span<const uint32_t> list_spelled() {
    const std::span<uint8_t> spelling = letters_.spelling;
    uint32_t* const first = places_ + letters_.tokens.size() + kSpareElements;
    std::memset(std::to_address(spelling.end()), 0, 64);
    uint32_t* end = first;
    *end++ = -1;
    for (uint32_t at = 0; at < spelling.size(); at += 64) {
      const uint64_t bits = Window<uint64_t>(&spelling[at]).equal(kEndOfWord);
      end = cpu_.list_places(&bits, 1, end, at);
      require(end <= first + 1 + letters_.tokens.size());
    }
    return {first, end};
  }

  // Gives the token of each its size for an index, or if it is a copy, its place in the list.
  void list_blanks() {
    const std::span<Token> tokens = letters_.tokens;
    store(0, std::to_address(tokens.end()));
    uint32_t* marked_end = places_;
    for (uint32_t at = 0; at < tokens.size(); at += kWidth)
      marked_end = cpu_.compress(mask_of((load(&tokens[at]) & Automaton::kMarked) != 0), kCounting + at, marked_end);
    const std::span<const uint32_t> all_spelled = list_spelled();
    const uint32_t* spelled = all_spelled.data();
    const Meaning* const meanings = lexicon_.meanings.data();
    Meaning* rare = space_.rare.make(marked_end - places_);
    Blank* const first = space_.blanks.make(marked_end - places_);
    Blank* blank = first;
    for (const uint32_t field : std::span(places_, marked_end)) {
      const Meaning* meaning = meanings + (tokens[field] >> Automaton::kLetterShift);
      const auto set_index = [&](uint16_t index) { std::memcpy(&tokens[field], &index, sizeof index); };
      if (meaning->is_odd) [[unlikely]] {
        if (meaning == meanings + kRareLetter) {
          Symbol symbol(take_plain(Symbol::kKindBits));
          symbol.separator = take_plain(8 * symbol.separator_bytes());
          meaning = &(*rare++ = lexicon_.meaning_of(symbol));
          set_index(take_plain(meaning->index_bits));
          if (meaning->supply == Meaning::kWord) continue;
        }
        if (meaning->is_odd) {
          set_index(blank - first);
          *blank++ = Blank(0, field, Meaning::kCopied);
          continue;
        }
      }
      const uint32_t is_spelled = meaning->supply / Meaning::kSpelled;
      const uint32_t taken = meaning->run_bytes + ((spelled[1] - spelled[0]) & -is_spelled);
      const uint32_t size = taken - is_spelled;
      require(size <= kMostRunBytes);
      spelled += is_spelled;
      set_index(size);
      uint32_t& used = used_[meaning->supply];
      *blank++ = Blank(std::exchange(used, used + taken), field, meaning->supply, size);
    }
    blanks_ = {first, blank};
    require(spelled == &all_spelled.back());
  }

  // Returns its size.
  uint32_t place_copy(Blank& copy) {
    require(letters_.copies.size() >= 2);
    const uint32_t last = letters_.copies[0];
    const uint32_t symbol = std::min(letters_.copies[1] - kMostCopiedFields, Number::kSymbols - 1);
    letters_.copies = letters_.copies.subspan(2);
    const uint32_t back = Number::value_of(symbol, take_plain(Number::extra_bits_of(symbol)));
    require(back <= copy.field && last < back);
    copy.from = places_[copy.field - back] & UINT16_MAX;
    const uint32_t size = (places_[copy.field - back + last] >> 16) - copy.from;
    require(size <= kMostRunBytes);
    return copy.size = size;
  }

  template <bool kHasCopies>
  size_t write_words(std::span<char> room) {
    const Meaning* const meanings = lexicon_.meanings.data();
    const Meaning* rare = space_.rare.get();
    const Word* const words = lexicon_.words.data();
    uint32_t* place = places_;
    uint32_t at = 0;
#pragma unroll 2
    for (const Token token : letters_.tokens) {
      const Meaning* meaning = meanings + (token >> Automaton::kLetterShift);
      uint32_t index = token & UINT16_MAX;
      if (meaning->is_odd) [[unlikely]] {
        if (meaning == meanings + kRareLetter) meaning = rare++;
        if (meaning->is_odd) index = kHasCopies ? place_copy(blanks_[index]) : 0;
      }
      const Word& word = words[meaning->first_word + index];
      const uint32_t end = at + word.size();
      std::memcpy(room.data() + at, &word, sizeof word);
      std::memcpy(room.data() + end, &meaning->separator, kMostSeparatorBytes);
      *place++ = kHasCopies ? end << 16 | at : at;
      at = end + meaning->separator_bytes;
      require(at <= room.size());
    }
    return at;
  }

  void fill_blanks(std::span<char> text) {
    std::array<const char*, Meaning::kWord> supplies;
    supplies[Meaning::kSpelled] = reinterpret_cast<const char*>(letters_.spelling.data());
    supplies[Meaning::kCopied] = text.data();
    char* characters = space_.supplies.make(text.size() + kSpareElements);
#pragma unroll
    for (unsigned alphabet = 0; alphabet < kAlphabets; characters += used_[alphabet++]) {
      const Radix& radix = kRadixes[alphabet];
      require(used_[alphabet] / radix.group * radix.bits[radix.group] / 8 <= plain_end_ - plain_.next_byte());
      take_run(alphabet, used_[alphabet], plain_, characters);
      supplies[alphabet] = characters;
    }
    for (const Blank& blank : blanks_)
      cpu_.copy_short(supplies[blank.supply] + blank.from, blank.size, text.data() + (places_[blank.field] & UINT16_MAX));
  }

  Vectors cpu_;
  const Lexicon& lexicon_;
  Letters letters_;
  BitReader plain_;
  const char* plain_end_;
  Workspace& space_;
  // By field: the end of its body << 16 | its start. Before that, and beyond, it has other lists.
  uint32_t* const places_ = space_.lists.make(2 * (letters_.tokens.size() + kSpareElements));
  std::span<Blank> blanks_;
  std::array<uint32_t, Meaning::kWord>& used_ = space_.used = {};  // bytes of each supply
};

inline auto build(Vectors cpu, const Lexicon& lexicon, const Letters& letters, std::string_view plain,
                  std::span<char> room, Workspace& space) {
  return TextBuilder(cpu, lexicon, letters, plain, space).build(room);
}

#pragma clang attribute pop

uint32_t count_up_to(size_t most, ByteReader& packed) {
  const uint64_t count = packed.varint();
  require(count <= most);
  return count;
}

// Returns the size of the segment's text.
size_t read_segment(const Model& model, ByteReader& packed, std::span<char> room, std::string* numbers,
                    Workspace& space) {
  constexpr size_t kMostNumberBytes = 256 << 10;
  room = room.first(std::min(room.size(), kMostSegmentBytes));
  const auto take = [&](Stream stream, size_t most, auto& list) {
    const size_t count = count_up_to(most, packed);
    const std::span letters(list.make(count + kSpareElements), count);
    take_lanes(model.automata[stream], packed, letters);
    return letters;
  };
  Letters letters{take(kFieldStream, room.size(), space.tokens), take(kSpellingStream, 2 * room.size(), space.spelling)};
  if (model.lexicon.has_copies) letters.copies = take(kCopyStream, 2 * room.size(), space.copy_letters);
  if (numbers != nullptr) {
    numbers->resize(count_up_to(kMostNumberBytes, packed));
    take_lanes(model.automata[kNumberStream], packed, std::span(reinterpret_cast<uint8_t*>(numbers->data()), numbers->size()));
  }
  const auto [text_bytes, plain_bytes] = run_on_vectors<build>(model.lexicon, letters, packed.rest(), room, space);
  packed.bytes(plain_bytes);
  return text_bytes;
}

}  // namespace

void unpack_text(const Model& model, std::string_view packed, size_t most_bytes, std::string& text,
                 std::string& numbers) try {
  Borrowed<Workspace> space;
  char* const copy = space->packed.make(packed.size() + kOverrunBytes);
  std::memset(copy + packed.copy(copy, packed.size()), 0, kOverrunBytes);
  ByteReader rest({copy, packed.size()});
  const size_t size = count_up_to(most_bytes, rest);
  const size_t short_bytes = model.phrases.empty() ? 0 : count_up_to(size, rest);
  text.resize(size + (2 * Phrases::kSlackBytes));
  const std::span<char> room(text);
  // Shortened text goes to the end, and grows from there towards the start.
  std::span left =
      short_bytes == 0 ? room.first(size) : room.first(size + Phrases::kSlackBytes).last(short_bytes);
  left = left.subspan(read_segment(model, rest, left, &numbers, *space));
  while (!left.empty()) left = left.subspan(read_segment(model, rest, left, nullptr, *space));
  require(rest.done() && (short_bytes == 0 || model.phrases.expand(room, short_bytes) == size));
  text.resize(size);
} catch (const Error&) {
  text.clear();
  throw;
}

}  // namespace prefixsort::text
