// Each seed is some storms, each followed by a calm. A storm has posts, reads and flushes under any number of
// kills, power cuts, pauses, cuts, slow and failing disks and elections, and destroys as many disks as the
// promise allows. After the calm all copies must be back, and everything must work.
#include <gtest/gtest.h>

#include "../tests/simulation/test_seeds.h"
#include "log/simulation/test_cluster.h"

namespace prefixsort {
namespace {

class LogTrial {
 public:
  LogTrial(uint64_t seed, LogFlaw flaw)
      : machines_(3 + (seed % 4)), cluster_(seed, machines_, machines_ + (seed / 4 % 3), flaw) {
    if (dice().one_in(2)) cluster_.limits.feed_bytes = 1 << 20;
    if (dice().one_in(4)) cluster_.limits.log_bytes = 1500;
    if (dice().one_in(4)) cluster_.limits.waiting_bytes = 2000;
    keep_leading();
  }

  // Returns the first claim that did not hold, if any.
  std::string run() {
    for (int round = 0; round < 3 && model().broken.empty(); ++round) {
      storm();
      calm();
    }
    if (model().broken.empty()) empty_the_log();
    return model().broken;
  }
  const SimulatedLogCluster::Counts& counts() const { return cluster_.counts; }

 private:
  LogWorld& world() { return cluster_.world; }
  Dice& dice() { return world().dice; }
  LogModel& model() { return cluster_.model; }
  NodeId any_node() { return dice().below(cluster_.nodes.size()); }

