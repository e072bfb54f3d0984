#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "text/context_tree.h"

namespace prefixsort::text {

// Numbers the symbols that are not rare, in their order. The rare ones share the place after the last.
class SymbolList {
 public:
  SymbolList(std::span<const uint32_t> seen, uint32_t least_count, int64_t most_symbols) {
    for (const uint32_t symbol : seen) {
      uint32_t& row = rows_[symbol / kRowSize];
      if (row == kNoRow) {
        row = places_.size();
        places_.resize(row + kRowSize);
      }
      ++places_[row + symbol % kRowSize];
    }
    const auto is_kept = [&](uint32_t count) { return count >= least_count; };
    while (std::ranges::count_if(places_, is_kept) > most_symbols) least_count += 1 + least_count / 4;
    const uint32_t rare_place = std::ranges::count_if(places_, is_kept);
    counts_.resize(rare_place + 1);
    for (uint32_t high = 0; high < rows_.size(); ++high) {
      for (uint32_t low = 0; low < kRowSize && rows_[high] != kNoRow; ++low) {
        uint32_t& place = places_[rows_[high] + low];
        const uint32_t count = std::exchange(place, is_kept(place) ? symbols_.size() : rare_place);
        counts_[place] += count;
        if (place != rare_place) symbols_.push_back(high * kRowSize + low);
      }
    }
  }

  // Only for a symbol that was seen.
  uint32_t place_of(uint32_t symbol) const { return places_[rows_[symbol / kRowSize] + symbol % kRowSize]; }
  uint32_t symbol(size_t place) const { return symbols_[place]; }
  uint32_t rare_place() const { return symbols_.size(); }
  const std::vector<uint32_t>& counts() const { return counts_; }

  void store(std::string& out) const {
    append_varint(out, symbols_.size());
    for (uint32_t last = 0; const uint32_t symbol : symbols_)
      append_varint(out, symbol - std::exchange(last, symbol));
  }

 private:
  static constexpr uint32_t kRowSize = 32;
  static constexpr uint32_t kNoRow = UINT32_MAX;

  std::vector<uint32_t> rows_ = std::vector((1U << kSymbolBits) / kRowSize, kNoRow);
  std::vector<uint32_t> places_;  // counts at first
  std::vector<uint32_t> symbols_;
  std::vector<uint32_t> counts_;  // by place
};

}  // namespace prefixsort::text
