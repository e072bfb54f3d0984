#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "strings/entry.h"
#include "strings/lcp.h"

namespace prefixsort {

// A cursor whose entries hold only what follows the LCP. A merge never looks before that, so it needs no
// copy of each input's key. Its own entries are then of the same kind.
template <typename Cursor>
concept SuffixCursor = requires { Cursor::kSuffixesOnly; };

// Merges sorted cursors, reading each byte of a shared prefix at most once (Ng and Kakehi's LCP merge, as
// a loser tree). Equal keys come out one after another, lower source first. The cursor that gave the
// current entry advances only in the following `next()`. The cursors must outlive the tree.
template <typename Cursor>
class LoserTree {
 public:
  explicit LoserTree(std::vector<Cursor*> cursors)
      : cursors_(std::move(cursors)), keys_(cursors_.size()), losers_(cursors_.size()) {}

  bool next() {
    if (!started_) [[unlikely]] {
      started_ = true;
      if (!cursors_.empty()) winner_ = build(1);
    } else if (winner_ != kExhausted) {
      Player player = advance(source());
      for (size_t node = parent_of_winner(); node > 0; node /= 2) player = play(player, losers_[node]);
      winner_ = player;
    }
    if (winner_ == kExhausted) return false;
    const uint32_t lcp = lcp_of(winner_);
    entry_ = {SuffixCursor<Cursor> ? after(source(), lcp) : keys_[source()].text, lcp, keys_[source()].count};
    return true;
  }

  const Entry& entry() const { return entry_; }
  size_t source() const { return source_of(winner_); }

  // Whether another cursor already stands on the current key.
  bool repeats() const {
    Player best = kExhausted;
    for (size_t node = parent_of_winner(); node > 0; node /= 2) best = std::max(best, losers_[node]);
    return best >= player_of(UINT32_MAX, keys_[source()].start + keys_[source()].text.size(), -1);
  }

 private:
  // A key as seen from a smaller one, which is the key that beat it or the last output:
  //   1 + their LCP:23 | 255 - its next byte, or 256 at its end:9 | inverted source:32
  // This is an offset-value code (Conner): of two players seen from the same key, the larger number wins.
  using Player = uint64_t;
  static constexpr Player kExhausted = 0;

  // A cursor's key, from byte `start` on.
  struct Key {
    std::string_view text;
    size_t start = 0;
    uint64_t count = 0;
  };

  std::string_view after(size_t source, size_t lcp) const {
    std::string_view text = keys_[source].text;
    text.remove_prefix(lcp - keys_[source].start);
    return text;
  }

  static Player player_of(size_t source, size_t lcp, int next_byte) {
    return ((lcp + 1) << 41) | (static_cast<uint64_t>(255 - next_byte) << 32) |
           static_cast<uint32_t>(~source);
  }
  static size_t source_of(Player player) { return static_cast<uint32_t>(~player); }
  static uint32_t lcp_of(Player player) { return static_cast<uint32_t>(player >> 41) - 1; }

  size_t parent_of_winner() const { return (cursors_.size() + source()) / 2; }

  [[gnu::always_inline]] Player advance(size_t source) {
    Cursor& cursor = *cursors_[source];
    if (!cursor.next()) return kExhausted;
    const Entry& entry = cursor.entry();
    const size_t start = SuffixCursor<Cursor> ? entry.lcp : 0;
    keys_[source] = {entry.key, start, entry.count};
    return player_of(source, entry.lcp, byte_or_end(entry.key, entry.lcp - start));
  }

  Player build(size_t node) {
    if (node >= cursors_.size()) return advance(node - cursors_.size());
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
    const size_t lcp = lcp_of(player);
    const std::string_view mine = after(source_of(player), lcp);
    const std::string_view theirs = after(source_of(rival), lcp);
    const size_t more = common_prefix(mine, theirs);
    const Player my_code = player_of(source_of(player), lcp + more, byte_or_end(mine, more));
    const Player their_code = player_of(source_of(rival), lcp + more, byte_or_end(theirs, more));
    stored = std::min(my_code, their_code);
    return (player >> 32 << 32) | static_cast<uint32_t>(std::max(my_code, their_code));
  }

  std::vector<Cursor*> cursors_;
  std::vector<Key> keys_;
  std::vector<Player> losers_;  // node 1 is the root; source s is the leaf at size + s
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

  bool next() {
    if (!tree_.next()) return false;
    entry_ = tree_.entry();
    while (tree_.repeats() && tree_.next()) {
      entry_.key = tree_.entry().key;
      entry_.count += tree_.entry().count;
    }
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
