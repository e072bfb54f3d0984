// Training cuts the sample's tails into fields, chooses each field's forms from its values, and then packs
// the sample to count what each code must say.

#include <map>
#include <utility>

#include "tails/digest.h"
#include "tails/model.h"
#include "tails/ranking.h"
#include "tails/tail_column.h"

namespace prefixsort {
namespace tails {
namespace {

constexpr size_t kMostSampleBytes = 4 << 20;
constexpr size_t kMostLines = 8192;
constexpr size_t kMostLineBytes = 8 << 10;
constexpr size_t kMostModelBytes = 256 << 10;
constexpr size_t kMostFieldWords = 400;
constexpr size_t kMostForms = 10;
constexpr size_t kMostLeadBytes = 24;  // of a form

struct Line {
  Padded key;
  size_t head_bytes;
  Head head;
  std::string_view digest;
};

struct Value {
  Padded text;
  Line* line;
};

// The fields as they are seen, before the rare ones are dropped.
struct SeenField {
  FieldCode field;
  std::vector<Value> values;
  Counts<size_t> next;
};

// A lead, where the value ends, and for columns between spaces, how many there are and which this is.
using FieldKey = std::tuple<std::string_view, FieldCode::End, size_t, size_t>;

// The next field in JSON. Its lead runs up to the next value.
FieldKey json_field(std::string_view rest) {
  const size_t colon = rest.find("\":", 1);
  size_t end = colon == rest.npos ? colon : rest.find_first_not_of(' ', colon + 2);
  if (end >= std::min(rest.size(), kMostWordBytes))
    return {rest.size() <= 4 ? rest : "", FieldCode::kAtEndOfLine, 0, 0};
  const bool is_quoted = rest[end] == '"';
  if (is_quoted) ++end;
  return {rest.substr(0, end), is_quoted ? FieldCode::kAtQuote : FieldCode::kAtCommaOrBrace, 0, 0};
}

std::vector<SeenField> cut_into_fields(std::span<Line> lines) {
  std::vector<SeenField> seen(2);
  seen[kStart].field.end = FieldCode::kAtSpace;
  std::map<FieldKey, size_t> numbers = {{{"", FieldCode::kAtEndOfLine, 0, 0}, kRest}};
  for (Line& line : lines) {
    Padded rest = line.key.from(line.head_bytes);
    const size_t columns = count_columns(rest);
    bool is_json = false;
    for (size_t last = kStart, step = 0;
         seen[last].field.end != FieldCode::kAtEndOfLine && step + 1 < kMostShapeSteps; ++step) {
      is_json |= rest.starts_with(step == 0 ? "{" : " {");
      const FieldKey key =
          is_json
              ? json_field(rest)
              : FieldKey(step == 0 ? "" : " ",
                         step + 1 < columns ? FieldCode::kAtSpace : FieldCode::kAtEndOfLine, columns, step);
      const size_t number = numbers.try_emplace(key, seen.size()).first->second;
      if (number == seen.size())
        seen.push_back({{Word(get<0>(key)), get<1>(key), static_cast<uint8_t>(step == 0 ? get<2>(key) : 0)}});
      rest = rest.from(get<0>(key).size());
      const size_t size = value_bytes(rest, get<1>(key));
      seen[number].values.push_back({padded(rest.data(), size), &line});
      rest = rest.from(size);
      ++seen[std::exchange(last, number)].next[number];
    }
  }
  return seen;
}

// Keeps the common fields, and links them.
std::vector<SeenField> find_fields(std::span<Line> lines, size_t most) {
  std::vector<SeenField> seen = cut_into_fields(lines);
  Counts<size_t> counts;
  for (size_t i = kRest + 1; i < seen.size(); ++i) counts[i] = seen[i].values.size();
  std::vector<size_t> kept = commonest(counts, most - 2, 2);
  kept.insert(kept.begin(), {kStart, kRest});
  std::vector<SeenField> fields;
  for (const size_t number : kept) {
    SeenField& one = fields.emplace_back(std::move(seen[number]));
    // A bare value's lead is the start of a quoted one's, so it is tried later.
    for (auto& [next, count] : one.next)
      if (seen[next].field.end == FieldCode::kAtCommaOrBrace) count = 0;
    for (const size_t next : commonest(one.next, kMostFields, 0)) {
      const size_t place = std::ranges::find(kept, next) - kept.begin();
      if (place < kept.size() && place != kRest) one.field.next.push_back(place);
    }
    one.field.next.push_back(kRest);
  }
  return fields;
}

// A form as a key to count by: its kind, variant and size, and then its lead.
std::string form_key(Form::Kind kind, std::string_view lead = {}, size_t variant = 0, size_t size = 0) {
  return std::string{static_cast<char>(kind), static_cast<char>(variant), static_cast<char>(size)}.append(
      lead);
}

bool is_url(const std::string& form) { return form[0] == Form::kUrl; }

// The form of a number, digest or URL. Empty for other values.
std::string classify(const Value& value) {
  const Padded text = value.text;
  if (is_number(text)) return form_key(Form::kNumber);
  const size_t lead = text.substr(0, kMostLeadBytes).rfind(':') + 1;
  const Padded bare = text.from(lead);
  for (size_t i = 0; i < kAlphabets.size(); ++i) {
    if (bare.size() < kLeastDigestBytes || bare.size() > kMostDigestBytes || !is_digest(bare, kAlphabets[i]))
      continue;
    if (value.line->digest.empty()) value.line->digest = bare;
    return form_key(Form::kDigest, text.substr(0, lead), i, bare.size());
  }
  // File names may hold the host too, but not after a scheme.
  if (text.substr(0, kMostLeadBytes).find("://") == Padded::npos) return "";
  const Surt& surt = value.line->head.surt;
  UrlRoom guess;
  surt.write_guess(guess.data());
  const std::string_view start(guess.data(),
                               surt.host.empty() ? std::min<size_t>(surt.path.size(), 12) : surt.host.size());
  const size_t found = text.substr(0, kMostLeadBytes + start.size()).find(start);
  return start.size() < 4 || found == text.npos ? "" : form_key(Form::kUrl, text.substr(0, found));
}

struct Census {
  Counts<std::string> forms;
  Counts<std::string_view> typed_words;  // numbers and digests, by estimate
  Counts<std::string_view> words;        // values with no such form
  std::vector<NameSample> names;         // those of them that have digits
  size_t with_many_digits = 0;
};

Census take_census(std::span<const Value> values) {
  Census census;
  // Only very common numbers and digests become words, and a few lines show those.
  const size_t stride = (values.size() / 1024) + 1;
  for (size_t i = 0; i < values.size(); ++i) {
    const Padded text = values[i].text;
    const std::string form = classify(values[i]);
    if (!form.empty()) {
      ++census.forms[form];
      if (!is_url(form) && i % stride == 0) census.typed_words[text] += stride;
    } else if (text.size() <= kMostWordBytes) {
      ++census.words[text];
      const auto digits = std::ranges::count_if(text, [](char byte) { return is_digit(byte); });
      if (digits > 0) census.names.push_back({text, values[i].line->head.stamp});
      if (digits >= 5) ++census.with_many_digits;
    }
  }
  return census;
}

std::vector<Word> choose_words(Census& census, size_t values, size_t most_bytes) {
  constexpr size_t kMostTyped = 32;
  const size_t least = census.typed_words.size() <= kMostTyped ? 3 : std::max<size_t>(values / 50, 8);
  for (const std::string_view word : commonest(census.typed_words, kMostTyped, least))
    census.words[word] = census.typed_words[word];
  std::vector<Word> words;
  size_t bytes = 0;
  for (const std::string_view word : commonest(census.words, kMostFieldWords, 2)) {
    bytes += word.size() + 2;
    if (bytes > most_bytes && !words.empty()) break;
    words.emplace_back(word);
  }
  return words;
}

// A sample of a few hosts lacks leads that others have. The empty lead fits any value.
void add_usual_leads(std::span<const Value> values, std::vector<std::string>& forms) {
  const auto some_host = [&](auto test) {
    return std::ranges::any_of(values, test, [](const Value& value) { return value.line->head.surt.host; });
  };
  const bool has_surts =
      some_host([](Padded host) { return !host.empty() && host.find('/') == Padded::npos; });
  const bool keeps_www = some_host([](Padded host) { return host.ends_with(",www"); });
  for (const std::string_view lead : {"", "http://", "https://", "http://www.", "https://www."}) {
    const bool is_possible = lead.empty() || (has_surts && !(keeps_www && lead.ends_with("www.")));
    if (is_possible && std::ranges::count(forms, form_key(Form::kUrl, lead)) == 0)
      forms.push_back(form_key(Form::kUrl, lead));
  }
}

// `most_bytes` is for the whole model.
void choose_forms(FieldCode& field, std::span<const Value> values, size_t most_bytes) {
  Census census = take_census(values);
  const size_t names = census.names.size();
  std::vector<std::string> chosen = commonest(census.forms, kMostForms, (values.size() / 1000) + 1);
  if (std::ranges::any_of(
          chosen, [&](const std::string& form) { return is_url(form) && census.forms[form] > names / 16; })) {
    add_usual_leads(values, chosen);
  } else if (census.with_many_digits > values.size() / 4 ||
             (names > values.size() / 2 && census.words.size() > 64)) {
    field.names = train_names(census.names, most_bytes / 2);
    chosen.push_back(form_key(Form::kName));
    std::erase_if(census.words, [](const auto& word) { return std::ranges::any_of(word.first, is_digit); });
  }
  // A name fits nearly anything, and has no count, so it is tried after numbers and digests.
  std::ranges::sort(chosen, {}, [&](const std::string& form) {
    return std::tuple(is_url(form) ? ~form.size() : 0, ~census.forms[form], form);
  });
  for (const std::string& form : chosen)
    field.forms.push_back({static_cast<Form::Kind>(form[0]), static_cast<uint8_t>(form[1]),
                           static_cast<uint8_t>(form[2]), Word(form.substr(3))});
  field.words = choose_words(census, values.size(), most_bytes / 8);
}

bool follows_digest(std::span<const Value> values) {
  size_t repeats = 0;
  size_t agreements = 0;
  for (size_t i = 1; i < values.size(); ++i) {
    if (values[i].line->digest.empty() || values[i].line->digest != values[i - 1].line->digest) continue;
    ++repeats;
    if (values[i].text == values[i - 1].text) ++agreements;
  }
  return repeats >= 4 && agreements >= repeats - repeats / 16;
}

// Returns whether the tails are worth it: spelled text takes twice the bits that a text model would need.
bool fit_codes(TailModel& model, std::span<const Line> lines, size_t most_shapes) {
  model.prepare_fields();
  model.prepare_shapes();
  SymbolCounts values;
  Counts<std::string> shapes;
  ByteBuffer packed;
  for (const Line& line : lines) {
    packed.clear();
    ++shapes[tally_tail(model, line.key, line.head_bytes, values, packed)];
  }
  uint64_t spelled_bytes = values.total(model.spelling.bytes);
  for (const FieldCode& field : model.fields) spelled_bytes += values.total(field.names.spelling.bytes);
  // Later lines may have to spell what these did not.
  for (size_t i = 0; i < lines.size(); i += (lines.size() / 8) + 1)
    for (const uint8_t byte : lines[i].key.from(lines[i].head_bytes))
      values.count(model.spelling.bytes, byte);
  for (Code* code : model.codes())
    if (code != &model.shape_code) values.fit(*code);

  for (const std::string& shape : commonest(shapes, most_shapes, 2)) model.shapes.emplace_back(shape);
  model.prepare_shapes();
  SymbolCounts choices;
  for (const auto& [shape, count] : shapes) {
    const std::optional<uint32_t> known = model.shape_index.find(model.shapes, Word(shape).view());
    for (size_t i = 0; i < count; ++i) {
      choices.count(model.shape_code, known ? 1 + *known : 0);
      if (i == 0 || !known) tally_shape(model, shape, choices);
    }
  }
  for (Code* code : model.codes()) choices.fit(*code);

  SymbolCounts sizes;
  TailColumnWriter writer(model, sizes);
  for (const Line& line : lines) {
    packed.clear();
    pack_tail(model, line.key, line.head_bytes, packed);
    writer.add(Padded(packed.view()));
  }
  std::string column;
  writer.finish(column);
  for (Code* code : model.codes()) sizes.fit(*code);
  return spelled_bytes < column.size() / 2;
}

std::string train_model(std::span<Line> lines, size_t most_bytes) {
  // The parts' sizes are known only roughly before zstd has packed them.
  for (size_t aim = std::min(most_bytes, kMostModelBytes); aim >= 256; aim = aim * 2 / 3) {
    std::vector<SeenField> fields = find_fields(lines, std::clamp<size_t>(aim / 48, 16, kMostFields));
    for (SeenField& one : fields) choose_forms(one.field, one.values, aim);
    TailModel model;
    for (SeenField& one : fields) {
      one.field.follows_digest = follows_digest(one.values);
      model.fields.push_back(std::move(one.field));
    }
    if (!fit_codes(model, lines, std::min(aim / 32, kMostShapes))) break;
    if (std::string stored = model.store(); stored.size() <= most_bytes) return stored;
  }
  return "";
}

}  // namespace
}  // namespace tails

std::string TailCode::train(std::span<const std::string_view> keys, size_t most_bytes) {
  size_t bytes = 0;
  for (const std::string_view key : keys) bytes += key.size() <= tails::kMostLineBytes ? key.size() : 0;
  const size_t most_lines =
      std::clamp<size_t>(most_bytes / 4, 1024, tails::kMostLines);  // a small model has little to learn
  const size_t wanted = std::min(most_lines, tails::kMostSampleBytes * keys.size() / (bytes + 1));
  std::vector<std::string_view> sample;
  for (size_t i = 0; i < keys.size(); ++i) {
    const bool is_chosen =
        (i * 0x9e3779b97f4a7c15 >> 32) * keys.size() >> 32 < wanted;  // evenly, but with no period
    if (is_chosen && keys[i].size() <= tails::kMostLineBytes) sample.push_back(keys[i]);
  }
  std::ranges::sort(sample);
  sample.erase(std::ranges::unique(sample).begin(), sample.end());

  std::string text;
  for (const std::string_view key : sample) text += key;
  text.append(kPaddingBytes, '\0');
  std::vector<tails::Line> lines;
  size_t at = 0;
  size_t tail_bytes = 0;
  for (const std::string_view original : sample) {
    const Padded key = tails::padded(&text[at], original.size());
    at += key.size();
    const std::optional<size_t> head_bytes = split(key);
    if (!head_bytes) continue;
    lines.push_back({key, *head_bytes, tails::Head(tails::padded(key.data(), *head_bytes))});
    tail_bytes += key.size() - *head_bytes;
  }
  if (lines.size() < 8 || tail_bytes < std::max(at / 4, 24 * lines.size())) return "";
  return tails::train_model(lines, most_bytes);
}

}  // namespace prefixsort
