// Runs the steps of a tail's shape: each copies a fixed text and decodes one value.

#include "base/cpu.h"
#include "tails/digest.h"
#include "tails/model.h"

namespace prefixsort::tails {
namespace {

static_assert(kMostUrlBytes >= 8 * kMostShortBytes, "a name fits the room of a URL");

// For a shape that has no code.
std::span<const Step> take_steps(const TailModel& model, Reader& in,
                                 std::array<Step, kMostShapeSteps>& steps) {
  size_t count = 0;
  for (const FieldCode* field = &model.fields[kStart]; field->end != FieldCode::kAtEndOfLine;) {
    require(count < steps.size());
    field = &model.fields[field->next[in.take(field->next_code)]];
    steps[count++] = model.steps[field->first_step + in.take(field->form_code)];
  }
  return {steps.data(), count};
}

[[gnu::always_inline]] inline void unpack_inlined(const TailModel& model, Padded head_text,
                                                  const Pieces& pieces, ByteBuffer& key) {
  const Head head(head_text);
  Padded digests = pieces[kDigests];
  Reader names(pieces[kNames]);
  Reader text(pieces[kText]);
  std::array<char, kMostShortBytes + kPaddingBytes> with_zero;
  *append(with_zero.data(), pieces[kNumbers]) = '\0';
  Reader numbers(padded(with_zero.data(), pieces[kNumbers].size() + 1));
  std::array<Step, kMostShapeSteps> room;
  const unsigned shape = numbers.take(model.shape_code);
  const std::span<const Step> steps = shape == 0
                                          ? take_steps(model, numbers, room)
                                          : std::span(model.programs.data() + model.program_starts[shape - 1],
                                                      model.programs.data() + model.program_starts[shape]);

  append<kPaddingBytes>(key.extend(head_text.size()), head_text);
  const char* const texts = model.texts.data();
  for (const Step step : steps) {
    const FieldCode& field = model.fields[step.field];
    const size_t most_bytes = step.kind == Form::kSpelled ? model.spelling.take_size(text) : sizeof(UrlRoom);
    char* out = append<2 * kStride>(key.extend(step.text_bytes + most_bytes),
                                    padded(texts + step.text_at, step.text_bytes));
    switch (step.kind) {
      case Form::kWord:
        break;
      case Form::kSpelled:
        out = model.spelling.take_bytes(most_bytes, text, out);
        break;
      case Form::kNumber:
        if (field.follows_digest) {
          Reader in(digests);
          out = append_number(out, in.take_number(field.numbers));
          require(in.bits_left() >= 0);
          digests = digests.from(digests.size() - (in.bits_left() / 8));
        } else {
          out = append_number(out, numbers.take_number(field.numbers));
        }
        break;
      case Form::kDigest: {
        const size_t size = packed_digest_bytes(step.size, kAlphabets[step.variant]);
        require(size <= digests.size());
        out = unpack_digest(digests.data(), step.size, kAlphabets[step.variant], out);
        digests = digests.from(size);
        break;
      }
      case Form::kUrl:
        out = model.urls.take(step.variant, head.surt, model.spelling, text, out);
        break;
      case Form::kName:
        out = field.names.take(step.variant, head.stamp, numbers, names, out);
    }
    key.end_at(out);
  }
  require(digests.empty() &&
          static_cast<uint64_t>(names.bits_left() | text.bits_left() | numbers.bits_left() >> 1) < 8);
}

}  // namespace

void unpack_key(const TailModel& model, Padded head, const Pieces& pieces, ByteBuffer& out) {
  run_fastest<unpack_inlined>(model, head, pieces, out);
}

}  // namespace prefixsort::tails
