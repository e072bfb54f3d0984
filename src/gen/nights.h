#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "gen/generate.h"

namespace prefixsort {

// What a night does to the input of the night before.
struct NightKind {
  std::string_view name;
  std::string_view description;
  bool replaces = false;
  bool adds = false;
  bool drops = false;
  bool moves = false;
};

std::span<const NightKind> night_kinds();
// Reads a list such as "first,appended,rewritten:28". Throws kUsage.
std::vector<NightKind> parse_nights(std::string_view list);

enum class NightLines { kAll, kAdded, kRemoved };

struct NightsRecipe {
  std::vector<NightKind> nights;  // the last is written
  double add_share = 0.02;        // of the first night's lines
  double drop_share = 0.01;       // of the keys, with every copy
  bool one_host = false;          // for the added keys
  NightLines lines = NightLines::kAll;
};

// Passes one shard of the last night to `write` as whole lines, at the cost of that shard alone. A night's
// lines are those of the night before, less every copy of the removed ones, plus the added ones. Changes fall
// evenly over the key space. `keys.bytes` is about the size of the first night.
void generate_night(const KeyRecipe& keys, const NightsRecipe& recipe, uint64_t shard, unsigned threads,
                    const std::function<void(std::string_view)>& write);

}  // namespace prefixsort
