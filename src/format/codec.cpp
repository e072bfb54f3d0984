// A packed block:
//
//   varint (size of the content << 3 | method)   body, up to the end of the block
//
// A plain block gives 0 as its size, so its header is one byte. With a size, that method is for fields:
//
//   steps | distances | values | words        (field_codec.cpp), each sized and packed
//
// The method is the version: a changed body gets a new number.

#include "format/codec.h"

#include <lz4.h>

#include <array>
#include <span>

#include "base/borrowed.h"
#include "base/padded.h"
#include "base/varint.h"
#include "format/ascii_frame.h"
#include "format/codec_zstd.h"
#include "format/field_codec.h"
#include "format/text_model_tables.h"
#include "text/byte_counts.h"

namespace prefixsort {
namespace {

enum class Method : uint8_t { kPlain, kLz4, kZstd, kModel, kCounts, kHuffman, kFields = 8 };
constexpr unsigned kMethodBits = 3;
static_assert(static_cast<char>(Method::kHuffman) < kForeignMethod);

// Below this no method earns its own header.
constexpr size_t kLeastPackedBytes = 12;
constexpr int kLz4Acceleration = 4;

Method method_of(std::string_view packed) {
  const uint64_t header = ByteReader(packed).varint();
  const auto method = static_cast<Method>(header % (1U << kMethodBits));
  return method == Method::kPlain && header != 0 ? Method::kFields : method;
}

// What LZ4 leaves of a short piece from the middle, in thousandths: a quick measure of how little it repeats.
size_t unrepeated_thousandths(std::string_view raw) {
  constexpr size_t kLeastBytes = 512;
  constexpr size_t kMostBytes = 2 << 10;
  const size_t bytes = std::min(raw.size(), std::clamp(raw.size() / 32, kLeastBytes, kMostBytes));
  std::array<char, LZ4_COMPRESSBOUND(kMostBytes)> room;
  const size_t left_bytes = LZ4_compress_default(raw.data() + (raw.size() - bytes) / 2, room.data(),
                                                 static_cast<int>(bytes), room.size());
  return left_bytes * 1000 / std::max<size_t>(bytes, 1);
}

size_t pack_without_repeats(std::string_view raw, size_t least_ascii_bytes, std::span<char> room) {
  const size_t ascii_bytes = ascii_frame_reach(raw);
  if (ascii_bytes < least_ascii_bytes) return zstd_pack(raw, kZstdLevelWithoutRepeats, room);
  const size_t first_bytes = write_ascii_frame(raw.substr(0, ascii_bytes), room);
  const size_t rest_bytes =
      zstd_pack(raw.substr(ascii_bytes), kZstdLevelWithoutRepeats, room.subspan(first_bytes));
  return first_bytes > 0 && rest_bytes > 0 ? first_bytes + rest_bytes : 0;
}

using UnpackedFields = std::array<std::string, FieldStreams::kCount>;

bool unpack_fields(ByteReader body, std::string& raw) {
  if (raw.size() > kMostFieldTextBytes) return false;
  Borrowed<UnpackedFields> borrowed;
  UnpackedFields& rooms = *borrowed;
  FieldStreams streams;
  for (size_t stream = 0; stream < rooms.size(); ++stream) {
    const std::string_view packed = body.sized();
    if (method_of(packed) == Method::kFields) return false;
    rooms[stream].reserve(kMostFieldTextBytes + kPaddingBytes);
    unpack(packed, kMostFieldTextBytes, rooms[stream]);
    streams.of[stream] = rooms[stream];
  }
  return body.done() && join_fields(streams, raw);
}

bool unpack_body(Method method, std::string_view body, std::string& raw) {
  switch (method) {
    case Method::kLz4:
      return raw.size() <= LZ4_MAX_INPUT_SIZE && body.size() <= LZ4_MAX_INPUT_SIZE &&
             LZ4_decompress_safe(body.data(), raw.data(), static_cast<int>(body.size()),
                                 static_cast<int>(raw.size())) == static_cast<int>(raw.size());
    case Method::kZstd:
    case Method::kHuffman:
      return zstd_unpack(body, raw);
    case Method::kCounts:
      return text::unpack_by_counts(body, raw);
    case Method::kFields:
      return unpack_fields(ByteReader(body), raw);
    default:
      return false;
  }
}

// Appends one block, and lets further methods try to make it shorter.
class Packer {
 public:
  Packer(std::string_view raw, const TextModel* model, std::string& out)
      : raw_(raw), model_(model), out_(out), start_(out.size()) {}

