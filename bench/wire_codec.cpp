// Compares codecs on what nodes send each other: heads, tails and LCPs.
//
//   wire_codec FILE ORIGINS BLOCK_BYTES [CODEC...]
//
// Deals the file's lines to origins at random. Models learn from the first origin and are measured on
// the others. Every block is unpacked and compared. The environment may set:
//
//   WHOLE_KEYS=1    keys are not cut into heads and tails
//   NO_FOLD=1       CDX lines are not folded
//   MODEL_BYTES=N   the most that a model may take (256 KiB)

#include <zdict.h>
#include <zstd.h>

#include <algorithm>
#include <ctime>
#include <functional>
#include <map>
#include <random>
#include <ranges>

#include "base/file.h"
#include "exchange/packets.h"
#include "exchange/slice_budget.h"
#include "format/codec.h"
#include "format/text_model_tables.h"

namespace prefixsort {
namespace {

constexpr size_t kSampleBytes = 4 << 20;
constexpr size_t kMeasuredBytes = 24 << 20;
constexpr size_t kAheadBytes = 4;

using Keys = std::vector<std::string_view>;
using Blocks = std::vector<std::string>;

struct Pieces {
  Blocks heads, tails, lcps;
  size_t input_bytes = 0;
};

size_t model_bytes() {
  const char* given = std::getenv("MODEL_BYTES");
  return given != nullptr ? std::stoul(given) : 256 << 10;
}

size_t common_prefix(std::string_view one, std::string_view other) {
  return std::ranges::mismatch(one, other).in1 - one.begin();
}

// Adds an origin's slices, each of about `block_bytes` of heads and tails.
void add_slices(Keys keys, size_t block_bytes, std::vector<Pieces>& slices) {
  const bool whole_keys = std::getenv("WHOLE_KEYS") != nullptr;
  const bool fold = std::getenv("NO_FOLD") == nullptr;
  std::ranges::sort(keys);
  slices.push_back({{""}, {""}, {""}});
  for (size_t i = 0; i < keys.size(); ++i) {
    if (slices.back().heads[0].size() + slices.back().tails[0].size() >= block_bytes)
      slices.push_back({{""}, {""}, {""}});
    Pieces& slice = slices.back();
    slice.input_bytes += keys[i].size() + 1;
    if (i + 1 < keys.size() && keys[i] == keys[i + 1]) continue;
    size_t before = i;
    while (before > 0 && keys[before] == keys[i]) --before;
    const size_t lcp = keys[before] == keys[i] ? 0 : common_prefix(keys[i], keys[before]);
    const size_t next_lcp = i + 1 < keys.size() ? common_prefix(keys[i], keys[i + 1]) : 0;
    const size_t size = keys[i].size();
    const size_t cut =
        whole_keys ? size
                   : end_of_word(keys[i], std::min(size, std::max(lcp, next_lcp) + 1 + kAheadBytes), size);
    append_varint(slice.lcps[0], lcp);
    append_piece(keys[i].substr(0, cut), lcp, fold && whole_keys, slice.heads[0]);
    if (cut < size) append_piece(keys[i], cut, fold, slice.tails[0]);
  }
}

// Whole slices, evenly spaced, up to about `most_bytes` of one kind of piece.
Pieces spread(const std::vector<Pieces>& slices, size_t most_bytes, Blocks Pieces::* kind) {
  size_t bytes = 0;
  for (const Pieces& slice : slices) bytes += (slice.*kind)[0].size();
  const size_t count = bytes <= most_bytes ? slices.size() : slices.size() * most_bytes / bytes;
  Pieces chosen;
  for (size_t i = 0; i < count; ++i) {
    const Pieces& slice = slices[i * slices.size() / count];
    chosen.heads.push_back(slice.heads[0]);
    chosen.tails.push_back(slice.tails[0]);
    chosen.lcps.push_back(slice.lcps[0]);
    chosen.input_bytes += slice.input_bytes;
  }
  return chosen;
}

double cpu_seconds(const std::function<void()>& work) {
  const std::clock_t start = std::clock();
  work();
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

struct Contender {
  std::function<void(const std::string& raw, std::string& out)> pack;
  std::function<void(const std::string& packed, size_t size, std::string& raw)> unpack;
  std::string metadata;
};

Contender built_in(Codec codec, const std::shared_ptr<TextModel>& model = nullptr) {
  return {[=](const std::string& raw, std::string& out) { pack(raw, codec, out, model.get()); },
          [=](const std::string& packed, size_t size, std::string& raw) {
            unpack(packed, size, raw, model.get());
          }};
}

Contender with_model(const std::string& sample) {
  std::string stored;
  const double train_s = cpu_seconds([&] { stored = TextModel::train(sample, model_bytes()); });
  if (stored.empty()) return built_in(Codec::kSmall);
  std::shared_ptr<TextModel> model;
  const double load_s = cpu_seconds([&] { model = std::make_shared<TextModel>(stored); });
  Contender contender = built_in(Codec::kSmall, model);
  contender.metadata = fmt::format(" [{} KB sample, train {:.0f} ms, {} KB, load {:.1f} ms, {} KB]",
                                   sample.size() >> 10, train_s * 1e3, stored.size() >> 10, load_s * 1e3,
                                   model->tables().model.memory_bytes() >> 10);
  return contender;
}

// The rival: zstd with a trained dictionary, or with none if the sample is empty.
Contender with_zstd(int level, const std::string& sample) {
  const std::vector<size_t> sizes(sample.size() / 4096, 4096);
  std::string words(std::min(model_bytes(), sample.size() / 4), '\0');
  const size_t size =
      ZDICT_trainFromBuffer(words.data(), words.size(), sample.data(), sizes.data(), sizes.size());
  words.resize(ZDICT_isError(size) != 0 ? 0 : size);
  const std::shared_ptr<ZSTD_CCtx> packer(ZSTD_createCCtx(), ZSTD_freeCCtx);
  const std::shared_ptr<ZSTD_DCtx> unpacker(ZSTD_createDCtx(), ZSTD_freeDCtx);
  ZSTD_CCtx_setParameter(packer.get(), ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(packer.get(), ZSTD_c_dictIDFlag, 0);
  ZSTD_CCtx_loadDictionary(packer.get(), words.data(), words.size());
  ZSTD_DCtx_loadDictionary(unpacker.get(), words.data(), words.size());
  return {[=](const std::string& raw, std::string& out) {
            out.resize(ZSTD_compressBound(raw.size()));
            out.resize(ZSTD_compress2(packer.get(), out.data(), out.size(), raw.data(), raw.size()));
          },
          [=](const std::string& packed, size_t raw_bytes, std::string& raw) {
            raw.resize(raw_bytes);
            ZSTD_decompressDCtx(unpacker.get(), raw.data(), raw.size(), packed.data(), packed.size());
          }};
}

Contender make_contender(const std::string& name, const std::string& sample) {
  if (name == "lz4") return built_in(Codec::kFast);
  if (name == "zstd1") return built_in(Codec::kBalanced);
  if (name == "small" || (name == "model" && sample.empty())) return built_in(Codec::kSmall);
  if (name == "model") return with_model(sample);
  if (name.starts_with("zstd")) return with_zstd(std::stoi(name.substr(4)), "");
  if (name.starts_with("dict")) return with_zstd(std::stoi(name.substr(4)), sample);
  fail(Fault::kUsage, "no codec {}: use lz4, small, model, zstdLEVEL or dictLEVEL", name);
}

struct Totals {
  double raw_bytes = 0, pack_s = 0, unpack_s = 0;
};

// Returns the packed bytes. Times are the best of three rounds.
double measure(const Contender& contender, const Blocks& blocks, Totals& totals) {
  Blocks packed(blocks.size());
  Blocks unpacked(blocks.size());
  double pack_s = 1e9;
  double unpack_s = 1e9;
  for (int round = 0; round < 3; ++round) {
    for (std::string& block : packed) block.clear();
    pack_s = std::min(pack_s, cpu_seconds([&] {
                        for (size_t i = 0; i < blocks.size(); ++i) contender.pack(blocks[i], packed[i]);
                      }));
    unpack_s = std::min(unpack_s, cpu_seconds([&] {
                          for (size_t i = 0; i < blocks.size(); ++i)
                            contender.unpack(packed[i], blocks[i].size(), unpacked[i]);
                        }));
    if (unpacked != blocks) fail(Fault::kCorrupt, "a block came back changed");
  }
  totals.pack_s += pack_s;
  totals.unpack_s += unpack_s;
  double packed_bytes = 0;
  for (size_t i = 0; i < blocks.size(); ++i) {
    totals.raw_bytes += static_cast<double>(blocks[i].size());
    packed_bytes += static_cast<double>(packed[i].size());
  }
  return packed_bytes;
}

std::string sample_of(const std::vector<Pieces>& slices, Blocks Pieces::* kind) {
  std::string sample;
  const Pieces chosen = spread(slices, kSampleBytes, kind);
  for (const std::string& block : chosen.*kind) sample += block;
  return sample;
}

void compare(const Path& path, size_t origins, size_t block_bytes, const std::vector<std::string>& names) {
  const std::string text = read_file(path);
  std::vector<Keys> dealt(origins);
  std::mt19937_64 random(1);
  for (const auto line : std::views::split(text, '\n'))
    dealt[random() % origins].emplace_back(line.begin(), line.end());
  std::vector<Pieces> learnt;
  std::vector<Pieces> others;
  add_slices(dealt[0], block_bytes, learnt);
  for (size_t i = 1; i < origins && (i - 1) * text.size() / origins < kMeasuredBytes; ++i)
    add_slices(dealt[i], block_bytes, others);
  const Pieces measured = spread(others, kMeasuredBytes, &Pieces::tails);
  const auto input_bytes = static_cast<double>(measured.input_bytes);
  for (const std::string& name : names) {
    const Contender for_heads = make_contender(name, sample_of(learnt, &Pieces::heads));
    const Contender for_tails = make_contender(name, sample_of(learnt, &Pieces::tails));
    Totals totals;
    const double heads = measure(for_heads, measured.heads, totals) / input_bytes;
    const double tails = measure(for_tails, measured.tails, totals) / input_bytes;
    const double lcps = measure(make_contender(name, ""), measured.lcps, totals) / input_bytes;
    fmt::print(
        "{:6} {:.4f} N = heads {:.4f} + tails {:.4f} + lcps {:.4f}; {:.1f} + {:.1f} ns/byte of {:.2f} "
        "N{}{}\n",
        name, heads + tails + lcps, heads, tails, lcps, totals.pack_s * 1e9 / totals.raw_bytes,
        totals.unpack_s * 1e9 / totals.raw_bytes, totals.raw_bytes / input_bytes, for_heads.metadata,
        for_tails.metadata);
  }
}

}  // namespace
}  // namespace prefixsort

int main(int count, char** arguments) try {
  if (count < 4 || std::stoul(arguments[2]) < 2) {
    fmt::print(stderr, "usage: wire_codec FILE ORIGINS BLOCK_BYTES [CODEC...]   (2 origins or more)\n");
    return 2;
  }
  std::vector<std::string> names(arguments + 4, arguments + count);
  if (names.empty()) names = {"lz4", "zstd1", "zstd3", "zstd9", "dict3", "dict9", "model"};
  prefixsort::compare(arguments[1], std::stoul(arguments[2]), std::stoul(arguments[3]), names);
} catch (const std::exception& error) {
  fmt::print(stderr, "wire_codec: {}\n", error.what());
  return 1;
}
