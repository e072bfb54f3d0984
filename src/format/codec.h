#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace prefixsort {

class TextModel;

// How hard to compress. A packed block describes itself, so readers never need this.
enum class Codec : uint8_t {
  kNone,
  kFast,      // LZ4, unless a probe of a long text finds few repeats
  kBalanced,  // zstd level 1
  kSmall,     // the fewest bytes that one core can keep a thin link busy with; best with a model
  kQuick,     // for stored keys: zstd in two thirds of the time of level 1, for a twentieth more bytes
  kLight,     // Huffman codes alone, in a quarter of that time; but kQuick if the text repeats itself
  kFields,    // for CDX lines: a little smaller than kQuick, in half of its time
  kHuffman,   // Huffman codes alone, for bytes in no order
  kNumbers,   // as kSmall, for lengths and counts, which seldom repeat themselves
  kByModel,   // the model alone on text that is like its sample, and else as kLight
};

// Appends `raw`, packed, to `out`. Grows incompressible bytes by 1 at most.
// `model` is used by kSmall and kByModel only, and whoever unpacks must then have the same one.
// Thread-safe; compressor state is kept once a thread.
void pack(std::string_view raw, Codec codec, std::string& out, const TextModel* model = nullptr);

// Replaces `raw` with the content of exactly one packed block. Damage, or content longer than
// `max_bytes`, throws kCorrupt or gives wrong bytes, but never overruns: checksums are the caller's.
void unpack(std::string_view packed, size_t max_bytes, std::string& raw, const TextModel* model = nullptr);

// What a packed block claims to hold.
uint64_t unpacked_bytes_of(std::string_view packed);
bool needs_model(std::string_view packed);

// The same as `pack` without a model, after the packed size as a varint.
void pack_sized(std::string_view raw, Codec codec, std::string& out);

// No packed block starts with this byte, so it can mark another format in a packed block's place.
constexpr char kForeignMethod = 7;

// The codec that gave a block of a stored segment, as far as the block tells.
Codec stored_codec_of(std::string_view packed);

}  // namespace prefixsort
