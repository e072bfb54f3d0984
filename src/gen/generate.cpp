#include "gen/generate.h"

#include <algorithm>
#include <deque>
#include <future>

namespace prefixsort {
namespace {

constexpr uint64_t kBlockBytes = uint64_t{2} << 20;

// Blocks are numbered across shards, and each is drawn independently.
std::string generate_block(const KeyRecipe& recipe, uint64_t number, uint64_t bytes) {
  // Topics from the top of the range, because sites and stems take theirs from the bottom.
  KeyDraw draw{recipe.seed, Dice(recipe.seed, ~(2 * number)), Dice(recipe.seed, ~(number / 2 * 2 + 1)),
               recipe.bytes};
  std::string lines;
  lines.reserve(bytes + (size_t{8} << 10));
  while (lines.size() < bytes) {
    recipe.kind->append_key(draw, lines);
    lines += '\n';
  }
  return lines;
}

}  // namespace

void generate_shard(const KeyRecipe& recipe, uint64_t shard, unsigned threads,
                    const std::function<void(std::string_view)>& write) {
  uint64_t missing_bytes = recipe.bytes / recipe.shards + (shard < recipe.bytes % recipe.shards ? 1 : 0);
  std::deque<std::future<std::string>> blocks;
  for (uint64_t number = shard; missing_bytes > 0; blocks.pop_front()) {
    for (; blocks.size() < threads && blocks.size() * kBlockBytes < missing_bytes; number += recipe.shards) {
      const uint64_t bytes = std::min(kBlockBytes, missing_bytes - blocks.size() * kBlockBytes);
      blocks.push_back(std::async(std::launch::async, generate_block, recipe, number, bytes));
    }
    std::string lines = blocks.front().get();
    if (lines.size() > missing_bytes) lines.resize(lines.find('\n', missing_bytes - 1) + 1);
    write(lines);
    missing_bytes -= std::min(missing_bytes, lines.size());
  }
}

}  // namespace prefixsort
