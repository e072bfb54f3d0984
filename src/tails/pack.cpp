// One pass over a tail's fields, which never goes back. pieces.h draws the result.
//
//   numbers piece = shape | each number and name in turn, without the last byte if that is 0
//   shape         = its code, or 0 and then for each field: which follows the last, and its form
//   text piece    = for each value in turn, its edits and cases, or its spelling

#include "base/cpu.h"
#include "tails/digest.h"
#include "tails/model.h"

namespace prefixsort::tails {
namespace {

constexpr size_t kMostShapeBytes = ((1 + 2 * kMostShapeSteps) * Code::kMostBits / 8) + 1;
// A piece that has reached this size takes no further value, so it stays short.
constexpr size_t kFullBytes =
    kMostShortBytes - kMostShapeBytes - ((Code::kMostBits + Template::kMostBits + 7) / 8);

Writer put_steps(const TailModel& model, std::string_view shape, Writer out) {
  const FieldCode* last = &model.fields[kStart];
  for (size_t at = 0; at < shape.size(); at += 2) {
    uint16_t step = 0;
    std::memcpy(&step, &shape[at], sizeof step);
    const uint8_t next = model.steps[step].field;
    out.put(last->next_code, std::ranges::find(last->next, next) - last->next.begin());
    last = &model.fields[next];
    out.put(last->form_code, step - last->first_step);
  }
  return out;
}

struct Rooms {
  using Room = std::array<char, kMostShortBytes + kPaddingBytes>;

  Room names, numbers;
  std::array<uint16_t, kMostShapeSteps + kStride> shape;
};

class Packer {
 public:
  // Text is written straight to `out`, far enough on for all that comes before it.
  static constexpr size_t kTextStart = (kShortPieces.size() * (1 + kMostShortBytes)) + kStride;

  [[gnu::always_inline]] Packer(const TailModel& model, Padded head, SymbolCounts* tally, Rooms& rooms,
                                char* out)
      : model_(model),
        head_(head),
        tally_(tally),
        rooms_(rooms),
        out_(out),
        digests_end_(out + kShortPieces.size()),
        names_(rooms.names.data(), tally),
        numbers_(rooms.numbers.data(), tally),
        text_(out + kTextStart, tally) {}

  // Returns the shape.
  [[gnu::always_inline]] Padded put_fields(Padded rest) {
    const FieldCode* field = &model_.fields[kStart];
    size_t steps = 0;
    do {
      field = steps + 1 < kMostShapeSteps ? &next_field(*field, rest) : &model_.fields[kRest];
      rest = rest.from(field->lead.size());
      if (field->usual.size() > 0 && starts_with(rest, field->usual.view())) {
        rooms_.shape[steps++] = field->first_step + 1;
        rest = rest.from(field->usual.size() - 1);
        continue;
      }
      const size_t size = value_bytes(rest, field->end);
      rooms_.shape[steps++] = put_value(*field, padded(rest.data(), size));
      rest = rest.from(size);
    } while (field->end != FieldCode::kAtEndOfLine);
    return padded(reinterpret_cast<const char*>(rooms_.shape.data()), 2 * steps);
  }

  // Returns the end of the packed tail.
  [[gnu::always_inline]] char* finish(Padded shape) {
    out_[0] = static_cast<char>(digests_end_ - out_ - kShortPieces.size());
    out_[1] = static_cast<char>(names_.bytes().size());
    char* const start = append(digests_end_, names_.bytes());
    Writer out(start, tally_);
    const std::optional<uint32_t> known = model_.shape_index.find(model_.shapes, shape);
    out.put(model_.shape_code, known ? 1 + *known : 0);
    if (!known) out = put_steps(model_, shape, out);
    out.put_all(numbers_);
    const size_t size = out.bytes().size() - (out.bytes().ends_with('\0') ? 1 : 0);
    out_[2] = static_cast<char>(size);
    return append(start + size, text_.bytes());
  }

