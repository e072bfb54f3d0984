#pragma once

#include <algorithm>
#include <random>
#include <ranges>
#include <vector>

#include "base/file.h"
#include "base/padded.h"
#include "strings/entry.h"
#include "strings/lcp.h"

namespace prefixsort {

using SortedKeys = std::vector<Entry>;

inline std::vector<std::string_view> lines_of(std::string_view text) {
  std::vector<std::string_view> keys;
  for (size_t at = 0; at < text.size(); at += keys.back().size() + 1)
    keys.push_back(text.substr(at, text.find('\n', at) - at));
  return keys;
}

// `key` must not be below the last.
inline void add_sorted(std::string_view key, SortedKeys& entries) {
  if (entries.empty()) {
    entries.push_back({key});
  } else if (entries.back().key == key) {
    ++entries.back().count;
  } else {
    entries.push_back({key, static_cast<uint32_t>(common_prefix(key, entries.back().key))});
  }
}

inline SortedKeys to_entries(std::vector<std::string_view> keys) {
  std::ranges::sort(keys);
  SortedKeys entries;
  for (const std::string_view key : keys) add_sorted(key, entries);
  return entries;
}

// A file's keys in memory: all together, and dealt to origins at random.
struct DealtKeys {
  DealtKeys(const Path& path, size_t origin_count) : text(read_file(path)) {
    text.reserve(text.size() + kPaddingBytes);
    std::mt19937_64 random(1);
    std::vector<std::string_view> keys = lines_of(text);
    std::vector<std::vector<std::string_view>> shares(origin_count);
    for (const std::string_view key : keys) shares[random() % origin_count].push_back(key);
    all = to_entries(std::move(keys));
    for (auto& share : shares) origins.push_back(to_entries(std::move(share)));
  }

  std::string text;
  SortedKeys all;
  std::vector<SortedKeys> origins;
};

}  // namespace prefixsort
