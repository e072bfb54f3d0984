#include "delta/compaction.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

namespace prefixsort {
namespace {

// The figures of one range's files, as a compactor would leave them.
class CompactedRange {
 public:
  explicit CompactedRange(uint64_t keys) { files_[0] = {{.keys = keys, .own_keys = keys}}; }

  uint64_t add(uint64_t parent, uint64_t added, uint64_t removed = 0) {
    const uint64_t number = files_.size();
    files_[number] = {{.key = key_of(number), .keys = keys(parent) + added - removed, .own_keys = added},
                      parent};
    written_keys += added;
    return kept.emplace_back(number);
  }
  uint64_t keys(uint64_t number) const { return files_.at(number).figures.keys; }
  void make_old(uint64_t number) { files_.at(number).figures.is_old = true; }
  void pass_a_day() {
    for (auto& [number, file] : files_) file.figures.age_ms += 86'400'000;
  }

  LayerStack stack(uint64_t number) const {
    const Held& file = files_.at(number);
    LayerStack layers = file.parent ? stack(*file.parent) : LayerStack();
    layers.emplace_back(file.figures).is_listed = std::ranges::count(kept, number) > 0;
    return layers;
  }

  void compact() {
    for (bool again = true; std::exchange(again, false);) {
      std::map<FileKey, std::vector<LayerStack>> by_base;
      for (const uint64_t number : kept) by_base[stack(number)[0].key].push_back(stack(number));
      for (const auto& [base, stacks] : by_base) {
        for (const Compaction& one : plan_compactions(stacks)) again |= carry_out(one);
      }
    }
  }

  uint64_t stored_keys() const {
    std::set<FileKey> seen;
    uint64_t sum = 0;
    for (const uint64_t number : kept) {
      for (const LayerFigures& layer : stack(number))
        sum += seen.insert(layer.key).second ? layer.own_keys : 0;
    }
    return sum;
  }

  std::deque<uint64_t> kept{0};
  uint64_t written_keys = 0;

 private:
  struct Held {
    LayerFigures figures;
    std::optional<uint64_t> parent;
  };
  static FileKey key_of(uint64_t number) { return {number, pb::KIND_UNKNOWN, 0, 0}; }

  bool carry_out(const Compaction& one) {
    const uint64_t number = std::get<0>(one.layer);
    const size_t deltas = deltas_to_merge(stack(number));
    Held& file = files_.at(number);
    if (one.flattens) {
      file = {{.key = one.layer, .keys = keys(number), .own_keys = keys(number)}};
    } else if (deltas == 0) {
      return false;
    }
    for (size_t merged = 1; merged < deltas && file.parent; ++merged) {
      file.figures.own_keys += files_.at(*file.parent).figures.own_keys;
      file.parent = files_.at(*file.parent).parent;
    }
    written_keys += file.figures.own_keys;
    return true;
  }

