#include "strings/loser_tree.h"

#include <tuple>

#include "strings/test_keys.h"

namespace prefixsort {
namespace {

// Overwrites its key at each step, as a decoder does.
class ModelCursor {
 public:
  explicit ModelCursor(const KeyCounts& counts) : entries_(entries_of(counts)) {}
  bool next() {
    std::ranges::fill(key_, '?');
    if (steps_++ >= entries_.size()) return false;
    entry_ = entries_[steps_ - 1];
    entry_.key = key_ = entry_.key;
    return true;
  }
  const Entry& entry() const { return entry_; }
  size_t steps() const { return steps_; }

 private:
  std::vector<Entry> entries_;
  size_t steps_ = 0;
  std::string key_;
  Entry entry_;
};

std::vector<KeyCounts> deal(const std::vector<std::string>& keys, size_t sources, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<KeyCounts> hands(sources);
  for (const std::string& key : keys) ++hands[random() % (1 + (random() % sources))][key];
  return hands;
}

TEST(LoserTree, GivesEqualKeysInSourceOrderWithExactLcps) {
  for (size_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    const auto hands = deal(awkward_keys(seed, seed * 2), 1 + (seed % 37), seed);
    std::vector<std::tuple<std::string, size_t, uint64_t>> expected;
    for (size_t source = 0; source < hands.size(); ++source) {
      for (const auto& [key, count] : hands[source]) expected.emplace_back(key, source, count);
    }
    std::ranges::sort(expected);

    std::vector<ModelCursor> cursors(hands.begin(), hands.end());
    std::vector<size_t> taken(hands.size());
    LoserTree tree(pointers_to(cursors));
    std::string_view previous;
    for (const auto& [key, source, count] : expected) {
      ASSERT_TRUE(tree.next());
      ASSERT_EQ(tree.entry().key, key);
      ASSERT_EQ(tree.entry().lcp, naive_lcp(previous, key));
      ASSERT_EQ(tree.entry().count, count);
      ASSERT_EQ(tree.source(), source);
      ASSERT_EQ(cursors[source].steps(), ++taken[source]);
      previous = key;
    }
    ASSERT_FALSE(tree.next());
  }
}

TEST(MergedCursor, FoldsEqualKeys) {
  for (size_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    const auto keys = awkward_keys(seed, seed * 2);
    const auto hands = deal(keys, 1 + (seed % 37), seed);
    std::vector<ModelCursor> cursors(hands.begin(), hands.end());
    expect_entries(MergedCursor(pointers_to(cursors)), count_keys(keys));
  }
}

TEST(MergedCursor, TakesNoCursors) { expect_entries(MergedCursor<ModelCursor>({}), {}); }

}  // namespace
}  // namespace prefixsort