 private:
  [[gnu::always_inline]] const FieldCode& next_field(const FieldCode& last, Padded rest) const {
    for (const uint16_t* next = last.next.data();; ++next) {
      const FieldCode& field = model_.fields[*next];
      if (starts_with(rest, field.lead.view()) &&
          (field.columns == 0 || (!rest.starts_with('{') && field.columns == count_columns(rest))))
        return field;
    }
  }

  // Returns the step of the first form that fits.
  [[gnu::always_inline]] unsigned put_value(const FieldCode& field, Padded value) {
    if (const std::optional<uint32_t> word = field.word_index.find(field.words, value))
      return field.first_step + 1 + *word;
    unsigned step = field.first_form_step;
    for (const Form& form : field.forms) {
      if (form.lead.size() == 0 || starts_with(value, form.lead.view())) {
        if (const std::optional<unsigned> variant = put_as(field, form, value.from(form.lead.size())))
          return step + *variant;
      }
      step += form.variants();
    }
    model_.spelling.put(value, text_);
    return field.first_step;
  }

  [[gnu::always_inline]] std::optional<unsigned> put_as(const FieldCode& field, const Form& form,
                                                        Padded value) {
    if (form.kind == Form::kUrl) return model_.urls.put(value, head_.surt, model_.spelling, text_);
    if (form.kind == Form::kDigest) {
      const Alphabet alphabet = kAlphabets[form.alphabet];
      if (value.size() != form.size || !is_digest(value, alphabet) || digests_end_ >= out_ + kFullBytes)
        return {};
      digests_end_ = pack_digest(value, alphabet, digests_end_);
      return 0;
    }
    if (numbers_.bits() >= 8 * kFullBytes) return {};
    if (form.kind == Form::kName) {
      if (names_.bits() >= 8 * kFullBytes) return {};
      return field.names.put(value, head_.stamp, numbers_, names_);
    }
    if (!is_number(value)) return {};
    if (!field.follows_digest) {
      numbers_.put_number(field.numbers, parse_number(value));
      return 0;
    }
    if (digests_end_ >= out_ + kFullBytes) return {};
    Writer out(digests_end_, tally_);
    out.put_number(field.numbers, parse_number(value));
    digests_end_ += out.bytes().size();
    return 0;
  }

  const TailModel& model_;
  Head head_;
  SymbolCounts* tally_;
  Rooms& rooms_;
  char* out_;
  char* digests_end_;
  Writer names_, numbers_, text_;
};

[[gnu::always_inline]] inline Padded pack_with(const TailModel& model, Padded key, size_t head_bytes,
                                               SymbolCounts* tally, Rooms& rooms, ByteBuffer& out) {
  constexpr size_t kMostBytesPerByte = 8;  // where every edit and every case has the longest code
  char* const room =
      out.extend(Packer::kTextStart + (kMostBytesPerByte * (key.size() - head_bytes + kMostShapeSteps)));
  Packer packer(model, padded(key.data(), head_bytes), tally, rooms, room);
  const Padded shape = packer.put_fields(key.from(head_bytes));
  out.end_at(packer.finish(shape));
  return shape;
}

[[gnu::always_inline]] inline void pack_inlined(const TailModel& model, Padded key, size_t head_bytes,
                                                ByteBuffer& out) {
  Rooms rooms;
  pack_with(model, key, head_bytes, nullptr, rooms, out);
}

}  // namespace

std::string tally_tail(const TailModel& model, Padded key, size_t head_bytes, SymbolCounts& tally,
                       ByteBuffer& out) {
  Rooms rooms;
  return std::string(pack_with(model, key, head_bytes, &tally, rooms, out));
}

void tally_shape(const TailModel& model, std::string_view shape, SymbolCounts& tally) {
  Rooms::Room room;
  put_steps(model, shape, Writer(room.data(), &tally));
}

void pack_tail(const TailModel& model, Padded key, size_t head_bytes, ByteBuffer& out) {
  run_fastest<pack_inlined>(model, key, head_bytes, out);
}

}  // namespace prefixsort::tails
