#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string_view>
#include <utility>
#include <vector>

#include "base/cpu.h"
#include "strings/entry.h"
#include "strings/lcp.h"

namespace prefixsort {

// A copy of a view that may just have been stored. One wide load of its two halves would wait for both stores
// to reach the cache.
[[gnu::always_inline]] inline std::string_view reloaded(const std::string_view& view) {
  return {computed(view.data()), computed(view.size())};
}

// Merges sorted cursors, reading each byte of a shared prefix about once (Ng and Kakehi's LCP merge, as
// a loser tree). Equal keys come out one after another, lower source first. The cursor that gave the
// current entry advances only in the following `next()`. The cursors must outlive the tree.
template <typename Cursor>
class LoserTree {
 public:
  explicit LoserTree(std::vector<Cursor*> cursors)
      : fronts_(cursors.size()), losers_(std::bit_ceil(cursors.size())), tie_mask_((losers_.size() * kColumnBytes) - 1) {
    for (size_t source = 0; source < cursors.size(); ++source) fronts_[source].cursor = cursors[source];
  }

  [[gnu::always_inline]] bool next() {
    Player player = winner_;
    if (player == kExhausted) [[unlikely]] {
      if (std::exchange(started_, true)) return false;
      player = build(1);
    } else {
      const size_t leaf = source_of(player);
      Player* const losers = losers_.data();
      player = advance(leaf);
      for (size_t node = (losers_.size() + leaf) / 2; node > 0; node /= 2) player = play(player, losers[node]);
    }
    winner_ = player;
    if (player == kExhausted) return false;
    const Front& front = fronts_[source_of(player)];
    // The zeros that fill the last key's column may have passed for a match.
    entry_ = {reloaded(front.key), static_cast<uint32_t>(std::min(lcp_of(player), entry_.key.size())), front.count};
    return true;
  }

  const Entry& entry() const { return entry_; }
  size_t source() const { return source_of(winner_); }
  // Whether another cursor already stands on the current key.
  bool repeats() const { return fronts_[source()].repeats; }

 private:
  // A key as seen from a smaller one, which is the key that beat it or the last output. A *column* is four
  // bytes of a key, from a multiple of four on.
  //   1 + the column in which they part:19 | that column, inverted:32 | source:11 | bytes shared in it:2
  // This is an offset-value code (Conner): of two players seen from the same key, the larger number wins.
  // Over 2,048 sources take bits from the column.
  using Player = uint64_t;
  static constexpr Player kExhausted = 0;
  static constexpr size_t kColumnBytes = 4;
  static constexpr unsigned kValueShift = 13;
  static constexpr unsigned kColumnShift = kValueShift + 32;
  static_assert((kMaxKeyBytes / kColumnBytes) + 1 < uint64_t{1} << (64 - kColumnShift));

  struct Front {
    std::string_view key;
    uint64_t count = 0;
    Cursor* cursor = nullptr;
    bool repeats = false;
  };

  static uint64_t load_column(const char* bytes) {
    uint32_t column = 0;
    std::memcpy(&column, bytes, sizeof column);
    return __builtin_bswap32(column);
  }

  [[gnu::always_inline]] Player player_of(size_t source, std::string_view key, size_t lcp) const {
    const size_t shared = lcp % kColumnBytes;
    uint64_t column = 0;
    if (lcp >= kColumnBytes && lcp + kColumnBytes <= key.size()) [[likely]] {
      // In two parts: the cursor has just stored the second, and a load across both would wait for that.
      column = ((load_column(&key[lcp - kColumnBytes]) << 32) | load_column(&key[lcp])) >> (8 * shared);
    } else {
      for (size_t at = lcp - shared; at < lcp - shared + kColumnBytes; ++at)
        column = (column << 8) | (at < key.size() ? static_cast<uint8_t>(key[at]) : 0U);
    }
    const uint64_t value = uint64_t{static_cast<uint32_t>(~column)} << kValueShift;
    return (((lcp / kColumnBytes) + 1) << kColumnShift) | (value & ~tie_mask_) | (source * kColumnBytes) | shared;
  }
  size_t source_of(Player player) const { return (player & tie_mask_) / kColumnBytes; }
  static size_t column_start_of(Player player) { return ((player >> kColumnShift) - 1) * kColumnBytes; }
  static size_t lcp_of(Player player) { return column_start_of(player) + (player % kColumnBytes); }

