// A stored model is one zstd frame. It holds what `visit` lists, in that order: a number as a varint, a text
// or a list as its size and then its contents, and a code as the text of its lengths.

#include "tails/model.h"

#include <zstd.h>

#include "tails/digest.h"

namespace prefixsort::tails {
namespace {

constexpr size_t kMostPlainBytes = 8 << 20;
constexpr size_t kMostMemoryBytes = 64 << 20;

void visit(auto& each, Spelling& spelling) { each(spelling.sizes, spelling.bytes); }
void visit(auto& each, Span& span) { each(span.kind, span.at, span.size, span.bits, span.base); }
void visit(auto& each, Template& form) { each(form.text, form.spans); }
void visit(auto& each, NameCode& code) {
  each(code.templates, code.stems, code.has_serials, code.choices, code.distances, code.serials,
       code.spelling);
}
void visit(auto& each, Form& form) { each(form.kind, form.alphabet, form.size, form.lead); }
void visit(auto& each, FieldCode& field) {
  each(field.lead, field.end, field.columns, field.next, field.next_code, field.words, field.forms);
  each(field.form_code, field.numbers, field.follows_digest, field.names);
}
void visit(auto& each, TailModel& model) {
  each(model.fields, model.shapes, model.shape_code, model.spelling);
  each(model.urls.edits, model.urls.cases, model.urls.copies, model.urls.jumps);
  each(model.column.sizes, model.column.kept, model.column.added);
}

// Walks a model. `Leaves` is called with each number, word and code, and with each list before its contents.
template <typename Leaves>
struct Walk {
  void operator()(auto&... parts) { (walk(parts), ...); }

  template <typename Part>
  void walk(Part& part) {
    if constexpr (requires { leaves(part); }) leaves(part);
    if constexpr (std::ranges::range<Part>) {
      for (auto& element : part) walk(element);
    } else if constexpr (!std::is_scalar_v<Part> && !std::same_as<Part, Word> && !std::same_as<Part, Code>) {
      visit(*this, part);
    }
  }

  Leaves leaves;
};

template <typename Type>
concept Scalar = std::is_scalar_v<Type>;

struct Storer {
  void operator()(Scalar auto& number) { append_varint(out, zigzag(static_cast<int64_t>(number))); }
  void operator()(Word& word) { add(word.view()); }
  void operator()(Code& code) { add(code.lengths); }
  template <typename Element>
  void operator()(std::vector<Element>& list) {
    append_varint(out, list.size());
  }
  void add(std::string_view text) {
    append_varint(out, text.size());
    out += text;
  }

  std::string out;
};

struct Loader {
  template <Scalar Number>
  void operator()(Number& number) {
    number = static_cast<Number>(unzigzag(in.varint()));
  }
  void operator()(Word& word) {
    word = Word(in.sized());
    require(word.size() <= kMostWordBytes);
    memory_bytes += word.size();
  }
  void operator()(Code& code) { code.lengths = in.sized(); }
  template <typename Element>
  void operator()(std::vector<Element>& list) {
    const uint64_t size = in.varint();
    memory_bytes += size * (sizeof(Element) + (std::is_trivial_v<Element> ? 0 : kPaddingBytes));
    require(size <= std::min(in.rest().size(), WordIndex::kMostWords) && memory_bytes <= kMostMemoryBytes);
    list.resize(size);
  }

  ByteReader in;
  size_t memory_bytes = sizeof(TailModel);
};

struct CodeLister {
  void operator()(Code& code) { codes.push_back(&code); }

