#include "gen/nights.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <deque>
#include <future>

#include "base/checksum.h"
#include "base/error.h"

namespace prefixsort {
namespace {

constexpr uint64_t kBlockBytes = uint64_t{2} << 20;
constexpr unsigned kMaxRepeats = 10'000;

constexpr auto kKinds = std::to_array<NightKind>({
    {.name = "first", .description = "starts the list", .replaces = true},
    {.name = "appended", .description = "lines are added", .adds = true},
    {.name = "rewritten", .description = "lines are added and keys dropped", .adds = true, .drops = true},
    {.name = "moved",
     .description = "as rewritten, and each line goes to a random shard",
     .adds = true,
     .drops = true,
     .moves = true},
    {.name = "unchanged", .description = "nothing changes"},
    {.name = "new", .description = "other lines replace all", .replaces = true},
});

// Each line is drawn from its address alone: the night that added it, its first shard and its number there.
// Moving turns the lines of one number round the shards, so a shard can tell which lines are now its own.
class Lines {
 public:
  Lines(const KeyRecipe& keys, const NightsRecipe& recipe) : keys_(keys), recipe_(recipe) {
    std::string sample;
    uint64_t count = 0;
    for (; sample.size() < 4 * kBlockBytes; sample += '\n') append_key(0, 0, count++, sample);
    mean_bytes_ = static_cast<double>(sample.size()) / static_cast<double>(count);
  }

  uint64_t lines_per_block() const { return static_cast<uint64_t>(kBlockBytes / mean_bytes_) + 1; }

  // In each shard, before any are dropped.
  uint64_t count_added_on(size_t night) const {
    const NightKind& kind = recipe_.nights[night];
    const double share = kind.replaces ? 1 : kind.adds ? recipe_.add_share : 0;
    const uint64_t shard_bytes = keys_.bytes / keys_.shards;
    return std::llround(share * static_cast<double>(shard_bytes) / mean_bytes_);
  }

  // Of the lines numbered from `begin` to `end` that night `born` added, those that are asked for.
  std::string block(size_t born, uint64_t shard, uint64_t begin, uint64_t end) const {
    const size_t nights = recipe_.nights.size();
    const size_t moved = last_move();
    const size_t wanted_end = recipe_.lines == NightLines::kRemoved ? nights - 1 : nights;
    std::string text;
    for (uint64_t number = begin; number < end; ++number) {
      const uint64_t turn = moved > born ? Dice(keys_.seed + moved, number).below(keys_.shards) : 0;
      const size_t start = text.size();
      append_key(born, (shard + turn) % keys_.shards, number, text);
      if (end_night(born, std::string_view(text).substr(start)) == wanted_end) {
        text += '\n';
      } else {
        text.resize(start);
      }
    }
    return text;
  }

 private:
  void append_key(size_t born, uint64_t shard, uint64_t number, std::string& out) const {
    const uint64_t stream = Dice(keys_.seed, ~born).next();
    KeyDraw draw{.seed = keys_.seed,
                 .own = Dice(stream + 2 * shard, number),
                 .paired = Dice(stream + shard / 2 * 2 + 1, number),
                 .total_bytes = keys_.bytes,
                 .one_host = recipe_.one_host && recipe_.nights[born].adds};
    keys_.kind->append_key(draw, out);
  }

  size_t last_move() const {
    size_t night = recipe_.nights.size() - 1;
    while (night > 0 && !recipe_.nights[night].moves) --night;
    return night;
  }

  // The first night without the line, or the number of nights if it is still there.
  size_t end_night(size_t born, std::string_view key) const {
    const uint64_t hash = checksum(key);
    for (size_t night = born; night < recipe_.nights.size(); ++night) {
      const NightKind& kind = recipe_.nights[night];
      if (kind.replaces && night > born) return night;
      if (kind.drops && Dice(hash, keys_.seed + night).chance(recipe_.drop_share)) return night;
    }
    return recipe_.nights.size();
  }

  const KeyRecipe& keys_;
  const NightsRecipe& recipe_;
  double mean_bytes_ = 1;
};

// The nights, from the first to before the second, that may have added the lines asked for.
std::pair<size_t, size_t> nights_to_draw(const NightsRecipe& recipe) {
  const size_t last = recipe.nights.size() - 1;
  if (recipe.lines == NightLines::kAdded) return {last, last + 1};
  const size_t end = recipe.lines == NightLines::kRemoved ? last : last + 1;
  size_t begin = std::max<size_t>(end, 1) - 1;
  while (!recipe.nights[begin].replaces) --begin;
  return {begin, end};
}

}  // namespace

std::span<const NightKind> night_kinds() { return kKinds; }

std::vector<NightKind> parse_nights(std::string_view list) {
  std::vector<NightKind> nights;
  for (size_t begin = 0, end = 0; begin <= list.size(); begin = end + 1) {
    end = std::min(list.find(',', begin), list.size());
    const std::string_view item = list.substr(begin, end - begin);
    const std::string_view name = item.substr(0, item.find(':'));
    const auto* kind = std::ranges::find(kKinds, name, &NightKind::name);
    if (kind == kKinds.end())
      fail(Fault::kUsage, "--nights has no kind of night called '{}'; `prefixsort gen --help` lists them",
           name);
    unsigned repeats = 1;
    if (name != item) {
      const auto [stop, error] = std::from_chars(name.end() + 1, item.end(), repeats);
      if (error != std::errc() || stop != item.end() || repeats == 0 || repeats > kMaxRepeats)
        fail(Fault::kUsage, "in --nights, '{}' needs a count from 1 to {} after the colon", item,
             kMaxRepeats);
    }
    nights.insert(nights.end(), repeats, *kind);
  }
  if (!nights.front().replaces) fail(Fault::kUsage, "--nights must start with 'first', as in first,{}", list);
  return nights;
}

void generate_night(const KeyRecipe& keys, const NightsRecipe& recipe, uint64_t shard, unsigned threads,
                    const std::function<void(std::string_view)>& write) {
  const Lines lines(keys, recipe);
  std::deque<std::future<std::string>> blocks;
  const auto write_until = [&](size_t left) {
    for (; blocks.size() > left; blocks.pop_front()) write(blocks.front().get());
  };
  for (auto [born, end] = nights_to_draw(recipe); born < end; ++born) {
    const uint64_t count = lines.count_added_on(born);
    for (uint64_t begin = 0; begin < count; begin += lines.lines_per_block()) {
      blocks.push_back(std::async(std::launch::async, &Lines::block, &lines, born, shard, begin,
                                  std::min(count, begin + lines.lines_per_block())));
      write_until(threads - 1);
    }
  }
  write_until(0);
}

}  // namespace prefixsort
