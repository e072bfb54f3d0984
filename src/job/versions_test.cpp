#include <gtest/gtest.h>
#include <algorithm>
#include <array>
#include <map>
#include <random>
#include <set>

#include "base/error.h"
#include "job/versions.h"

namespace prefixsort {
namespace {

pb::JobSpec keeping(uint32_t keep) {
  pb::JobSpec spec;
  spec.set_keep(keep);
  return spec;
}

Ids kept(const pb::Table& table) {
  Ids numbers;
  for (const pb::Table::Version& version : table.versions()) numbers.push_back(version.number());
  return numbers;
}

// Job N makes version N, and has the Nth state.
Ids kept_after(const std::vector<pb::MirrorState>& states, uint32_t keep) {
  pb::Table table;
  for (uint64_t job = 1; job <= states.size(); ++job) add_version(table, job, keeping(keep));
  drop_old_versions(table, [&](uint64_t job) { return states.at(job - 1); });
  return kept(table);
}

constexpr auto kDone = pb::MIRROR_STATE_DONE;
constexpr auto kRunning = pb::MIRROR_STATE_RUNNING;

TEST(Versions, TwoAreKeptByDefault) { EXPECT_EQ(kept_after({kDone, kDone, kDone}, 0), Ids({2, 3})); }

TEST(Versions, TheLastMirroredOneStaysUntilALaterOneIs) {
  EXPECT_EQ(kept_after({kDone, kDone, kRunning, kRunning}, 1), Ids({2, 4}));
  EXPECT_EQ(kept_after({kDone, kRunning, kRunning, kRunning}, 2), Ids({1, 3, 4}));
  EXPECT_EQ(kept_after({kDone, kDone, kRunning}, 2), Ids({2, 3}));
  EXPECT_EQ(kept_after({kDone, pb::MIRROR_STATE_OFF}, 1), Ids({2}));
}

TEST(Versions, ARollbackReturnsToTheOneThatWasReplaced) {
  pb::Table table;
  for (uint64_t job = 1; job <= 2; ++job) add_version(table, job);
  roll_back(table, "t", 0);
  EXPECT_THROW(roll_back(table, "t", 0), Error);
  add_version(table, 3);
  drop_old_versions(table, [](uint64_t) { return kDone; });
  EXPECT_EQ(kept(table), Ids({1, 3})) << "the one that was rolled back goes first";
  roll_back(table, "t", 0);
  EXPECT_EQ(current_version(table).job(), 1);
  EXPECT_THROW(roll_back(table, "t", 2), Error);
  roll_back(table, "t", 3);
  EXPECT_EQ(current_version(table).job(), 3);
}

TEST(Versions, NoOtherVersionStandsInForTheOneThatWasReplaced) {
  pb::Table table;
  for (uint64_t job = 1; job <= 3; ++job) add_version(table, job, keeping(1));
  drop_old_versions(table, [](uint64_t job) { return job == 1 ? kDone : pb::MIRROR_STATE_RUNNING; });
  ASSERT_EQ(kept(table), Ids({1, 3}));
  EXPECT_THROW(roll_back(table, "t", 0), Error);
  roll_back(table, "t", 1);
  EXPECT_EQ(current_version(table).job(), 1);
}

TEST(Versions, ReplacedAppendsAreNotTakenForRollbacks) {
  pb::JobSpec merge;
  merge.set_merge(true);
  pb::JobSpec append = merge;
  append.mutable_append();
  pb::Table table;
  add_version(table, 1, append);
  add_version(table, 2, merge);
  roll_back(table, "t", 0);
  for (uint64_t job = 3; job < 1000; ++job) add_version(table, job, append);
  add_version(table, 1000, merge);
  EXPECT_EQ(to_ids(current_version(table).undone()), Ids({2}));
  for (const uint64_t number : {1, 2, 3, 999}) EXPECT_EQ(is_rolled_back(table, number), number == 2);
}

pb::JobSpec appending() {
  pb::JobSpec spec;
  spec.set_merge(true);
  spec.mutable_append();
  return spec;
}

TEST(Versions, AnyNumberOfAppendsMayBeRolledBack) {
  constexpr uint64_t kMany = uint64_t{1} << 23;
  pb::Table table;
  add_version(table, 1);
  add_version(table, 2, appending());
  table.set_last_number(kMany);
  roll_back(table, "t", 1, true);
  for (uint64_t job = 3; job <= 5; ++job) add_version(table, job, appending());
  for (const uint64_t number : Ids{1, 2, kMany, kMany + 1, kMany + 3})
    EXPECT_EQ(is_rolled_back(table, number), number == 2 || number == kMany);
}

TEST(Versions, ABareRollbackGoesOneStepOrFails) {
  for (uint32_t seed = 1; seed <= 200; ++seed) {
    std::mt19937 random(seed);
    pb::Table table;
    for (uint64_t job = 1; job <= 30; ++job) {
      const uint64_t before = current_version(table).number();
      add_version(table, job, random() % 3 == 0 ? keeping(2) : appending());
      pb::Table undone = table;
      if (std::ranges::count(kept(table), before) == 0) {
        ASSERT_THROW(roll_back(undone, "t", 0, true), Error) << "seed " << seed;
      } else {
        roll_back(undone, "t", 0, true);
        ASSERT_EQ(current_version(undone).number(), before) << "seed " << seed;
      }
      if (random() % 3 == 0) roll_back(table, "t", kept(table)[random() % kept(table).size()], true);
    }
  }
}

TEST(Versions, ARollbackLetsNoVersionGoAndKeepBoundsThemAll) {
  const auto done = [](uint64_t) { return kDone; };
  for (uint32_t seed = 1; seed <= 100; ++seed) {
    std::mt19937 random(seed);
    pb::Table table;
    for (uint64_t job = 1; job <= 40; ++job) {
      const uint64_t before = current_version(table).number();
      const bool appends = random() % 2 == 0;
      add_version(table, job, appends ? appending() : keeping(2));
      drop_old_versions(table, done);
      ASSERT_LE(table.versions_size(), 5) << "seed " << seed;
      ASSERT_TRUE(appends || before == 0 || std::ranges::count(kept(table), before) == 1) << "seed " << seed;
      roll_back(table, "t", kept(table)[random() % kept(table).size()], true);
      ASSERT_FALSE(drop_old_versions(table, done)) << "seed " << seed;
    }
  }
}

TEST(Versions, ThoseThatWereCurrentLastStayWhateverMadeThem) {
  for (uint32_t seed = 1; seed <= 200; ++seed) {
    std::mt19937 random(seed);
    const uint32_t keep = 1 + (seed % 5);
    pb::Table table;
    add_version(table, 1, keeping(keep));
    for (uint64_t job = 2; job <= 60; ++job) {
      add_version(table, job, random() % 2 == 0 ? appending() : keeping(keep));
      const Ids before = kept(table);
      drop_old_versions(table, [](uint64_t) { return kDone; });
      const Ids after = kept(table);
      ASSERT_LT(after.size(), 3 * keep) << "seed " << seed;
      for (size_t back = 1; back <= std::min<size_t>(keep, before.size()); ++back)
        ASSERT_EQ(std::ranges::count(after, before[before.size() - back]), 1) << "seed " << seed;
      roll_back(table, "t", after[random() % after.size()], true);
    }
  }
}

TEST(Versions, ARollbackIsRefusedOnlyIfItLosesAppends) {
  std::array<pb::JobSpec, 3> specs;  // submit, merge, append
  specs[1].set_merge(true);
  specs[2].set_merge(true);
  specs[2].mutable_append();
  for (uint32_t seed = 1; seed <= 200; ++seed) {
    std::mt19937 random(seed);
    pb::Table table;
    std::map<uint64_t, std::set<uint64_t>> appends;  // by version
    for (uint64_t job = 1; job <= 30; ++job) {
      const pb::JobSpec& spec = specs[random() % specs.size()];
      if (spec.merge()) appends[job] = appends[current_version(table).number()];
      if (spec.has_append()) appends[job].insert(job);
      add_version(table, job, spec);
      while (random() % 2 == 0) {
        const int back = static_cast<int>(random() % 6);
        const uint64_t target = table.versions(std::max(0, table.versions_size() - 1 - back)).number();
        const bool loses = !std::ranges::includes(appends[target], appends[current_version(table).number()]);
        if (loses) ASSERT_THROW(roll_back(table, "t", target), Error) << "seed " << seed;
        ASSERT_NO_THROW(roll_back(table, "t", target, loses)) << "seed " << seed;
      }
    }
  }
}

TEST(Versions, ShrinkageIsAllowedUpToItsLimit) {
  pb::JobSpec spec;
  check_shrinkage(spec, 0, 0);
  check_shrinkage(spec, 1000, 1);
  EXPECT_THROW(check_shrinkage(spec, 1, 0), Error);
  spec.set_max_shrink_percent(10);
  check_shrinkage(spec, 1000, 900);
  EXPECT_THROW(check_shrinkage(spec, 1000, 899), Error);
}

}  // namespace

}  // namespace prefixsort
