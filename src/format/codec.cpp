// A packed block:
//
//   varint (size of the content << 3 | method)   body, up to the end of the block
//
// A plain block gives 0 as its size, so its header is one byte. The method is the version: a changed
// body gets a new number.

#include "format/codec.h"

#include <lz4.h>

#include <span>

#include "base/varint.h"
#include "format/codec_zstd.h"
#include "format/text_model_tables.h"

namespace prefixsort {
namespace {

enum class Method : uint8_t { kPlain, kLz4, kZstd, kModel };
constexpr unsigned kMethodBits = 3;

// Below this no method earns its own header.
constexpr size_t kLeastPackedBytes = 12;

// Returns the length of the body, or 0 if it does not fit.
size_t pack_body(Method method, std::string_view raw, Codec codec, const TextModel* model,
                 std::span<char> out) {
  switch (method) {
    case Method::kLz4:
      return LZ4_compress_default(raw.data(), out.data(), static_cast<int>(raw.size()),
                                  static_cast<int>(out.size()));
    case Method::kZstd:
      return zstd_pack(raw, codec == Codec::kSmall ? 3 : 1, out);
    case Method::kModel:
      return text::pack_text(model->tables().model, raw, out);
    default:
      return 0;
  }
}

bool unpack_body(Method method, std::string_view body, const TextModel* model, std::string& raw) {
  switch (method) {
    case Method::kLz4:
      return raw.size() <= LZ4_MAX_INPUT_SIZE && body.size() <= LZ4_MAX_INPUT_SIZE &&
             LZ4_decompress_safe(body.data(), raw.data(), static_cast<int>(body.size()),
                                 static_cast<int>(raw.size())) == static_cast<int>(raw.size());
    case Method::kZstd:
      return zstd_unpack(body, raw);
    case Method::kModel:
      return model != nullptr && text::unpack_text(model->tables().model, body, raw);
    default:
      return false;
  }
}

// Appends a block no longer than `raw`, or returns false and appends nothing.
bool try_method(Method method, std::string_view raw, Codec codec, const TextModel* model, std::string& out) {
  if (raw.size() < kLeastPackedBytes) return false;
  const size_t start = out.size();
  append_varint(out, raw.size() << kMethodBits | static_cast<uint8_t>(method));
  const size_t body_start = out.size();
  out.resize(start + raw.size());
  const size_t body_bytes = pack_body(method, raw, codec, model, std::span(out).subspan(body_start));
  out.resize(body_bytes > 0 ? body_start + body_bytes : start);
  return body_bytes > 0;
}

// Trying zstd as well costs a third more time, so it is tried only on text unlike the sample: text that
// packs much worse, or so much better that it must repeat itself across many lines.
bool try_model(std::string_view raw, const TextModel& model, std::string& out) {
  const size_t start = out.size();
  if (!try_method(Method::kModel, raw, Codec::kSmall, &model, out)) return false;
  const size_t packed_bytes = out.size() - start;
  const size_t thousandths = packed_bytes * 1000 / raw.size();
  const uint64_t usual = model.tables().usual_thousandths;
  if (thousandths * 5 >= usual * 3 && thousandths * 4 <= usual * 5) return true;
  if (!try_method(Method::kZstd, raw, Codec::kSmall, nullptr, out)) return true;
  if (out.size() - start < 2 * packed_bytes) {
    out.erase(start, packed_bytes);
  } else {
    out.resize(start + packed_bytes);
  }
  return true;
}

}  // namespace

void pack(std::string_view raw, Codec codec, std::string& out, const TextModel* model) {
  if (codec == Codec::kSmall && model != nullptr && try_model(raw, *model, out)) return;
  const Method method =
      codec == Codec::kFast && raw.size() <= LZ4_MAX_INPUT_SIZE ? Method::kLz4 : Method::kZstd;
  if (codec != Codec::kNone && try_method(method, raw, codec, nullptr, out)) return;
  out.push_back(static_cast<char>(Method::kPlain));
  out.append(raw);
}

void unpack(std::string_view packed, size_t max_bytes, std::string& raw, const TextModel* model) {
  ByteReader reader(packed);
  const uint64_t header = reader.varint();
  const auto method = static_cast<Method>(header % (1U << kMethodBits));
  const uint64_t size = method == Method::kPlain ? reader.rest().size() : header >> kMethodBits;
  if (size > max_bytes) fail(Fault::kCorrupt, "a packed block claims {} bytes, over {}", size, max_bytes);
  if (method == Method::kPlain) {
    raw.assign(reader.rest());
    return;
  }
  raw.resize(size);
  if (!unpack_body(method, reader.rest(), model, raw)) fail(Fault::kCorrupt, "a packed block is damaged");
}

}  // namespace prefixsort
