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

Method choose_method(size_t raw_bytes, Codec codec, const TextModel* model) {
  if (codec == Codec::kNone || raw_bytes < kLeastPackedBytes) return Method::kPlain;
  if (codec == Codec::kFast && raw_bytes <= LZ4_MAX_INPUT_SIZE) return Method::kLz4;
  return codec == Codec::kSmall && model != nullptr ? Method::kModel : Method::kZstd;
}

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
    case Method::kModel: {
      const size_t size = raw.size();
      raw.resize(size + text::kUnpackSlackBytes);
      const bool whole = model != nullptr && text::unpack_text(model->tables().model, body, raw.data(), size);
      raw.resize(size);
      return whole;
    }
    default:
      return false;
  }
}

}  // namespace

void pack(std::string_view raw, Codec codec, std::string& out, const TextModel* model) {
  const size_t start = out.size();
  const Method method = choose_method(raw.size(), codec, model);
  if (method != Method::kPlain) {
    append_varint(out, raw.size() << kMethodBits | static_cast<uint8_t>(method));
    const size_t body_start = out.size();
    out.resize(start + raw.size());
    const size_t body_bytes = pack_body(method, raw, codec, model, std::span(out).subspan(body_start));
    out.resize(body_bytes > 0 ? body_start + body_bytes : start);
    if (body_bytes > 0) return;
  }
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
