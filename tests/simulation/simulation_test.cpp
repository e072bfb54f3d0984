// Seeded schedules of faults in one job, under the real leader.
#include <gtest/gtest-spi.h>

#include "job/budget/tally.h"
#include "simulation/even_job.h"
#include "simulation/faults.h"
#include "simulation/test_seeds.h"

namespace prefixsort {
namespace {

// Without kills, keys leave little of the bound over, or nothing.
enum class Kind : uint8_t { kKills, kLittleOver, kNothingOver };

struct Coverage {
  std::map<int, size_t> commands;
  size_t commits_among_faults = 0;
  size_t deletions = 0;
  int64_t commits = 0;
  int64_t commit_ms = 0;  // of all those
};

class Schedule {
 public:
  Schedule(uint64_t seed, Coverage& coverage, Kind kind, bool is_long)
      : coverage_(coverage), time_(seed), regime_(kind), is_long_(is_long) {
    nodes_.set_costs({kSplitBytes, 640 * count_ / splits(), 800, 100, 600, count_ % 3 == 0 ? 4000 : 100});
    spec_.set_mirror(static_cast<pb::MirrorMode>(time_.below(3)));
    spec_.set_patience_ms(kind == Kind::kNothingOver ? 40'000 : 600'000);
    if (kind_ == pb::INPUT_DATASET) load_chunks();
    if (kind == Kind::kLittleOver) nodes_.leave_little_over();
    if (kind == Kind::kNothingOver) nodes_.leave_nothing_over();
    const uint64_t credit_bytes = time_.below(2) * ranges_ * nodes_.prefix_sum(kSplitBytes) / splits();
    SimulatedInput input = even_input(ranges_, splits(), credit_bytes);
    input.is_long = is_long;
    nodes_.set_input(kSimulatedJob, std::move(input));
  }