  [[gnu::always_inline]] Player advance(size_t source) {
    Front& front = fronts_[source];
    if (!front.cursor->next()) return kExhausted;
    const Entry& entry = front.cursor->entry();
    const std::string_view key = reloaded(entry.key);
    front.key = key;
    front.count = entry.count;
    front.repeats = false;
    return player_of(source, key, entry.lcp);
  }

  Player build(size_t node) {
    if (node >= losers_.size())
      return node - losers_.size() < fronts_.size() ? advance(node - losers_.size()) : kExhausted;
    const Player left = build(2 * node);
    losers_[node] = build((2 * node) + 1);
    return play(left, losers_[node]);
  }

  // Returns the winner and leaves the loser in `stored`.
  [[gnu::always_inline]] Player play(Player player, Player& stored) {
    const Player rival = stored;
    const uint64_t difference = player ^ rival;
    if (difference <= tie_mask_) [[unlikely]]
      return player == kExhausted ? kExhausted : settle_tie(player, rival, stored);
    // No key is read. From the winner the loser looks the same, but may share more of the same column.
    const Player loser = std::min(player, rival);
    const int equal_bits = std::countl_zero(difference) - static_cast<int>(64 - kColumnShift);
    stored = std::max(loser, (loser / kColumnBytes * kColumnBytes) + (static_cast<uint64_t>(std::max(equal_bits, 0)) / 8));
    return std::max(player, rival);
  }

  [[gnu::always_inline]] Player settle_tie(Player player, Player rival, Player& stored) {
    const size_t mine = source_of(player);
    const size_t theirs = source_of(rival);
    const size_t lcp = common_prefix(fronts_[mine].key, fronts_[theirs].key, column_start_of(player));
    const int my_byte = byte_or_end(fronts_[mine].key, lcp);
    const int their_byte = byte_or_end(fronts_[theirs].key, lcp);
    const bool wins = __builtin_unpredictable((2 * my_byte) - (mine < theirs ? 1 : 0) < 2 * their_byte);
    const size_t loser = wins ? theirs : mine;
    fronts_[mine ^ theirs ^ loser].repeats |= my_byte == their_byte;
    stored = player_of(loser, fronts_[loser].key, lcp);
    return wins ? player : rival;
  }

  std::vector<Front> fronts_;
  std::vector<Player> losers_;  // node 1 is the root; source s is the leaf at size + s, a power of two
  uint64_t tie_mask_;           // the bits of a player that do not order it
  Player winner_ = kExhausted;
  Entry entry_;
  bool started_ = false;
};

// A merge that folds equal keys into one entry with the summed count. Within each cursor, keys must be
// strictly increasing.
template <typename Cursor>
class MergedCursor {
 public:
  explicit MergedCursor(std::vector<Cursor*> cursors) : tree_(std::move(cursors)) {}

  [[gnu::always_inline]] bool next() {
    uint64_t count = 0;
    uint32_t lcp = 0;
    do {
      if (!tree_.next()) return false;
      lcp = count == 0 ? tree_.entry().lcp : lcp;
      count += tree_.entry().count;
    } while (tree_.repeats());
    entry_ = {reloaded(tree_.entry().key), lcp, count};
    return true;
  }

  const Entry& entry() const { return entry_; }

 private:
  LoserTree<Cursor> tree_;
  Entry entry_;
};

template <typename Items>
std::vector<typename Items::value_type*> pointers_to(Items& items) {
  std::vector<typename Items::value_type*> pointers;
  pointers.reserve(items.size());
  for (auto& item : items) pointers.push_back(&item);
  return pointers;
}

}  // namespace prefixsort
