// A stored model. Numbers are varints.
//
//   model      version | a number | packed (sized bytes to skip | phrases | lexicon | coders | three trees)
//   lexicon    count x sized separator, after the empty one and LF | words (text/lexicon.cpp) |
//              a byte for each word class: its tag | and except in version 4, the length of its prefix |
//              a byte: 1 if text may have copies, and then a byte to skip for each class
//   coder      letters | the symbol of each from 1 on | an automaton (text/automaton.cpp)
//
// Word classes with the same tag, other than 0, share the symbols of their first, and a prefix code before
// the index tells them apart. An automaton has the lengths of a prefix code in place of its first levels.

#include "format/legacy/tight_model.h"

#include <algorithm>
#include <list>
#include <mutex>

#include "format/codec.h"
#include "text/prefix_code.h"

namespace prefixsort {

using namespace text;

namespace {

void require(bool holds) {
  if (!holds) fail(Fault::kCorrupt, "a text model is damaged");
}

void load_separators(ByteReader& stored, TightModel& model) {
  const uint64_t count = stored.varint();
  require(count <= kMostSeparators - 2);
  for (size_t number = 1; number < count + 2; ++number) {
    const std::string_view bytes = number == 1 ? "\n" : stored.sized();
    require(bytes.size() < sizeof(uint64_t));
    model.separators[number] = uint64_t{bytes.size()} << 56;
    bytes.copy(reinterpret_cast<char*>(&model.separators[number]), bytes.size());
    model.ends_line[number] = bytes.ends_with('\n');
  }
}

ByClass load_classes(ByteReader& stored, bool has_groups, TightModel& model) {
  constexpr size_t kRow = 256;
  const std::string_view index_bits = load_words(stored, model.words);
  ByClass tags{};
  require(kFirstWordClass + index_bits.size() <= tags.size());
  std::ranges::copy(stored.bytes(index_bits.size()), &tags[kFirstWordClass]);
  const std::string_view prefix_bits = stored.bytes(has_groups ? index_bits.size() : 0);
  model.has_copies = stored.bytes(1)[0] != 0;
  stored.bytes(model.has_copies ? kFirstWordClass + index_bits.size() : 0);

  auto& codes = model.word_codes;
  for (uint8_t bits = 0; bits <= kMostIndexBits; ++bits) codes.insert(codes.end(), kRow, {.bits = bits});
  TightModel::WordRow* const rows = &model.word_rows[kFirstWordClass];
  std::array<std::vector<uint16_t>, 64> groups;
  for (size_t at = 0, first_word = 0; at < index_bits.size(); first_word += size_t{1} << index_bits[at++]) {
    rows[at] = TightModel::WordRow(first_word, index_bits[at] * kRow);
    if (has_groups) groups[tags[kFirstWordClass + at] % groups.size()].push_back(at);
  }
  for (const std::vector<uint16_t>& group : std::span(groups).subspan(1)) {
    if (group.empty()) continue;
    std::string lengths;
    for (const size_t at : group) lengths += prefix_bits[at];
    const size_t row = rows[group[0]].first_code = codes.size();
    codes.resize(row + kRow);
    for (size_t member = 0; const uint16_t prefix : codes_of(lengths, 8)) {
      const size_t one = group[member++];
      for (size_t at = prefix; at < kRow; at += 1U << prefix_bits[one]) {
        codes[row + at] = TightModel::WordCode(rows[one].first_word - rows[group[0]].first_word,
                                               prefix_bits[one], prefix_bits[one] + index_bits[one]);
      }
    }
  }
  return tags;
}

void load_coder(ByteReader& stored, TightModel::Coder& coder) {
  const uint64_t count = stored.varint();
  require(count >= 1 && count <= Automata::kEscape + 1);
  for (uint32_t letter = 1; letter < count; ++letter)
    coder.letters.emplace_back(std::min(letter, 255U) << 24 | low_bits(stored.varint(), kSymbolBits));
  const std::string_view lengths = stored.bytes(count);
  const std::string_view homes = stored.bytes(count);
  coder.automaton.add(lengths.substr(1), homes.substr(1), stored);
  require(static_cast<uint8_t>(homes[0]) < coder.automaton.members[0].states);
  for (size_t letter = 0; const uint16_t code : codes_of(lengths, TightModel::Coder::kMostEscapeBits)) {
    for (size_t at = code; at < coder.escaped.size(); at += 1U << lengths[letter]) coder.escaped[at] = letter;
    coder.letters[letter].escape_bits = lengths[letter];
    coder.letters[letter].home = homes[letter];
    ++letter;
  }
}

}  // namespace

TightModel::TightModel(std::string_view stored) {
  constexpr size_t kMostModelBytes = 2 << 20;
  ByteReader header(stored);
  const uint64_t version = header.varint();
  require(version == 4 || version == 5);
  header.varint();
  std::string plain;
  prefixsort::unpack(header.rest(), kMostModelBytes, plain);
  ByteReader parts(plain);
  parts.sized();
  phrases = Phrases::load(parts, version > 4);
  load_separators(parts, *this);
  const ByClass tags = load_classes(parts, version > 4, *this);
  if (version == 4) version4.emplace(parts, tags, ends_line);
  for (Coder& coder : std::span(coders).first(version4 ? 0 : coders.size())) load_coder(parts, coder);
  for (ContextTree& tree : trees) tree = ContextTree(parts, [](uint32_t /*symbol*/) { return 0; });
}

std::shared_ptr<const TightModel> TightModel::cached(uint64_t id, const std::function<std::string()>& read) {
  constexpr size_t kMostModels = 6;  // one for each partner; a model takes under 2 MB
  using Cached = std::pair<uint64_t, std::shared_ptr<const TightModel>>;
  static std::mutex mutex;
  static std::list<Cached> latest;  // newest first
  const std::lock_guard lock(mutex);
  if (const auto found = std::ranges::find(latest, id, &Cached::first); found != latest.end()) {
    latest.splice(latest.begin(), latest, found);
  } else {
    latest.emplace_front(id, std::make_shared<const TightModel>(read()));
    if (latest.size() > kMostModels) latest.pop_back();
  }
  return latest.front().second;
}

}  // namespace prefixsort