  void run() {
    cluster_.elect(0);
    bool accepted = false;
    cluster_.submit(kSimulatedJob, spec_, [&](const Reply& reply) { accepted = !reply.error; });
    while (!accepted && time_.now_ms() < 1000) time_.step();
    ASSERT_TRUE(accepted);
    const int64_t span_ms = time_.between_ms(1500, 15'000);
    const int64_t last_strike_ms = time_.now_ms() + span_ms;
    for (uint64_t left = time_.below(9); left > 0; --left) {
      time_.after(time_.between_ms(0, span_ms), [this] { faults_.strike(regime_ == Kind::kKills); });
    }
    const int64_t healed_ms = last_strike_ms + RandomFaults::kLongestMs;
    while (time_.now_ms() < last_strike_ms || !faults_.healed() || !tidy()) {
      time_.step();
      ASSERT_EQ(failure_, "") << describe();
      ASSERT_LT(time_.now_ms(), healed_ms + 60'000) << "no progress: " << describe();
    }
    EXPECT_TRUE(judge_.survives_any_one_loss(kSimulatedJob)) << describe();
  }

 private:
  uint32_t splits() const {
    if (kind_ == pb::INPUT_LOCAL) return count_ * (is_long_ ? kMostStages : 1);
    return count_ * (kind_ == pb::INPUT_SHARED ? 64 : 3);
  }

  void load_chunks() {
    pb::Dataset dataset;
    for (uint64_t id = 0; id < splits(); ++id) {
      pb::Chunk& chunk = *dataset.add_chunks();
      chunk.set_id(id);
      chunk.mutable_totals()->set_bytes(is_long_ ? 64 << 20 : 1000);
      const auto first = static_cast<NodeId>(id % count_);
      NodeId second = first;
      while (nodes_.machine_of(second) == nodes_.machine_of(first)) second = faults_.any_node();
      for (const NodeId node : {first, second})
        nodes_.alter(node).disk.store(file_name(kChunksJob, pb::KIND_CHUNK, id), {});
    }
    add_dataset(cluster_, spec_.input(), dataset);
  }

  SimulatedCluster::Hooks hooks() {
    return {.planner = [this](const auto&...) { return even_plan(ranges_); },
            .called = [this](uint64_t, const NodeCommand& command) { check_command(command.request); },
            .ended = [this](const auto& record, const auto& machine) { check_verdict(record, machine); },
            .deleting = [this](const auto& order) { check_deletion(order); }};
  }

  void check_command(const pb::Request& request) {
    ++coverage_.commands[request.body_case()];
    if (request.has_sort_splits())
      EXPECT_TRUE(sources_.insert(request.sort_splits().source()).second) << "a source's id is reused";
    if (request.has_set_sources())
      check_cover(request.set_sources().source_set(), request.set_sources().has_input());
    if (!request.has_run_range()) return;
    EXPECT_TRUE(attempts_.insert(request.run_range().attempt()).second) << "an attempt's id is reused";
    check_cover(request.run_range().source_set(), !request.run_range().awaits_sources());
  }

  void check_cover(const pb::IdSet& sources, bool may_merge) {
    std::vector<int> readings(splits());
    for (const uint64_t source : to_ids(sources)) {
      for (const uint64_t split : nodes_.splits_of(kSimulatedJob, source)) ++readings.at(split);
    }
    EXPECT_LE(std::ranges::max(readings), 1);
    if (may_merge)
      EXPECT_EQ(std::ranges::count(readings, 1), splits()) << "an attempt must cover each split exactly once";
  }

  void check_bound(const std::set<NodeId>& crashed) {
    const auto plan = cluster_.records().get<pb::Plan>("plan", kSimulatedJob).value_or(pb::Plan());
    const uint64_t prefix_sum = plan.weights().size() * nodes_.prefix_sum(kSplitBytes);
    if (crashed.empty()) EXPECT_LE(nodes_.sort_bytes(kSimulatedJob), sort_bound(prefix_sum, count_));
    for (const NodeId node : crashed) EXPECT_GT(nodes_[node].life, 1U) << "it never ended";
  }

  void check_verdict(const pb::JobRecord& record, const JobMachine& machine) {
    check_bound(machine.crashed(false));
    failure_ = record.error();
    if (record.state() != pb::JOB_COMMITTED) return;
    segments_ = judge_.segments_of(kSimulatedJob);
    EXPECT_EQ(segments_.size(), machine.scheduler()->splitters().size() + 1);
    ++coverage_.commits;
    coverage_.commit_ms += time_.now_ms();
    coverage_.commits_among_faults += faults_.healed() ? 0 : 1;
    EXPECT_TRUE(judge_.survives_any_one_loss(kSimulatedJob)) << "at commit";
    if (spec_.mirror() != pb::MIRROR_BEFORE_COMMIT) return;
    const SurvivalJudge::Disks known = judge_.disks();
    for (const FileKey& segment : segments_)
      EXPECT_GE(std::ranges::count_if(known, [&](const auto& disk) { return disk.second.contains(segment); }),
                2);
  }

  void check_deletion(const std::function<void()>& order) {
    coverage_.deletions += segments_.empty() ? 0 : 1;
    EXPECT_EQ(judge_.harm_of(order, segments_), "") << "at " << time_.now_ms() << " ms";
  }

  bool at_rest() {
    if (segments_.empty() || cluster_.leader() == nullptr || !cluster_.leader()->tables().has(kSimulatedJob))
      return false;
    KeptVersion& kept = cluster_.leader()->tables().version(kSimulatedJob);
    return kept.copying == 0 && kept.health().at_risk == 0;
  }

  // Drained nodes are empty, and a mirrored table is two copies of each segment and nothing else.
  bool tidy() {
    if (!at_rest()) return false;
    size_t files = 0;
    for (NodeId node = 0; node < count_; ++node) {
      const SimulatedDisk::Files& disk = nodes_[node].disk.files();
      const auto held = std::distance(disk.lower_bound({kSimulatedJob, pb::KIND_UNKNOWN, 0, 0}), disk.end());
      if (!cluster_.is_up(node) || !cluster_.knows_life(node)) return false;
      if (node == faults_.drained() && held > 0) return false;
      files += static_cast<size_t>(held);
    }
    return spec_.mirror() == pb::MIRROR_NEVER ||
           (files == 2 * segments_.size() && std::ranges::all_of(segments_, [&](const FileKey& one) {
              return judge_.machines_with(one) == 2;
            }));
  }

  std::string describe() {
    std::string text =
        fmt::format("committed {}, at rest {}, mirror mode {}, input kind {}, drained {}; kinds of files:",
                    !segments_.empty(), at_rest(), static_cast<int>(spec_.mirror()), static_cast<int>(kind_),
                    static_cast<int>(faults_.drained()));
    for (NodeId node = 0; node < count_; ++node) {
      text += fmt::format(" n{}=", node);
      for (const auto& [file, info] : nodes_[node].disk.files()) text += std::to_string(info.name().kind());
    }
    if (const JobMachine* machine = cluster_.machine(kSimulatedJob)) {
      pb::JobView view;
      machine->describe_progress(view);
      text = fmt::format("{}; surplus {}; {}", view.phase(), machine->budget().surplus_bytes(), text);
    }
    return text + "\n" + cluster_.last_log_lines();
  }

  Coverage& coverage_;
  Timeline time_;
  const Kind regime_;
  const bool is_long_;
  const uint32_t count_ = 3 + time_.below(time_.below(4) == 0 ? 14 : 4);
  const uint32_t machines_ = 3 + time_.below(count_ - 2);
  const uint64_t ranges_ = 1 + time_.below(5 * count_);
  SimulatedNodes nodes_{time_, count_, machines_};
  SimulatedCluster cluster_{time_, nodes_, kThreeSlotsMemoryBytes, hooks()};
  SurvivalJudge judge_{nodes_, cluster_};
  RandomFaults faults_{time_, nodes_, cluster_, judge_};
  const pb::InputKind kind_ = static_cast<pb::InputKind>(1 + time_.below(3));
  pb::JobSpec spec_ = spec_of(kind_);
  std::string failure_;
  std::vector<FileKey> segments_;  // once committed
  std::set<uint64_t> sources_;
  std::set<uint64_t> attempts_;
};

// In shards, which run side by side under the sanitizers.
class FaultSchedules : public testing::TestWithParam<uint64_t> {
 public:
  static constexpr uint64_t kShards = 5;

 protected:
  static Coverage run_schedules(Kind kind, bool is_long = false) {
    Coverage coverage;
    for_each_seed(is_long ? 500 : 3000, [&](uint64_t seed) {
      if (seed % kShards == GetParam()) Schedule(seed, coverage, kind, is_long).run();
    });
    RecordProperty("mean_commit_ms",
                   static_cast<int>(coverage.commit_ms / std::max<int64_t>(1, coverage.commits)));
    return coverage;
  }
};
INSTANTIATE_TEST_SUITE_P(Simulation, FaultSchedules, testing::Range(uint64_t{0}, FaultSchedules::kShards));

TEST_P(FaultSchedules, NoPauseSlownessOrChangeOfLeaderCostsTheBoundOrTheJob) {
  EXPECT_GT(run_schedules(Kind::kLittleOver).commands[pb::Request::kAwaitRange], 20U);
}

TEST_P(FaultSchedules, KeysThatLeaveNothingOverCostNeitherTheJobNorTheBound) {
  EXPECT_GT(run_schedules(Kind::kNothingOver).commands[pb::Request::kAwaitRange], 20U);
}

TEST_P(FaultSchedules, StagesAndOpenSourcesCostNeitherAnAnswerNorTheBound) {
  for (const Kind kind : {Kind::kKills, Kind::kLittleOver, Kind::kNothingOver}) run_schedules(kind, true);
}

// It replaces a silent node, and then loses another's attempts.
TEST(KnownIssue, AJobThatTheBoundCannotPayTwiceForStillCommits) {
  static Coverage coverage;
  EXPECT_FATAL_FAILURE(Schedule(6296, coverage, Kind::kNothingOver, true).run(), "cannot pay");
}

TEST_P(FaultSchedules, NoScheduleOfFaultsCostsAnAnswer) {
  Coverage coverage = run_schedules(Kind::kKills);
  for (const int kind :
       {pb::Request::kProtect, pb::Request::kRebuild, pb::Request::kCopyFile, pb::Request::kCancel}) {
    EXPECT_GT(coverage.commands[kind], 20U) << "the schedules no longer lead to request " << kind;
  }
  EXPECT_GT(coverage.commits_among_faults, 20U);
  EXPECT_GT(coverage.deletions, 20U);
}

}  // namespace
}  // namespace prefixsort
