#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "base/cpu.h"
#include "strings/entry.h"
#include "strings/lcp.h"

namespace prefixsort {

// Merges sorted cursors, reading each byte of a shared prefix at most once (Ng and Kakehi's LCP merge, as
// a loser tree). Equal keys come out one after another, lower source first. The cursor that gave the
// current entry advances only in the following `next()`. The cursors must outlive the tree.
template <typename Cursor>
class LoserTree {
 public:
  explicit LoserTree(std::vector<Cursor*> cursors)
      : cursors_(std::move(cursors)), losers_(std::bit_ceil(cursors_.size())) {}

  [[gnu::always_inline]] bool next() {
    if (winner_ == kExhausted) [[unlikely]] {
      if (!std::exchange(started_, true)) winner_ = build(1);
    } else {
      Player* const losers = losers_.data();
      size_t node = parent_of_winner();
      Player player = advance(source());
      for (; node > 0; node /= 2) player = play(player, losers[node]);
      winner_ = player;
    }
    if (winner_ == kExhausted) return false;
    const Entry& entry = cursors_[source()]->entry();
    // As one vector, the view would have to wait for the cursor's two stores.
    entry_ = {{entry.key.data(), computed(entry.key.size())}, lcp_of(winner_), entry.count};
    return true;
  }

  // As `next`, but takes all cursors' equal keys as one entry with the summed count.
  [[gnu::always_inline]] bool next_distinct() {
    if (!next()) return false;
    if (repeats()) add_repeats();
    return true;
  }

  const Entry& entry() const { return entry_; }
  size_t source() const { return source_of(winner_); }

  // Whether another cursor already stands on the current key.
  [[gnu::always_inline]] bool repeats() const {
    Player best = kExhausted;
    for (size_t node = parent_of_winner(); node > 0; node /= 2) best = std::max(best, losers_[node]);
    return best >= player_of(UINT32_MAX, entry_.key.size(), -1);
  }

 private:
  // A key as seen from a smaller one, which is the key that beat it or the last output:
  //   1 + their LCP:23 | 255 - its next byte, or 256 at its end:9 | inverted source:32
  // This is an offset-value code (Conner): of two players seen from the same key, the larger number wins.
  using Player = uint64_t;
  static constexpr Player kExhausted = 0;

  static Player player_of(size_t source, size_t lcp, int next_byte) {
    return ((lcp + 1) << 41) | (static_cast<uint64_t>(255 - next_byte) << 32) |
           static_cast<uint32_t>(~source);
  }
  static size_t source_of(Player player) { return static_cast<uint32_t>(~player); }
  static uint32_t lcp_of(Player player) { return static_cast<uint32_t>(player >> 41) - 1; }

  size_t parent_of_winner() const { return (losers_.size() + source()) / 2; }

  [[gnu::noinline]] void add_repeats() {
    Entry sum = entry_;
    while (repeats() && next()) sum.count += entry_.count;
    entry_ = {entry_.key, sum.lcp, sum.count};
  }

  [[gnu::always_inline]] Player advance(size_t source) {
    Cursor& cursor = *cursors_[source];
    if (!cursor.next()) return kExhausted;
    const Entry& entry = cursor.entry();
    return player_of(source, entry.lcp, byte_or_end(entry.key, entry.lcp));
  }

  Player build(size_t node) {
    if (node >= losers_.size())
      return node - losers_.size() < cursors_.size() ? advance(node - losers_.size()) : kExhausted;
    const Player left = build(2 * node);
    losers_[node] = build((2 * node) + 1);
    return play(left, losers_[node]);
  }

  // Returns the winner and leaves the loser in `stored`.
  [[gnu::always_inline]] Player play(Player player, Player& stored) const {
    const Player rival = stored;
    const Player winner = std::max(player, rival);
    // The LCPs or the next bytes differ: no key is read, and the loser looks the same from the winner.
    if ((player ^ rival) >> 32 != 0 || winner == kExhausted) {
      stored = std::min(player, rival);
      return winner;
    }
    // Otherwise the comparison resumes at the LCP, and the loser's grows.
    const std::string_view mine = cursors_[source_of(player)]->entry().key;
    const std::string_view theirs = cursors_[source_of(rival)]->entry().key;
    const size_t lcp = common_prefix(mine, theirs, lcp_of(player));
    const Player my_code = player_of(source_of(player), lcp, byte_or_end(mine, lcp));
    const Player their_code = player_of(source_of(rival), lcp, byte_or_end(theirs, lcp));
    stored = std::min(my_code, their_code);
    return (player >> 32 << 32) | static_cast<uint32_t>(std::max(my_code, their_code));
  }

  std::vector<Cursor*> cursors_;
  // Node 1 is the root, and source s is the leaf at size + s. All are at one depth, so that no branch on it
  // is mispredicted.
  std::vector<Player> losers_;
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

  [[gnu::always_inline]] bool next() { return tree_.next_distinct(); }
  const Entry& entry() const { return tree_.entry(); }

 private:
  LoserTree<Cursor> tree_;
};

template <typename Items>
std::vector<typename Items::value_type*> pointers_to(Items& items) {
  std::vector<typename Items::value_type*> pointers;
  pointers.reserve(items.size());
  for (auto& item : items) pointers.push_back(&item);
  return pointers;
}

}  // namespace prefixsort
