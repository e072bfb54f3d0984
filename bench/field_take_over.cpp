// Whether a merge should take over the fields that its origins parsed, or parse their text again.
//
//   field_take_over SORTED_FILE [avx2]
//
// The keys are dealt to 16 origins, which parse them untimed. Both ways then write each origin's records as
// an owner does, read them in merged order, and pack the text in blocks of 4 KB. To take over, the records
// also hold the fields. A decoder would need more time to list those, which is left out here.

#include <random>

#include "base/byte_buffer.h"
#include "base/file.h"
#include "cpu_seconds.h"
#include "format/text_model_tables.h"
#include "strings/lcp.h"

namespace prefixsort::text {
namespace {

constexpr size_t kOrigins = 16;
constexpr size_t kBlockBytes = 4 << 10;
constexpr size_t kUsualFields = 16;

struct Key {
  std::string_view text;  // with its LF
  uint32_t lcp;
  uint32_t origin;
};

struct Record {
  uint16_t lcp;
  uint16_t suffix_bytes;
  uint16_t fields;
};

struct Origin {
  std::vector<Record> records;
  std::string text;
  std::vector<PlacedField> fields;  // placed within their keys
  ByteBuffer written;
};

void parse(Origin& origin, std::string_view key, size_t lcp, const Lexicon& lexicon) {
  static TextSegment segment;
  invariant(segment.cut(key.substr(lcp), lexicon) == key.size() - lcp, "a key is one segment");
  origin.records.emplace_back(lcp, key.size() - lcp, segment.fields().size());
  origin.text += key.substr(lcp);
  for (size_t at = 0; at < segment.fields().size(); ++at)
    origin.fields.emplace_back(lcp + (segment.text_of(at) - segment.text_of(0)), segment.fields()[at]);
}

// `rest` is what the LCP leaves of the field.
[[gnu::always_inline]] inline Field shortened(Field field, std::string_view rest, const Lexicon& lexicon) {
  const size_t separator_bytes = size_of(lexicon.separators[field.separator()]);
  if (rest.size() < separator_bytes) [[unlikely]]
    return rest.ends_with('\n') ? Field{1, Body(kSpelledClass, rest.size() - 1)}
                                : Field{0, Body(kSpelledClass, rest.size())};
  const size_t size = rest.size() - separator_bytes;
  const Word word = Word::at(rest.data(), std::min<size_t>(size, kMostWordBytes + 1));
  const Body found = lexicon.bodies[lexicon.index.view().slot(word.hash())];
  const uint32_t identity = word.hash() << kSeparatorBits | field.separator();
  if (lexicon.words[found.number] == word) return {identity, found};
  const uint16_t was = field.body.body_class;
  const bool is_run = was >= kFirstRunClass && was < kFirstWordClass;
  return {identity,
          Body(is_run ? run_class((was - kFirstRunClass) / kMostRunBytes, size) : kSpelledClass, size)};
}

template <bool kTakesOver>
[[gnu::always_inline]] inline void write_records(Origin& origin) {
  origin.written.clear();
  const char* text = origin.text.data();
  const auto* fields = reinterpret_cast<const char*>(origin.fields.data());
  for (const Record& record : origin.records) {
    const size_t field_bytes = kTakesOver ? record.fields * sizeof(PlacedField) : 0;
    char* out = origin.written.extend(sizeof record + record.suffix_bytes + field_bytes);
    std::memcpy(out, &record, sizeof record);
    copy_text(Padded({std::exchange(text, text + record.suffix_bytes), record.suffix_bytes}),
              out += sizeof record);
    if (kTakesOver)
      copy_text(Padded({std::exchange(fields, fields + field_bytes), field_bytes}),
                out + record.suffix_bytes);
  }
}

// Returns the packed bytes.
template <bool kTakesOver>
[[gnu::always_inline]] inline size_t merge(const std::vector<Key>& keys, std::vector<Origin>& origins,
                                           const Model& model, bool checks) {
  std::array<const char*, kOrigins> fronts{};
  for (size_t at = 0; at < kOrigins; ++at) {
    write_records<kTakesOver>(origins[at]);
    origins[at].written.extend(kUsualFields * sizeof(PlacedField));
    fronts[at] = origins[at].written.view().data();
  }
  ByteBuffer text;
  std::vector<PlacedField> fields(kMostSegmentFields);
  size_t field_count = 0;
  size_t packed_bytes = 0;
  std::string packed(kMostSegmentBytes, '\0');
  for (const Key& key : keys) {
    Record record{};
    std::memcpy(&record, fronts[key.origin], sizeof record);
    const char* const end = fronts[key.origin] + sizeof record + record.suffix_bytes;
    const Padded suffix({end - (key.text.size() - key.lcp), end});
    fronts[key.origin] = end + (kTakesOver ? record.fields * sizeof(PlacedField) : 0);
    fetch_ahead(fronts[key.origin], kTakesOver ? 192 : 0);
    if (kTakesOver) {
      struct [[gnu::packed]] Unaligned {
        PlacedField placed;
      };
      const std::span known(reinterpret_cast<const Unaligned*>(end), record.fields);
      size_t next = 1;
      while (next < known.size() && known[next].placed.start <= key.lcp) ++next;
      const size_t rest_bytes = next < known.size() ? known[next].placed.start - key.lcp : suffix.size();
      fields[field_count++] = PlacedField(
          text.size(), shortened(known[next - 1].placed.field, suffix.substr(0, rest_bytes), model.lexicon));
      const size_t left = known.size() - next;
      const uint32_t moved = text.size() - key.lcp;
      for (size_t done = 0; done < left;
           done += kUsualFields) {  // too many, which saves a mispredicted branch
        PlacedField* const out = &fields[field_count + done];
        std::memcpy(out, known.data() + next + done, kUsualFields * sizeof(PlacedField));
#pragma unroll
        for (size_t at = 0; at < kUsualFields; ++at) out[at].start += moved;
      }
      field_count += left;
    }
    copy_text(suffix, text.extend(suffix.size()));
    if (text.size() < kBlockBytes) continue;
    const size_t bytes =
        pack_text(model, text.view(), packed, std::span(fields).first(std::exchange(field_count, 0)));
    packed_bytes += bytes;
    if (std::string raw(checks ? text.size() : 0, '\0'); checks)
      invariant(unpack_text(model, {packed.data(), bytes}, raw) && raw == text.view(), "the text comes back");
    text.clear();
  }
  return packed_bytes;
}

void run(const char* path) {
  const std::string input = read_file(path);
  std::mt19937_64 random(1);
  std::vector<Key> keys;
  std::string sample;
  for (size_t start = 0, end = 0; (end = input.find('\n', start)) != std::string::npos; start = end + 1) {
    const std::string_view key(&input[start], end + 1 - start);
    const size_t lcp = keys.empty() ? 0 : common_prefix(keys.back().text, key);
    if (lcp < key.size()) keys.emplace_back(key, lcp, random() % kOrigins);
    sample += key.substr(lcp);
  }
  const TextModel words(TextModel::train(sample, 64 << 10, false, kBlockBytes));
  const Model& model = words.tables().model;
  std::vector<Origin> origins(kOrigins);
  for (std::array<std::string_view, kOrigins> last; const Key& key : keys)
    parse(origins[key.origin], key.text, common_prefix(std::exchange(last[key.origin], key.text), key.text),
          model.lexicon);
  for (Origin& origin : origins) {
    origin.text.append(kPaddingBytes, '\0');
    origin.fields.resize(origin.fields.size() + kUsualFields);
  }
  std::array<double, 2> best = {1e9, 1e9};
  std::array<double, 2> bytes{};
  for (int turn = 0; turn < 80; ++turn) {
    const double start = cpu_seconds();
    bytes[turn % 2] = turn % 2 == 0 ? run_fastest<merge<false>>(keys, origins, model, turn < 2)
                                    : run_fastest<merge<true>>(keys, origins, model, turn < 2);
    best[turn % 2] = std::min(best[turn % 2], cpu_seconds() - start);
  }
  for (const size_t way : {0, 1})
    fmt::print("{}: {:.2f} ns a byte, {:.4f} N\n", way == 0 ? "parse again" : "take over",
               1e9 * best[way] / input.size(), bytes[way] / input.size());
}

}  // namespace
}  // namespace prefixsort::text

int main(int count, char** arguments) {
  if (count == 3) prefixsort::cpu_level = prefixsort::CpuLevel::kAvx2;
  prefixsort::text::run(arguments[1]);
}