  void keep_leading() {
    if (!cluster_.has_leader() && dice().one_in(world().is_stormy ? 8 : 1)) cluster_.elect(any_node());
    if (!world().is_stormy || dice().one_in(3)) cluster_.tell_leader_of_nodes();
    world().time.after(40'000, [this] { keep_leading(); });
  }

  // Few nodes have most of the readers, so that some hold leases and others ask.
  void load(int64_t us, const std::function<void()>& meanwhile) {
    const uint64_t post_odds = dice().between(3, 20);
    const NodeId busy[] = {any_node(), any_node()};
    for (const int64_t end_us = world().time.now_us() + us; world().time.now_us() < end_us;) {
      if (dice().one_in(post_odds)) cluster_.post(any_node());
      cluster_.read(dice().one_in(5) ? any_node() : busy[dice().below(2)]);
      if (dice().one_in(150)) cluster_.flush(dice().below(SimulatedLogCluster::kTables));
      meanwhile();
      world().time.run_for(world().draw(0, 4000));
    }
  }

  void storm() {
    world().is_stormy = true;
    cluster_.least_copies = 2;
    backups_.clear();
    for (const auto& node : cluster_.nodes) backups_.push_back(node.disk.synced);
    const uint32_t doomed = dice().below(machines_);
    load(1'500'000, [&] {
      if (dice().one_in(25))
        strike(dice().one_in(3) && cluster_.leader != kNoNode ? cluster_.leader : any_node());
      if (dice().one_in(300)) destroy(doomed);
    });
  }

  void cut_power(uint32_t machine) {
    for (NodeId id = 0; id < cluster_.nodes.size(); ++id) {
      if (cluster_.nodes[id].machine != machine) continue;
      kill_while_writing(id);
      cluster_.nodes[id].disk.cut_power(dice());
    }
  }

  // Its syncs fail for a moment first, which leaves writes in its cache alone.
  void kill_while_writing(NodeId id) {
    cluster_.nodes[id].disk.fails_syncs = true;
    world().time.run_for(world().draw(0, 1000));
    cluster_.nodes[id].disk.fails_syncs = false;
    kill_for_a_moment(id);
  }

  void kill_for_a_moment(NodeId id) {
    cluster_.kill(id);
    world().time.after(world().draw(0, 300'000), [=, this] { cluster_.start(id); });
  }

  void strike(NodeId id) {
    const int64_t for_us = world().draw(1000, 500'000);
    const auto cut = [&](NodeId from, NodeId to) {
      if (from != to) world().cuts.emplace(from, to);
      world().time.after(for_us, [=, this] { world().cuts.erase({from, to}); });
    };
    SimulatedLogCluster::Node& node = cluster_.nodes[id];
    switch (dice().below(10)) {
      case 0:
        return kill_while_writing(id);
      case 1:
        if (!dice().one_in(4)) return cut_power(node.machine);
        for (uint32_t machine = 0; machine < machines_; ++machine) cut_power(machine);
        return;
      case 2:
        world().process(id).paused_until_us = world().time.now_us() + for_us;
        return;
      case 3:
        for (NodeId other = 0; other < cluster_.nodes.size(); ++other) {
          cut(id, other);
          if (for_us % 2 == 0) cut(other, id);
        }
        return;
      case 4:
      case 5:
        return cut(id, any_node());
      case 6:
        node.disk_us = for_us / 2;
        return world().time.after(for_us, [&node] { node.disk_us = 0; });
      case 7:
        node.disk.fails_syncs = true;
        return world().time.after(for_us, [&node] { node.disk.fails_syncs = false; });
      default:
        cluster_.elect(id);
    }
  }

  // Its disks come back empty, old, or with a flipped bit in each file.
  void destroy(uint32_t machine) {
    cut_power(machine);
    for (NodeId id = 0; id < cluster_.nodes.size(); ++id) {
      SimulatedLogDisk& disk = cluster_.nodes[id].disk;
      if (cluster_.nodes[id].machine != machine) continue;
      kill_for_a_moment(id);  // it may have started again meanwhile
      SimulatedLogDisk::Files files = dice().one_in(2) ? backups_[id] : disk.synced;
      if (dice().one_in(3)) files.clear();
      for (auto& [file, bytes] : files)
        if (!bytes.empty() && dice().one_in(2)) bytes[dice().below(bytes.size())] ^= 4;
      disk.replace_by(files);
    }
  }

  void await_copies(uint32_t away) {
    world().time.run_for(6'000'000);
    const auto is_away = [&](NodeId id) { return cluster_.nodes[id].machine == away; };
    for (wal::File file : model().head.files()) {
      file.mutable_nodes()->erase(std::ranges::remove_if(*file.mutable_nodes(), is_away).begin(),
                                  file.nodes().end());
      model().require(cluster_.count_whole_copies(file) >= cluster_.wanted_copies,
                      "a file that loses a copy gets another");
    }
  }

  // Among five machines or more, one may stay away, and two others may then be destroyed at once.
  void calm() {
    world().is_stormy = false;
    world().time.run_for(900'000);
    const uint32_t away = machines_ >= 5 && dice().one_in(2) ? machines_ - 1 : machines_;
    for (NodeId id = 0; id < cluster_.nodes.size(); ++id)
      cluster_.nodes[id].machine == away ? cluster_.kill(id) : cluster_.start(id);
    await_copies(away);
    if (cluster_.wanted_copies == 3 && dice().one_in(2)) {
      for (int lost = 0; lost < 2; ++lost) destroy(dice().below(machines_ - 1));
      await_copies(away);
    }
    for (uint64_t table = 0; table < SimulatedLogCluster::kTables; ++table)
      if (cluster_.limits.log_bytes < 1 << 20) cluster_.flush(table);
    world().time.run_for(20'000);
    cluster_.least_copies = cluster_.wanted_copies;
    const SimulatedLogCluster::Counts before = cluster_.counts;
    cluster_.post(0);
    for (NodeId id = 0; id < cluster_.nodes.size(); ++id) cluster_.read(id);
    world().time.run_for(500'000);
    model().require(cluster_.counts.confirmed == before.confirmed + 1,
                    "a post is confirmed once the faults have ended");
    model().require(
        counts().answered_reads - before.answered_reads == counts().begun_reads - before.begun_reads,
        "reads are answered once the faults have ended");
    for (NodeId id = 0; id < cluster_.nodes.size(); ++id) cluster_.start(id);
  }

  void empty_the_log() {
    for (uint64_t table = 0; table < SimulatedLogCluster::kTables; ++table) cluster_.flush(table);
    world().time.run_for(3'000'000);
    for (const auto& node : cluster_.nodes)
      model().require(node.disk.cached.empty(), "a trimmed log leaves no file");
    const RecordMap& records = *cluster_.nodes[cluster_.leader].records.records;
    model().require(records.size() <= 1 + SimulatedLogCluster::kTables, "old ids are dropped");
  }

  const size_t machines_;
  SimulatedLogCluster cluster_;
  std::vector<SimulatedLogDisk::Files> backups_;
};

TEST(LogSimulation, KeepsItsPromisesUnderFaults) {
  SimulatedLogCluster::Counts all;
  for_each_seed(60, [&](uint64_t seed) {
    LogTrial trial(seed, LogFlaw::kNone);
    EXPECT_EQ(trial.run(), "");
    all.confirmed += trial.counts().confirmed;
    all.refused += trial.counts().refused;
    all.reads += trial.counts().reads;
    all.reads_at_once += trial.counts().reads_at_once;
    all.reads_with_no_leader += trial.counts().reads_with_no_leader;
    all.lines_read += trial.counts().lines_read;
  });
  fmt::print(
      "{} posts confirmed and {} refused; {} reads of {} lines, {} under a lease and {} with no leader\n",
      all.confirmed, all.refused, all.reads, all.lines_read, all.reads_at_once, all.reads_with_no_leader);
  for (const uint64_t count :
       {all.confirmed, all.refused, all.lines_read, all.reads_at_once, all.reads_with_no_leader})
    EXPECT_GT(count, 0);
}

struct Planted {
  const char* name;
  LogFlaw flaw;
  const char* claim;
};

class PlantedLogFlaw : public testing::TestWithParam<Planted> {};

TEST_P(PlantedLogFlaw, IsFound) {
  constexpr uint64_t kMostSeeds = 500;
  uint64_t seed = 0;
  while (seed < kMostSeeds && LogTrial(seed, GetParam().flaw).run() != GetParam().claim) ++seed;
  fmt::print("found by seed {}\n", seed);
  EXPECT_LT(seed, kMostSeeds);
}

using enum LogFlaw;
constexpr Planted kPlanted[] = {
    {"NoSync", kNoSync, "a file that loses a copy gets another"},
    {"NoFence", kNoFence, "a confirmed post is committed"},
    {"TwoCopiesOnOneMachine", kTwoCopiesOnOneMachine, "a post is on enough machines when it commits"},
    {"ChecksAlwaysPass", kChecksAlwaysPass, "a file that loses a copy gets another"},
    {"NewLeaderLacksIds", kNewLeaderLacksIds, "a post is stored once"},
    {"DeposedLeaderAnswers", kDeposedLeaderAnswers, "no read is stale"},
    {"NewLeaderIgnoresLeases", kNewLeaderIgnoresLeases, "no read is stale"},
    {"LesseeIsNotWaitedFor", kLesseeIsNotWaitedFor, "no read is stale"},
    {"LeaseIsTrustedTooLong", kLeaseIsTrustedTooLong, "no read is stale"},
    {"WrittenPassesForCommitted", kWrittenPassesForCommitted, "a read sees only what is committed"},
    {"OneKeeperIsBelieved", kOneKeeperIsBelieved, "no read is stale"},
    {"AnyLeaderTakesAPost", kAnyLeaderTakesAPost, "a refused post never commits"},
};
INSTANTIATE_TEST_SUITE_P(LogSimulation, PlantedLogFlaw, testing::ValuesIn(kPlanted),
                         [](const auto& planted) { return planted.param.name; });

}  // namespace
}  // namespace prefixsort
