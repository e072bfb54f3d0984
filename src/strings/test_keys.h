#pragma once

// Seeded awkward keys, and the naive model that tests hold sorters and formats to.

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "strings/entry.h"

namespace prefixsort {

using KeyCounts = std::map<std::string, uint64_t>;

// Empty keys, NUL, 0xFF, CR, repeats, prefixes of one another and long shared prefixes. No LF.
inline std::vector<std::string> awkward_keys(uint64_t seed, size_t count) {
  std::mt19937_64 random(seed);
  const std::string alphabet = std::string("\0\xff\ra\x80\x01\tb/\x7f", 10).substr(0, 1 + (random() % 10));
  const size_t longest_tail = std::vector<size_t>{2, 9, 20, 70, 300}[random() % 5];
  std::vector<std::string> keys;
  while (keys.size() < count) {
    std::string key = keys.empty() || random() % 4 == 0 ? "" : keys[random() % keys.size()];
    if (random() % 2 == 0) key.resize(random() % (key.size() + 1));
    for (size_t more = random() % 3 == 0 ? 0 : random() % longest_tail; more > 0; --more)
      key += alphabet[random() % alphabet.size()];
    keys.push_back(key);
  }
  return keys;
}

inline KeyCounts count_keys(const std::vector<std::string>& keys) {
  KeyCounts counts;
  for (const std::string& key : keys) ++counts[key];
  return counts;
}

inline std::string as_lines(const std::vector<std::string>& keys) {
  std::string text;
  for (const std::string& key : keys) text.append(key).push_back('\n');
  return text;
}

inline uint32_t naive_lcp(std::string_view a, std::string_view b) {
  return static_cast<uint32_t>(std::ranges::mismatch(a, b).in1 - a.begin());
}

// The entries of the model, which must outlive them.
inline std::vector<Entry> entries_of(const KeyCounts& counts) {
  std::vector<Entry> entries;
  for (const auto& [key, count] : counts)
    entries.push_back({key, entries.empty() ? 0 : naive_lcp(entries.back().key, key), count});
  return entries;
}

template <typename Cursor>
void expect_entries(Cursor cursor, const KeyCounts& counts) {
  for (const Entry& expected : entries_of(counts)) {
    ASSERT_TRUE(cursor.next());
    ASSERT_EQ(cursor.entry().key, expected.key);
    ASSERT_EQ(cursor.entry().lcp, expected.lcp);
    ASSERT_EQ(cursor.entry().count, expected.count);
  }
  ASSERT_FALSE(cursor.next());
  ASSERT_FALSE(cursor.next());
}

}  // namespace prefixsort