  std::vector<Code*> codes;
};

void add_steps(TailModel& model, FieldCode& field) {
  const auto add = [&](Form::Kind kind, std::string_view text, uint8_t variant = 0, uint8_t size = 0) {
    require(model.steps.size() < UINT16_MAX);
    model.steps.push_back({static_cast<uint32_t>(model.texts.size()),
                           static_cast<uint16_t>(field.lead.size() + text.size()),
                           static_cast<uint8_t>(&field - model.fields.data()), kind, variant, size});
    model.texts.append(field.lead.view()).append(text);
  };
  field.first_step = model.steps.size();
  add(Form::kSpelled, "");
  for (const Word& word : field.words) add(Form::kWord, word.view());
  field.first_form_step = model.steps.size();
  for (const Form& form : field.forms) {
    require(form.kind >= Form::kNumber && form.kind <= Form::kName);
    require(form.alphabet < kAlphabets.size() && form.size <= kMostDigestBytes);
    for (unsigned variant = 0; variant < form.variants(); ++variant)
      add(form.kind, form.lead.view(), form.kind == Form::kDigest ? form.alphabet : variant, form.size);
  }
}

}  // namespace

void TailModel::prepare_fields() {
  require(fields.size() > kRest && fields.size() <= kMostFields &&
          fields[kStart].end != FieldCode::kAtEndOfLine);
  require(fields[kRest].end == FieldCode::kAtEndOfLine && fields[kRest].lead.size() == 0 &&
          fields[kRest].columns == 0);
  for (FieldCode& field : fields) {
    require(field.end <= FieldCode::kAtEndOfLine && !field.next.empty() && field.next.back() == kRest);
    require(std::ranges::max(field.next) < fields.size());
    add_steps(*this, field);
    field.word_index = WordIndex(field.words);
    if (!field.words.empty() && field.end <= FieldCode::kAtQuote)
      field.usual = Word(std::string(field.words[0].view()) + (field.end == FieldCode::kAtQuote ? '"' : ' '));
    field.next_code.prepare(field.next.size());
    field.form_code.prepare(steps.size() - field.first_step);
    if (std::ranges::count(field.forms, Form::kNumber, &Form::kind) > 0)
      field.numbers.prepare(kNumberSymbols);
    if (std::ranges::count(field.forms, Form::kName, &Form::kind) > 0) field.names.prepare();
  }
  for (Code& code : urls.edits) code.prepare(UrlCode::kEdits);
  for (Code& code : urls.cases) code.prepare(UrlCode::kCases);
  for (Code& code : column.sizes) code.prepare(kNumberSymbols);
  for (Code* code : {&urls.copies, &urls.jumps, &column.kept, &column.added}) code->prepare(kNumberSymbols);
  spelling.prepare();
}

void TailModel::prepare_shapes() {
  require(shapes.size() <= kMostShapes);
  shape_index = WordIndex(shapes);
  shape_code.prepare(1 + shapes.size());
  program_starts = {0};
  for (const Word& shape : shapes) {
    require(shape.size() % 2 == 0 && shape.size() / 2 <= kMostShapeSteps);
    std::string text;
    for (size_t at = 0; at < shape.size(); at += 2) {
      const auto number = static_cast<uint16_t>(load8(&shape.view()[at]));
      require(number < steps.size());
      Step step = steps[number];
      text.append(texts, step.text_at, step.text_bytes);
      if (step.kind == Form::kWord && at + 2 < shape.size()) continue;
      if (text.size() > step.text_bytes) {
        step.text_at = texts.size();
        step.text_bytes = text.size();
        texts += text;
      }
      programs.push_back(step);
      text.clear();
    }
    program_starts.push_back(programs.size());
  }
  texts.append(kPaddingBytes, '\0');
}

std::vector<Code*> TailModel::codes() {
  Walk<CodeLister> walk;
  walk(*this);
  return walk.leaves.codes;
}

std::string TailModel::store() {
  Walk<Storer> walk;
  walk(*this);
  const std::string& plain = walk.leaves.out;
  invariant(plain.size() <= kMostPlainBytes, "training keeps a tail model loadable");
  std::string stored(ZSTD_compressBound(plain.size()), '\0');
  const size_t size = ZSTD_compress(stored.data(), stored.size(), plain.data(), plain.size(), 7);
  invariant(ZSTD_isError(size) == 0, "zstd packs a tail model");
  stored.resize(size);
  return stored;
}

TailModel TailModel::load(std::string_view stored) {
  const uint64_t size = ZSTD_getFrameContentSize(stored.data(), stored.size());
  require(size <= kMostPlainBytes);
  std::string plain(size, '\0');
  require(ZSTD_decompress(plain.data(), size, stored.data(), stored.size()) == size);
  TailModel model;
  Walk<Loader> walk{{ByteReader(plain)}};
  walk(model);
  require(walk.leaves.in.done());
  model.prepare_fields();
  model.prepare_shapes();
  model.memory_bytes = walk.leaves.memory_bytes + model.texts.capacity() +
                       sizeof(Step) * (model.steps.capacity() + model.programs.capacity());
  for (const Code* code : model.codes()) model.memory_bytes += code->memory_bytes();
  return model;
}

}  // namespace prefixsort::tails
