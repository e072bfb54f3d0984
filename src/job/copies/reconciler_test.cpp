#include "job/copies/reconciler.h"

#include <random>

#include "job/copies/test_copies.h"

namespace prefixsort {
namespace {

constexpr uint64_t kMiB = 1 << 20;

pb::FileName segment(uint64_t job, uint64_t range) { return file_name(job, pb::KIND_SEGMENT, 1 + range); }

// Each range is on these nodes.
KeptVersion& add_table(TestCopies& cluster, size_t ranges, const std::vector<NodeId>& holders) {
  std::vector<pb::FileName> segments;
  for (size_t range = 0; range < ranges; ++range) {
    segments.push_back(segment(1, range));
    for (const NodeId node : holders) cluster.store(node, segments.back(), 64 * kMiB);
  }
  return cluster.add_version("t", 1, segments);
}

// It puts a delta on one range, on these nodes, and replaces the version.
KeptVersion& append(TestCopies& cluster, KeptVersion& base, size_t range, const std::vector<NodeId>& holders,
                    bool keeps_base = false) {
  std::vector<pb::FileName> segments;
  for (size_t item = 0; item < base.items(); ++item) segments.push_back(base.subject().file(item));
  const pb::FileName delta = segment(base.job() + 1, range);
  for (const NodeId node : holders) cluster.store(node, delta, 100, segments[range]);
  segments[range] = delta;
  KeptVersion& next = cluster.add_version("t", delta.job(), segments, base.subject().shared_splitters);
  if (!keeps_base) cluster.tables.remove(base);
  return next;
}

Ids ranges_in_work(const TestCopies& cluster) {
  Ids ranges;
  for (const auto& [job, command] : cluster.orders)
    ranges.push_back(command.request.copy_file().name().id() - 1);
  return ranges;
}

TEST(Reconciler, VersionsShareTheirCopiesAndAHurriedOneGoesBesideThem) {
  TestCopies cluster;
  cluster.set_nodes(8);
  cluster.holds = [](const NodeCommand&) { return true; };
  KeptVersion& replaced = add_table(cluster, 8, {0});
  cluster.step();
  ASSERT_EQ(ranges_in_work(cluster), (Ids{0, 1, 2}));
  KeptVersion& current = append(cluster, replaced, 0, {0});
  current.table().hurry(current, 0);
  cluster.step();
  EXPECT_EQ(ranges_in_work(cluster), (Ids{0, 1, 2}));
  current.table().hurry(current, 4);
  cluster.step();
  EXPECT_EQ(ranges_in_work(cluster), (Ids{0, 1, 2, 4}));
}

TEST(Reconciler, TablesShareANodesSlotsButForOneThatAJobWaitsFor) {
  TestCopies cluster;
  cluster.set_nodes(8);
  cluster.holds = [](const NodeCommand&) { return true; };
  std::vector<KeptVersion*> tables;
  for (uint64_t job = 1; job <= 4; ++job) {
    std::vector<pb::FileName> segments;
    for (size_t range = 0; range < 8; ++range)
      cluster.store(0, segments.emplace_back(segment(job, range)), kMiB);
    tables.push_back(&cluster.add_version(std::to_string(job), job, segments));
  }
  const auto copies_of = [&](uint64_t job) {
    return std::ranges::count(cluster.orders, job, &Reconciler::Order::job);
  };
  cluster.step();
  EXPECT_EQ((std::vector{copies_of(1), copies_of(2), copies_of(3), copies_of(4)}),
            (std::vector<int64_t>{3, 0, 0, 0}));
  tables[3]->table().set_users({.live_edits = {9}});
  cluster.step();
  EXPECT_EQ(copies_of(4), 3);
}

TEST(Reconciler, ACopyOutlastsItsVersionSoThatOnlyTheDeltaFollows) {
  TestCopies cluster;
  cluster.set_nodes(8);
  KeptVersion& replaced = add_table(cluster, 1, {0});
  cluster.step();
  KeptVersion& current = append(cluster, replaced, 0, {0});
  cluster.pass_minutes(1);
  EXPECT_TRUE(current.mirrored());
  EXPECT_EQ(cluster.sent_bytes, (64 * kMiB) + 100);
  EXPECT_TRUE(cluster.index.holders(segment(1, 0)).empty());
}

TEST(Reconciler, ALaterVersionFollowsTheCopiesOfASegmentThatItShares) {
  TestCopies cluster;
  cluster.set_nodes(8);
  cluster.may_move = false;
  KeptVersion& current = append(cluster, add_table(cluster, 2, {0, 4}), 1, {0, 4});
  EXPECT_TRUE(current.mirrored());
  cluster.index.remove(4, segment(1, 0));
  EXPECT_EQ(current.health().at_risk, 1);
  cluster.pass_minutes(1);
  EXPECT_TRUE(current.mirrored());
  cluster.set_up(0, false);
  EXPECT_EQ(current.health().at_risk, 2);
  cluster.pass_minutes(1);
  EXPECT_TRUE(current.mirrored());
}

TEST(Reconciler, ASlowNodeGetsNoCopy) {
  for (const NodeId slow_nodes : {1, 3}) {
    TestCopies cluster;
    cluster.set_nodes(16);
    const auto slow = cluster.world.copy_sets.partners(0).first(slow_nodes);
    for (const NodeId node : slow) cluster.world.nodes[node].speed = 0.1;
    KeptVersion& version = add_table(cluster, 40, {0});
    cluster.pass_minutes(1);
    EXPECT_TRUE(version.mirrored());
    for (const NodeId node : slow) EXPECT_EQ(cluster.index.bytes_on(node), 0U);
  }
}

TEST(Reconciler, AMoveEndsThoughAppendsNeverDo) {
  TestCopies cluster;
  cluster.set_nodes(8, 4);
  KeptVersion* current = &add_table(cluster, 1, {0, 1});
  std::vector<NodeId> holders = {0, 1};
  for (int steps = 0; steps < 100; ++steps) {
    current = &append(cluster, *current, 0, holders);
    current->table().set_users({.live_edits = {current->job() + 1}});
    for (NodeId& node : holders) {
      if (const NodeId heir = current->table().heir_of(node, current->subject().file(0)); heir != kNoNode)
        node = heir;
    }
    cluster.step();
  }
  EXPECT_EQ(current->health().not_apart, 0U);
  EXPECT_TRUE(cluster.balancer.at_rest());
  EXPECT_LT(cluster.sent_bytes, 65 * kMiB);
}

// Versions come and go among losses, drains, full disks, new racks and new nodes.
class Schedule {
 public:
  Schedule(size_t copies, uint64_t seed) : copies_(copies), cluster_(copies), random_(seed) {
    cluster_.set_nodes(5 + below(8));
    cluster_.holds = [this](const NodeCommand&) { return below(4) != 0; };
    cluster_.refuses = [this](const NodeCommand& command) {
      return command.target == full_ && full_ != kNoNode;
    };
    add_version();
  }