  // 0 until a method has succeeded.
  size_t packed_bytes() const { return out_.size() - start_; }

  // Keeps the result if it is shorter than the best so far by `least_saved_bytes`.
  void attempt(Method method, size_t least_saved_bytes = 0) {
    const size_t best_bytes = packed_bytes() > 0 ? packed_bytes() : raw_.size();
    if (best_bytes < kLeastPackedBytes + least_saved_bytes) return;
    const size_t attempt_start = out_.size();
    append_varint(out_, raw_.size() << kMethodBits | static_cast<uint8_t>(method));
    const size_t body_start = out_.size();
    // zstd needs more room than it fills.
    out_.resize(attempt_start + (method == Method::kZstd || method == Method::kHuffman
                                     ? raw_.size()
                                     : best_bytes - least_saved_bytes));
    const size_t body_bytes = pack_body(method, std::span(out_).subspan(body_start));
    const bool better =
        body_bytes > 0 && body_start + body_bytes - attempt_start + least_saved_bytes <= best_bytes;
    out_.resize(better ? body_start + body_bytes : attempt_start);
    if (better) out_.erase(start_, attempt_start - start_);
  }

  // Leaves the block plain if no method has succeeded.
  void finish() {
    if (packed_bytes() == 0) out_.append(1, static_cast<char>(Method::kPlain)).append(raw_);
  }

  void pack_quickly() {
    zstd_level_ = -3;
    attempt(Method::kZstd);
  }

  void pack_fields() {
    if (raw_.size() > kMostFieldTextBytes || raw_.size() < kLeastPackedBytes) return pack_quickly();
    Borrowed<FieldRoom> room;
    const FieldStreams streams = split_fields(raw_, *room);
    append_varint(out_, raw_.size() << kMethodBits);
    for (size_t stream = 0; stream < streams.of.size(); ++stream) {
      std::string packed;
      Packer packer(streams.of[stream], nullptr, packed);
      packer.least_ascii_bytes_ = 2 << 10;  // time counts for more here
      if (stream != FieldStreams::kDistances) packer.attempt(Method::kHuffman);
      packer.finish();
      append_varint(out_, packed.size());
      out_ += packed;
    }
    if (3 * packed_bytes() < 2 * raw_.size()) return;
    out_.resize(start_);  // the lines are not as they seem
    pack_quickly();
  }

  void pack_numbers() {
    if (!repeats()) return attempt(Method::kHuffman);
    attempt(Method::kZstd);
    if (16 * packed_bytes() > raw_.size()) attempt(Method::kCounts, packed_bytes() / 32);
  }

  void pack_lightly() {
    if (repeats()) return pack_quickly();
    attempt(Method::kHuffman);
  }

  void pack_fast() {
    constexpr size_t kWorthProbingBytes = 20 << 10;
    if (raw_.size() < kWorthProbingBytes || repeats())
      attempt(raw_.size() <= LZ4_MAX_INPUT_SIZE ? Method::kLz4 : Method::kZstd);
  }

  // Returns whether that is enough.
  bool pack_by_model() {
    if (model_ != nullptr) attempt(Method::kModel);
    return packed_bytes() > 0 && is_like_sample();
  }

  void pack_smallest() {
    zstd_level_ = 3;
    if (pack_by_model()) return;
    attempt(Method::kZstd);
    attempt(Method::kCounts, packed_bytes() / 32);  // it is the slowest to unpack
  }

 private:
  bool repeats() const {
    constexpr size_t kMostThousandths = 750;
    return unrepeated_thousandths(raw_) < kMostThousandths;
  }

