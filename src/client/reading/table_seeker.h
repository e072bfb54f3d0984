#pragma once

#include "client/reading/open_table.h"

namespace prefixsort {

// Finds places in an open table without reading up to them. It sees the keys that are taken down too, so what
// it returns must be shown to nobody. Thread-safe.
class TableSeeker {
 public:
  static constexpr size_t kMostKeyBytes = 2 << 10;  // it cuts the keys that it returns to this

  explicit TableSeeker(OpenTable& table) : table_(table) {}

  // The ranges that may have keys within the bounds.
  std::vector<OrdinalSpan> ranges_within(const KeyBounds& bounds);
  std::string key_at(size_t range, uint64_t ordinal);
  struct Trimmed {
    std::vector<OrdinalSpan> spans;
    uint64_t keys = 0;
  };
  // Cuts the first and the last of some whole ranges to the bounds. A spread copy has no ordinals, so this
  // waits for segments.
  Trimmed trim(std::vector<OrdinalSpan> ranges, const KeyBounds& bounds);
  // A key that is about so many keys above this one, or below it if that is negative. None at the table's
  // end.
  std::optional<std::string> step(const std::string& key, int64_t keys);

 private:
  uint64_t keys_below(size_t range, const std::string& key);
  size_t count_ranges(const std::function<bool(const std::string& first_key)>& test);
  std::optional<std::string> step_within(size_t range, const std::string& key, int64_t keys);
  std::optional<std::string> step_in_spread_copy(size_t range, const std::string& key, int64_t keys);

  OpenTable& table_;
  std::mutex mutex_;
  std::map<size_t, std::string> first_keys_;  // by range
};

}  // namespace prefixsort
