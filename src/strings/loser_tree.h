#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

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
      : cursors_(std::move(cursors)), keys_(cursors_.size()), losers_(cursors_.size()) {}

  bool next() {
    if (!started_) {
      started_ = true;
      if (!cursors_.empty()) winner_ = build(1);
    } else if (winner_.rank != kExhausted) {
      Player player = advance(winner_.source);
      for (size_t node = (cursors_.size() + player.source) / 2; node > 0; node /= 2)
        play(player, losers_[node]);
      winner_ = player;
    }
    if (winner_.rank == kExhausted) return false;
    entry_ = {keys_[winner_.source], winner_.rank - 1, cursors_[winner_.source]->entry().count};
    return true;
  }

  const Entry& entry() const { return entry_; }
  size_t source() const { return winner_.source; }

  // Whether another cursor already stands on the current key.
  bool repeats() const {
    const size_t size = entry_.key.size();
    for (size_t node = (cursors_.size() + winner_.source) / 2; node > 0; node /= 2) {
      if (losers_[node].rank == size + 1 && keys_[losers_[node].source].size() == size) return true;
    }
    return false;
  }

 private:
  static constexpr uint32_t kExhausted = 0;

  struct Player {
    uint32_t source = 0;
    uint32_t rank = kExhausted;  // 1 + the LCP with the key that beat it, or with the last output
  };

  Player advance(uint32_t source) {
    Cursor& cursor = *cursors_[source];
    if (!cursor.next()) return {source, kExhausted};
    keys_[source] = cursor.entry().key;
    return {source, cursor.entry().lcp + 1};
  }

  Player build(size_t node) {  // NOLINT(misc-no-recursion): as deep as the tree
    if (node >= cursors_.size()) return advance(static_cast<uint32_t>(node - cursors_.size()));
    Player player = build(2 * node);
    losers_[node] = build((2 * node) + 1);
    play(player, losers_[node]);
    return player;
  }

  // Both ranks are against the same smaller key. Leaves the winner in `player`.
  void play(Player& player, Player& stored) const {
    if (player.rank != stored.rank || player.rank == kExhausted) {
      // The longer LCP wins unread, and the loser's LCP with it stays what it was.
      const bool stored_wins = stored.rank > player.rank;
      const Player loser = stored_wins ? player : stored;
      player = stored_wins ? stored : player;
      stored = loser;
      return;
    }
    const std::string_view mine = keys_[player.source];
    const std::string_view theirs = keys_[stored.source];
    const size_t lcp = common_prefix(mine, theirs, player.rank - 1);
    const int my_byte = byte_or_end(mine, lcp);
    const int their_byte = byte_or_end(theirs, lcp);
    const bool stored_wins = their_byte == my_byte ? stored.source < player.source : their_byte < my_byte;
    const uint32_t loser = stored_wins ? player.source : stored.source;
    player.source = stored_wins ? stored.source : player.source;
    stored = {loser, static_cast<uint32_t>(lcp + 1)};
  }

  std::vector<Cursor*> cursors_;
  std::vector<std::string_view> keys_;
  std::vector<Player> losers_;  // node 1 is the root; source s is the leaf at size + s
  Player winner_;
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