  std::map<uint64_t, Held> files_;
};

TEST(Compaction, AYearOfNightsWritesLittleAndKeepsOneBase) {
  constexpr uint64_t kKeys = 10'000'000;
  for (const size_t keep : {1, 2, 30}) {
    SCOPED_TRACE(keep);
    CompactedRange range(kKeys);
    for (uint64_t night = 0; night < 365; ++night) {
      range.add(night, range.keys(night) * 3 / 1000);
      if (range.kept.size() > keep) range.kept.pop_front();
      range.compact();
      ASSERT_LE(range.stack(night + 1).size() - 1, keep == 30 ? 7 : 4);
      ASSERT_LE(range.stored_keys(), range.keys(night + 1) * (keep == 30 ? 150 : 112) / 100);
    }
    // Nodes write 1.76 times this count, so the aim of 15 allows 8.5. See journal/tiers-of-deltas.md.
    EXPECT_LE(range.written_keys, 17 * (range.keys(365) - kKeys) / 2);
    EXPECT_GT(range.stack(365)[0].keys, range.keys(365) * 3 / 4);
  }
}

TEST(Compaction, TinyCommitsLeaveFewLayers) {
  CompactedRange range(1'000'000);
  for (uint64_t commit = 0; commit < 3000; ++commit) {
    range.kept = {range.add(commit, 1 + (commit * commit % 11))};
    range.compact();
    ASSERT_LE(range.stack(commit + 1).size() - 1, 6);
  }
}

TEST(Compaction, OneRemovedKeyLeavesOnceNoVersionHasIt) {
  for (const size_t keep : {1, 2, 30}) {
    SCOPED_TRACE(keep);
    CompactedRange range(10'000'000);
    uint64_t last = 0;
    for (uint64_t night = 1; night <= 100; ++night) {
      last = range.add(last, 30'000, night == 1 ? 1 : 0);
      if (range.kept.size() > keep) range.kept.pop_front();
      range.pass_a_day();
      range.compact();
      for (const uint64_t version : range.kept)
        ASSERT_EQ(range.stack(version)[0].keys == 10'000'000, night < keep);
    }
    EXPECT_LT(range.stack(last)[0].keys, 10'300'000);  // no later rewrite has followed for its sake
  }
}

TEST(Compaction, UnderNightlyRemovalsTheBaseHasNoKeyThatAllVersionsLack) {
  for (const size_t keep : {2, 3, 7}) {
    CompactedRange range(10'000'000);
    for (uint64_t night = 0; night < 40; ++night) {
      range.add(night, 0, 5);
      if (range.kept.size() > keep) range.kept.pop_front();
      range.pass_a_day();
      range.compact();
      ASSERT_EQ(range.stack(night + 1)[0].keys, range.keys(range.kept.front())) << keep << ' ' << night;
      ASSERT_EQ(range.stored_keys(), range.keys(range.kept.front()));
    }
  }
}

TEST(Compaction, AMergeOnANewBaseDoesNotKeepARemovedKey) {
  CompactedRange range(10'000'000);
  const uint64_t removal = range.add(0, 0, 1);
  range.kept = {removal, range.add(removal, 1)};
  range.compact();
  EXPECT_EQ(range.stack(removal)[0].keys, 10'000'000);
  range.pass_a_day();
  range.compact();
  for (const uint64_t version : range.kept) EXPECT_EQ(range.stack(version)[0].keys, 9'999'999);
}

TEST(Compaction, MergesGoOnWhilePurgesMustWait) {
  CompactedRange range(10'000'000);
  range.kept = {range.add(range.add(range.add(0, 0, 1), 10), 10)};
  const auto plan = [&](bool may_purge) {
    return plan_compactions(std::vector(1, range.stack(3)), may_purge);
  };
  EXPECT_FALSE(plan(true).at(0).flattens);  // the base is new
  range.pass_a_day();
  EXPECT_TRUE(plan(true).at(0).purges);
  ASSERT_EQ(plan(false).size(), 1);
  EXPECT_FALSE(plan(false)[0].flattens);
}

TEST(Compaction, ABaseStaysWhileAnyVersionReadsIt) {
  CompactedRange range(10'000);
  range.add(0, 4000);
  range.compact();
  EXPECT_EQ(range.stack(1).size(), 2);
  range.add(0, 5000);  // after a rollback
  range.kept = {1, 2};
  range.compact();
  EXPECT_EQ(range.stored_keys(), 19'000);
  range.kept = {2};
  range.compact();
  EXPECT_EQ(range.stack(2).size(), 1);
}

TEST(Compaction, AKeptVersionThatAppendsHaveOutgrownHoldsNothingUp) {
  CompactedRange range(10'000);
  for (uint64_t commit = 0; commit < 3000; ++commit) {
    range.kept = {0, range.add(commit, 1000)};
    range.compact();
    ASSERT_LE(range.stack(commit + 1).size(), 8);
    ASSERT_LE(range.stored_keys(), range.keys(commit + 1) * 4 / 3);
  }
}

TEST(Compaction, ThePiecesOfASplitRangeDoNotWaitForEachOther) {
  CompactedRange range(10'000);
  range.kept = {range.add(0, 0, 500), range.add(0, 9000, 9500)};
  range.compact();
  EXPECT_EQ(range.stack(1).size(), 2);
  EXPECT_EQ(range.stack(2).size(), 1);
}

TEST(Compaction, AnOldBaseIsRewrittenAtTwoDeltas) {
  CompactedRange range(10'000);
  range.make_old(0);
  range.kept = {range.add(0, 1)};
  range.compact();
  EXPECT_EQ(range.stack(1).size(), 2);
  range.kept = {range.add(1, 1)};
  range.compact();
  EXPECT_EQ(range.stack(2).size(), 1);
}

}  // namespace
}  // namespace prefixsort
