#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "gen/key_kinds.h"

namespace prefixsort {

struct KeyRecipe {
  const KeyKind* kind = nullptr;
  uint64_t seed = 0;
  uint64_t bytes = 0;  // of all shards together; each goes on to the end of its last line
  uint64_t shards = 1;
};

// Passes one shard to `write` as whole lines. They depend on the recipe alone, not on the threads.
void generate_shard(const KeyRecipe& recipe, uint64_t shard, unsigned threads,
                    const std::function<void(std::string_view)>& write);

}  // namespace prefixsort
