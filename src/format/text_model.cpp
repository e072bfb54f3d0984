// A stored model:
//
//   varint version   varint thousandths that unseen text packed to   packed model (text/model.cpp)
//
// Versions 4 and 5 are in legacy/tight_model.cpp.

#include "format/text_model.h"

#include <algorithm>

#include "format/codec.h"
#include "format/text_model_tables.h"

namespace prefixsort {
namespace {

constexpr uint64_t kVersion = 6;
constexpr size_t kLeastSampleBytes = 4 << 10;
constexpr size_t kMostSampleBytes = 8 << 20;
constexpr size_t kLeastModelBytes = 512;
constexpr size_t kMostModelBytes = 2 << 20;  // before packing; the limits on its tables keep it far smaller

struct Sample {
  std::string learnt;
  std::string unseen;  // to judge the model by
};

// Takes stretches of whole lines, evenly spaced, of about `most_bytes` in all. Sets one in 32 aside.
Sample divide(std::string_view text, size_t most_bytes) {
  const size_t stretch_bytes = std::min<size_t>(std::min(text.size(), most_bytes) / 32, 8 << 10);
  Sample sample;
  for (size_t at = 0, stretches = 0; at < text.size();) {
    const size_t line_end = text.substr(at, 2 * stretch_bytes).find('\n', stretch_bytes);
    const std::string_view stretch =
        text.substr(at, line_end == std::string_view::npos ? stretch_bytes : line_end + 1);
    if ((sample.learnt.size() + sample.unseen.size()) * text.size() <= at * most_bytes)
      (stretches++ % 32 == 8 ? sample.unseen : sample.learnt) += stretch;
    at += stretch.size();
  }
  return sample;
}

// Returns nothing unless the model does about as well as zstd on text that it has not seen. It unpacks in a
// third of the time, and in smaller blocks.
std::string store_if_useful(std::string_view plain, std::string_view unseen) {
  std::string packed;
  pack(unseen, Codec::kSmall, packed);
  const size_t most_bytes = std::min(packed.size() + (packed.size() / 50), unseen.size() * 7 / 8);
  ByteReader reader(plain);
  text::pack_text(text::Model(reader), unseen, {}, packed.erase());
  std::string stored;
  if (packed.size() > most_bytes) return stored;
  append_varint(stored, kVersion);
  append_varint(stored, packed.size() * 1000 / unseen.size());
  pack(plain, Codec::kBalanced, stored);
  return stored;
}

}  // namespace

std::string TextModel::train(std::string_view sample, size_t max_bytes, std::string_view numbers,
                             size_t block_bytes) {
  max_bytes = std::min(max_bytes, kMostModelBytes / 2);
  // More text would hardly improve a model of that size.
  const size_t sample_bytes = std::min({sample.size(), kMostSampleBytes, max_bytes * 128});
  if (sample_bytes < kLeastSampleBytes) return {};
  const Sample divided = divide(sample, sample_bytes);
  // Packing takes about a third off.
  for (size_t plain_bytes = max_bytes * 3 / 2; plain_bytes >= kLeastModelBytes;) {
    std::string stored =
        store_if_useful(text::train_model(divided.learnt, numbers, plain_bytes, block_bytes), divided.unseen);
    if (stored.size() <= max_bytes) return stored;
    plain_bytes = plain_bytes * max_bytes / stored.size() * 9 / 10;
  }
  return {};
}

TextModel::TextModel(std::string_view stored) {
  ByteReader header(stored);
  const uint64_t version = header.varint();
  if (version != kVersion)
    fail(Fault::kCorrupt, "a text model has version {}, not {}: run one release on all nodes", version,
         kVersion);
  const uint64_t usual_thousandths = header.varint();
  std::string plain;
  unpack(header.rest(), kMostModelBytes, plain);
  ByteReader reader(plain);
  tables_ = std::make_unique<Tables>(usual_thousandths, text::Model(reader));
}

TextModel::~TextModel() = default;

uint64_t TextModel::usual_thousandths() const { return tables_->usual_thousandths; }

}  // namespace prefixsort