  // Other methods can win only on text that the model packs badly, and much worse than its sample, or so
  // much better that the text must repeat itself across many lines.
  bool is_like_sample() const {
    constexpr uint64_t kBadThousandths = 400;
    const size_t thousandths = packed_bytes() * 1000 / raw_.size();
    const uint64_t usual = model_->tables().usual_thousandths;
    if (thousandths * 5 < usual * 3) return false;
    // zstd leaves a little over half of what LZ4 leaves of a short piece.
    return thousandths <= std::max(usual * 5 / 4, kBadThousandths) ||
           2 * thousandths <= unrepeated_thousandths(raw_);
  }

  // Returns the length of the body, or 0 if it does not fit.
  size_t pack_body(Method method, std::span<char> room) const {
    switch (method) {
      case Method::kLz4:
        return LZ4_compress_fast(raw_.data(), room.data(), static_cast<int>(raw_.size()),
                                 static_cast<int>(room.size()), kLz4Acceleration);
      case Method::kZstd:
        return zstd_pack(raw_, zstd_level_, room);
      case Method::kHuffman:
        return pack_without_repeats(raw_, least_ascii_bytes_, room);
      case Method::kModel: {
        std::string packed;
        text::pack_text(model_->tables().model, raw_, {}, packed);
        return packed.size() <= room.size() ? packed.copy(room.data(), room.size()) : 0;
      }
      case Method::kCounts:
        return text::pack_by_counts(raw_, room);
      default:
        return 0;
    }
  }

  std::string_view raw_;
  const TextModel* model_;
  std::string& out_;
  size_t start_;
  int zstd_level_ = 1;
  size_t least_ascii_bytes_ = 16 << 10;  // below that, zstd's own frame is shorter
};

}  // namespace

void pack(std::string_view raw, Codec codec, std::string& out, const TextModel* model) {
  Packer packer(raw, model, out);
  if (codec == Codec::kSmall) {
    packer.pack_smallest();
  } else if (codec == Codec::kQuick) {
    packer.pack_quickly();
  } else if (codec == Codec::kLight) {
    packer.pack_lightly();
  } else if (codec == Codec::kByModel) {
    if (!packer.pack_by_model()) packer.pack_lightly();
  } else if (codec == Codec::kFields) {
    packer.pack_fields();
  } else if (codec == Codec::kHuffman) {
    packer.attempt(Method::kHuffman);
  } else if (codec == Codec::kNumbers) {
    packer.pack_numbers();
  } else if (codec == Codec::kBalanced) {
    packer.attempt(Method::kZstd);
  } else if (codec == Codec::kFast) {
    packer.pack_fast();
  }
  packer.finish();
}

void pack_sized(std::string_view raw, Codec codec, std::string& out) {
  std::string packed;
  pack(raw, codec, packed);
  append_varint(out, packed.size());
  out += packed;
}

uint64_t unpacked_bytes_of(std::string_view packed) {
  ByteReader reader(packed);
  const uint64_t header = reader.varint();
  return header == 0 ? reader.rest().size() : header >> kMethodBits;
}

bool needs_model(std::string_view packed) { return method_of(packed) == Method::kModel; }

void unpack(std::string_view packed, size_t max_bytes, std::string& raw, const TextModel* model) {
  ByteReader reader(packed);
  reader.varint();
  const Method method = method_of(packed);
  const uint64_t size = unpacked_bytes_of(packed);
  if (size > max_bytes) fail(Fault::kCorrupt, "a packed block claims {} bytes, over {}", size, max_bytes);
  if (method == Method::kPlain) {
    raw.assign(reader.rest());
    return;
  }
  if (std::string numbers; method == Method::kModel && model != nullptr)
    return text::unpack_text(model->tables().model, reader.rest(), size, raw, numbers);
  raw.resize(size);
  if (!unpack_body(method, reader.rest(), raw)) fail(Fault::kCorrupt, "a packed block is damaged");
}

Codec stored_codec_of(std::string_view packed) {
  const auto method = method_of(packed);
  if (method == Method::kPlain) return Codec::kNone;
  if (method == Method::kFields) return Codec::kFields;
  if (method == Method::kHuffman) return Codec::kLight;
  return method == Method::kLz4 ? Codec::kFast : Codec::kQuick;
}

}  // namespace prefixsort