  void run() {
    for (int steps = 0; steps < 400 && !testing::Test::HasFailure(); ++steps) {
      if (below(8) == 0) act();
      cluster_.step();
      expect_exact_health();
    }
    full_ = kNoNode;
    for (NodeId node = 0; node < nodes(); ++node) cluster_.set_up(node, true);
    cluster_.pass_minutes(3);
    expect_just_the_wanted_copies();
  }

 private:
  uint64_t below(uint64_t limit) { return random_() % limit; }
  NodeId nodes() const { return static_cast<NodeId>(cluster_.world.nodes.size()); }

  // It has a few new deltas, or is all new, perhaps with other splitters.
  void add_version() {
    const uint64_t job = ++last_job_;
    const bool is_new = versions_.empty() || below(6) == 0;
    const KeptVersion* base = is_new ? nullptr : versions_.back();
    std::vector<pb::FileName> segments(is_new ? 1 + below(20) : base->items());
    for (size_t range = 0; range < segments.size(); ++range) {
      std::vector<NodeId> holders = {static_cast<NodeId>(below(nodes() - 1))};
      holders.push_back(holders[0] + 1);
      if (!is_new) {
        segments[range] = base->subject().file(range);
        holders = base->subject().holders(range);
        if (below(3) != 0) continue;
      }
      for (const NodeId node : holders)
        cluster_.store(node, segment(job, range), (1 + below(20)) * (is_new ? kMiB : 1000), segments[range]);
      segments[range] = segment(job, range);
    }
    versions_.push_back(&cluster_.add_version(
        "t", job, segments, is_new || below(5) == 0 ? nullptr : base->subject().shared_splitters));
  }

  void act() {
    const auto node = static_cast<NodeId>(below(nodes()));
    const uint64_t kind = below(10);
    if (kind < 3) add_version();
    if ((kind == 3 || kind == 4) && versions_.size() > 1) {
      const auto gone = versions_.begin() + static_cast<int>(below(versions_.size()));
      cluster_.tables.remove(**gone);
      versions_.erase(gone);
    }
    if (kind == 5 || kind == 6) cluster_.set_up(node, !cluster_.world.up(node));
    if (kind == 7) full_ = below(2) == 0 ? node : kNoNode;
    if (kind == 8 && node == 0) cluster_.world.nodes[node].drained = true;
    if (kind >= 8) cluster_.set_nodes(nodes() + (below(4) == 0 ? 1 : 0), below(2) * 2);
  }

  // Small merges commit on its word.
  void expect_exact_health() {
    for (KeptVersion* version : versions_) {
      KeptVersion::Health due;
      for (size_t item = 0; item < version->items(); ++item) {
        const std::vector<NodeId>& holders = version->subject().holders(item);
        due.at_risk += machines_keeping(cluster_.world, holders) < 2 ? 1 : 0;
        due.unreadable += std::ranges::none_of(holders, [&](NodeId node) { return cluster_.world.up(node); });
        ASSERT_FALSE(holders.empty());
      }
      ASSERT_EQ(version->health().at_risk, due.at_risk);
      ASSERT_EQ(version->health().unmirrored, due.at_risk);
      ASSERT_EQ(version->health().unreadable, due.unreadable);
    }
  }

  void expect_just_the_wanted_copies() {
    std::set<FileKey> live;
    for (KeptVersion* version : versions_) {
      EXPECT_TRUE(version->flaws().empty());
      EXPECT_TRUE(version->table().at_rest());
      for (size_t item = 0; item < version->items(); ++item) {
        live.insert(version->subject().key(item));
        ASSERT_EQ(version->subject().holders(item).size(), copies_);
      }
    }
    for (NodeId node = 0; node < nodes(); ++node) {
      for (const FileKey& file : cluster_.index.files(node) | std::views::keys)
        ASSERT_TRUE(live.contains(file) && cluster_.world.keeps(node));
    }
  }

  const size_t copies_;
  TestCopies cluster_;
  std::mt19937_64 random_;
  std::vector<KeptVersion*> versions_;
  uint64_t last_job_ = 0;
  NodeId full_ = kNoNode;
};

TEST(Reconciler, EveryScheduleEndsWithJustTheWantedCopies) {
  for (uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Schedule(2 + (seed % 2), seed).run();
  }
}

}  // namespace
}  // namespace prefixsort
