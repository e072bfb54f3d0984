// What the fuzz targets share. scripts/fuzz runs them.

#pragma once

#include <functional>
#include <map>

#include "format/block_builder.h"
#include "format/key_file.h"
#include "strings/lcp.h"

namespace prefixsort::fuzz {

using Keys = std::map<std::string, uint64_t>;
using Model = std::shared_ptr<const KeyModel>;

struct Target {
  std::vector<std::string> seeds;
  std::function<void(std::string_view input)> run;
};

// These read damaged bytes, and may only throw an Error.
Target damaged_model(const Keys& sample);
Target damaged_block(const Keys& sample);
Target damaged_file(const Keys& sample);
Target damaged_edits(const Keys& sample);
Target damaged_replies(const Keys& sample);
// This writes the input's lines, and must read them back.
Target round_trip(const Keys& sample);

// While set, all checksums are equal, as if they had been computed again after the damage.
inline bool passes_checksums = false;

inline std::vector<Entry> list_entries(const Keys& keys) {
  std::vector<Entry> entries;
  for (std::string_view last; const auto& [key, count] : keys)
    entries.emplace_back(key, common_prefix(std::exchange(last, key), key), count);
  return entries;
}

inline Keys stretch_of(const Keys& keys, size_t first, size_t count) {
  const auto begin = std::next(keys.begin(), static_cast<ptrdiff_t>(first % keys.size()));
  return {begin, std::ranges::next(begin, static_cast<ptrdiff_t>(count), keys.end())};
}

inline Model train(const Keys& keys, size_t max_bytes = 16 << 10) {
  KeySample sample;
  for (const Entry& entry : list_entries(keys)) sample.add(entry);
  std::string stored = KeyModel::train(sample, max_bytes);
  return KeyModel::cached(KeyModel(stored).id(), [&] { return stored; });
}

// In the working folder.
inline File new_file(const Path& name) {
  std::filesystem::remove(name);
  return File::create(name);
}

inline KeyFile write_keys(const Keys& keys, const Model& model, KeyFileOptions options) {
  KeyFileWriter writer(new_file("keys"), options, model);
  for (const Entry& entry : list_entries(keys)) writer.add(entry);
  writer.finish();
  return KeyFile(File::open("keys"));
}

inline std::string write_blocks(const Keys& keys, BlockBuilder builder) {
  std::string blocks;
  for (const Entry& entry : list_entries(keys)) {
    if (builder.ends_before(entry)) builder.finish(blocks);
    builder.add(entry);
  }
  builder.finish(blocks);
  return blocks;
}

}  // namespace prefixsort::fuzz
