// Seeded schedules of faults against the real JobMachine and Custodian. What survives is judged from the
// simulated disks, with none of the product's reasoning. PREFIXSORT_SEEDS=FIRST-END runs other seeds.
#include <gtest/gtest.h>

#include "job/test_leader.h"

namespace prefixsort {
namespace {

constexpr uint64_t kChunksJob = 5;
using Disks = std::map<NodeId, Disk>;

bool holds(const Disks& disks, NodeId node, pb::Kind kind, uint64_t id) {
  if (!disks.contains(node)) return false;
  const auto found = disks.at(node).find({kSimulatedJob, kind, id, 0});
  return found != disks.at(node).end() && (kind != pb::KIND_SOURCE || found->second.source().durable());
}

// A range is there if some node has its segment, or has recovery files that stand in for all sources that are
// gone.
bool recoverable(const Disks& disks, uint64_t attempt) {
  return std::ranges::any_of(disks, [&](const auto& entry) {
    const auto& [node, disk] = entry;
    std::optional<std::set<uint64_t>> needed;
    for (const auto& [file, info] : disk) {
      if (info.name().kind() != pb::KIND_RECOVERY || info.name().id() != attempt) continue;
      const Ids source_set = to_ids(info.segment().source_set());
      if (!needed) needed.emplace(source_set.begin(), source_set.end());
      for (const uint64_t source : to_ids(info.covers())) needed->erase(source);
    }
    const auto is_there = [&](uint64_t source) {
      return holds(disks, origin_of(source), pb::KIND_SOURCE, source);
    };
    return holds(disks, node, pb::KIND_SEGMENT, attempt) ||
           (needed && std::ranges::all_of(*needed, is_there));
  });
}

// Without kills, keys leave little of the bound over, or nothing.
enum class Kind : uint8_t { kKills, kLittleOver, kNothingOver };

struct Coverage {
  std::map<int, size_t> commands;
  size_t commits_among_faults = 0;
  size_t deletions = 0;
};

class Schedule {
 public:
  Schedule(uint64_t seed, Coverage& coverage, Kind kind) : coverage_(coverage), time_(seed), regime_(kind) {
    catalog_.record.set_id(kSimulatedJob);
    catalog_.record.set_nodes(count_);
    pb::JobSpec& spec = *catalog_.record.mutable_spec();
    spec.set_input_kind(kind_);
    spec.set_mirror(static_cast<pb::MirrorMode>(time_.below(3)));
    spec.set_patience_ms(kind == Kind::kNothingOver ? 40'000 : 600'000);
    Ids everyone(count_);
    std::iota(everyone.begin(), everyone.end(), 0);
    *catalog_.record.mutable_local_nodes() = to_id_set(everyone);
    if (kind_ == pb::INPUT_DATASET) load_chunks();
    if (kind == Kind::kLittleOver) nodes_.leave_little_over();
    if (kind == Kind::kNothingOver) nodes_.leave_nothing_over();
    nodes_.credit_bytes_per_split = time_.below(2) * ranges_ * nodes_.prefix_sum() / splits();
  }

  void run() {
    elect();
    const int64_t span_ms = time_.between_ms(1500, 15'000);
    for (uint64_t left = time_.below(9); left > 0; --left) {
      time_.after(time_.between_ms(0, span_ms), [this] { strike(); });
    }
    const int64_t healed_ms = span_ms + kLongestFaultMs;
    while (time_.now_ms() < span_ms || open_faults_ > 0 || !tidy()) {
      time_.step();
      ASSERT_EQ(catalog_.failure, "");
      ASSERT_LT(time_.now_ms(), healed_ms + 60'000) << "no progress: " << describe();
    }
    EXPECT_EQ(survivals().size(), (machines_ + 1) * catalog_.manifest->ranges().size());
  }

 private:
  static constexpr int64_t kLongestFaultMs = 12'000;

  uint32_t splits() const {
    return count_ * (kind_ == pb::INPUT_LOCAL ? 1 : kind_ == pb::INPUT_SHARED ? 64 : 3);
  }
  NodeId any_node() { return static_cast<NodeId>(time_.below(count_)); }

  void load_chunks() {
    catalog_.record.set_chunks_job(kChunksJob);
    for (uint64_t id = 0; id < splits(); ++id) {
      pb::Chunk& chunk = *catalog_.dataset.add_chunks();
      chunk.set_id(id);
      chunk.mutable_totals()->set_bytes(1000);
      const auto first = static_cast<NodeId>(id % count_);
      NodeId second = first;
      while (nodes_.machine_of(second) == nodes_.machine_of(first)) second = any_node();
      for (const NodeId node : {first, second})
        nodes_.store(node, file_name(kChunksJob, pb::KIND_CHUNK, id), {});
    }
  }

  void elect() {
    const SimulatedLeader::Hooks hooks{
        .make_plan = [this](const SourceSet&) { return even_plan(ranges_, 1 << 20); },
        .commanded = [this](const NodeCommand& command) { check_command(command.request); },
        .committed = [this] { check_commit(); },
        .deleting = [this](const auto& order) { check_deletion(order); }};
    leader_ = std::make_shared<SimulatedLeader>(time_, nodes_, catalog_, hooks);
    leader_->start();
  }

  // ---- Faults. Any node may fail, but only one machine ever loses what it had synced. ----

  void heal_later(std::function<void()> heal) {
    ++open_faults_;
    time_.after(time_.between_ms(1, time_.below(2) == 0 ? 1000 : kLongestFaultMs), [=, this] {
      --open_faults_;
      heal();
    });
  }

  void cut_power(NodeId node, const std::optional<Disk>& next_disk) {
    if (!nodes_[node].alive) return;
    if (leader_->knows_life(node)) last_known_[node] = nodes_[node].disk;
    nodes_.kill(node);
    nodes_.alter(node).paused = false;
    if (next_disk) {
      nodes_.alter(node).disk = *next_disk;
      nodes_.kill(node);
    }
    heal_later([=, this] { nodes_.alter(node).alive = true; });
  }

  void strike() {
    const NodeId node = any_node();
    const uint64_t kind = regime_ == Kind::kKills ? time_.below(10) : 4 + time_.below(4);
    if (kind == 0) cut_power(node, std::nullopt);
    for (NodeId other = 0; other < count_; ++other) {
      const bool unlucky = nodes_.machine_of(other) == unlucky_machine_;
      if (kind == 1 && unlucky) cut_power(other, Disk());
      if (kind == 2 && unlucky) {
        heal_later([=, this, backup = nodes_[other].disk] { cut_power(other, backup); });
      }
      if (kind == 3) cut_power(other, std::nullopt);
    }
    if (kind == 3 || kind == 4) elect();
    if (kind == 5 || kind == 6) {
      nodes_.alter(node).paused = nodes_[node].alive;
      heal_later([=, this] { nodes_.alter(node).paused = false; });
    } else if (kind == 7) {
      nodes_.alter(node).slow = true;
      heal_later([=, this] { nodes_.alter(node).slow = false; });
    } else if (kind == 8) {
      nodes_.alter(node).tasks_to_fail = 1 + time_.below(2);
    } else if (kind == 9 && machines_ > 3 && catalog_.drained.empty()) {
      catalog_.drained.insert(node);
      leader_->follow_drains();
    }
  }

  // ---- Checks ----

  // The real disks of the nodes that the leader counts on. A failure that it cannot yet know of is taken
  // to happen just afterwards.
  Disks disks() const {
    Disks disks;
    for (NodeId node = 0; node < count_; ++node) {
      if (!leader_->world().up(node)) continue;
      disks[node] = leader_->knows_life(node) ? nodes_[node].disk : last_known_.at(node);
      std::erase_if(disks[node],
                    [&](const auto& file) { return leader_->ordered_deleted(node, file.first); });
    }
    return disks;
  }

  // Each attempt with each machine whose loss it survives. The number after the last machine stands for none.
  std::set<std::pair<uint64_t, uint32_t>> survivals() const {
    std::set<std::pair<uint64_t, uint32_t>> found;
    Disks rest = disks();
    for (uint32_t machine = 0; machine <= machines_; ++machine) {
      Disks lost;
      for (NodeId node = 0; node < count_; ++node) {
        if (nodes_.machine_of(node) == machine) lost.insert(rest.extract(node));
      }
      for (const auto& range : catalog_.manifest->ranges()) {
        if (recoverable(rest, range.attempt())) found.emplace(range.attempt(), machine);
      }
      rest.merge(lost);
    }
    return found;
  }

  void check_command(const pb::Request& request) {
    ++coverage_.commands[request.body_case()];
    if (request.has_sort_splits()) {
      const pb::SortSplits& sort = request.sort_splits();
      EXPECT_TRUE(splits_of_.emplace(sort.source(), to_ids(sort.splits())).second)
          << "a source's id is reused";
    }
    if (!request.has_run_range()) return;
    EXPECT_TRUE(attempts_.insert(request.run_range().attempt()).second) << "an attempt's id is reused";
    std::vector<int> readings(splits());
    for (const uint64_t source : to_ids(request.run_range().source_set())) {
      for (const uint64_t split : splits_of_.at(source)) ++readings.at(split);
    }
    EXPECT_EQ(std::ranges::count(readings, 1), splits()) << "an attempt must cover each split exactly once";
  }

  size_t segment_machines(uint64_t attempt) const {
    std::set<uint32_t> machines;
    for (NodeId node = 0; node < count_; ++node) {
      if (nodes_[node].disk.contains({kSimulatedJob, pb::KIND_SEGMENT, attempt, 0})) {
        machines.insert(nodes_.machine_of(node));
      }
    }
    return machines.size();
  }

  void check_bound() {
    const uint64_t prefix_sum = catalog_.plan->weights().size() * nodes_.prefix_sum();
    if (catalog_.crashed.empty()) EXPECT_LE(nodes_.sort_bytes(), sort_bound(prefix_sum, count_));
    for (const NodeId node : catalog_.crashed) EXPECT_GT(nodes_[node].life, 1U) << "it never ended";
  }

  void check_commit() {
    check_bound();
    coverage_.commits_among_faults += open_faults_ > 0 ? 1 : 0;
    EXPECT_EQ(survivals().size(), (machines_ + 1) * catalog_.manifest->ranges().size()) << "at commit";
    if (catalog_.record.spec().mirror() != pb::MIRROR_BEFORE_COMMIT) return;
    for (const auto& range : catalog_.manifest->ranges()) {
      const Disks known = disks();
      EXPECT_GE(std::ranges::count_if(known,
                                      [&](const auto& disk) {
                                        return holds(known, disk.first, pb::KIND_SEGMENT, range.attempt());
                                      }),
                2);
    }
  }

  void check_deletion(const std::function<void()>& order) {
    ++coverage_.deletions;
    const auto before = survivals();
    order();
    EXPECT_EQ(survivals(), before) << "a deletion at " << time_.now_ms() << " ms made a range less safe";
  }

  // Drained nodes are empty, and a mirrored table is two copies of each segment and nothing else.
  bool tidy() {
    if (!leader_->at_rest()) return false;
    size_t files = 0;
    for (NodeId node = 0; node < count_; ++node) {
      const Disk& disk = nodes_[node].disk;
      const auto held = std::distance(disk.lower_bound({kSimulatedJob, pb::KIND_UNKNOWN, 0, 0}), disk.end());
      if (!leader_->world().up(node) || !leader_->knows_life(node)) return false;
      if (catalog_.drained.contains(node) && held > 0) return false;
      files += static_cast<size_t>(held);
    }
    const auto& ranges = catalog_.manifest->ranges();
    return catalog_.record.spec().mirror() == pb::MIRROR_NEVER ||
           (files == 2 * static_cast<size_t>(ranges.size()) &&
            std::ranges::all_of(ranges,
                                [&](const auto& range) { return segment_machines(range.attempt()) == 2; }));
  }

  std::string describe() {
    std::string text = fmt::format(
        "committed {}, at rest {}, mirror mode {}, input kind {}, drained [{}]; kinds of files:",
        catalog_.manifest.has_value(), leader_->at_rest(), static_cast<int>(catalog_.record.spec().mirror()),
        static_cast<int>(kind_), fmt::join(catalog_.drained, ""));
    for (NodeId node = 0; node < count_; ++node) {
      text += fmt::format(" n{}=", node);
      for (const auto& [file, info] : nodes_[node].disk) text += std::to_string(info.name().kind());
    }
    if (const auto& machine = leader_->machine()) {
      pb::JobView view;
      machine->describe_progress(view);
      text = fmt::format("{}; surplus {}; {}", view.phase(), machine->budget().surplus_bytes(), text);
    }
    return text;
  }

  Coverage& coverage_;
  Timeline time_;
  const Kind regime_;
  const uint32_t count_ = 3 + time_.below(time_.below(4) == 0 ? 14 : 4);
  const uint32_t machines_ = 3 + time_.below(count_ - 2);
  const uint64_t ranges_ = 1 + time_.below(5 * count_);
  const uint32_t unlucky_machine_ = time_.below(machines_);
  const pb::InputKind kind_ = static_cast<pb::InputKind>(1 + time_.below(3));
  SimulatedNodes nodes_{time_,
                        count_,
                        machines_,
                        {1 << 20, 640 * count_ / splits(), 800, 100, 600, count_ % 3 == 0 ? 4000 : 100}};
  SimulatedCatalog catalog_;
  std::shared_ptr<SimulatedLeader> leader_;
  unsigned open_faults_ = 0;
  Disks last_known_;
  std::map<uint64_t, Ids> splits_of_;
  std::set<uint64_t> attempts_;
};

Coverage run_schedules(Kind kind) {
  uint64_t seed = 0;
  uint64_t end = 3000;
  if (const char* seeds = std::getenv("PREFIXSORT_SEEDS")) {
    seed = std::stoull(seeds);
    end = std::stoull(std::string(seeds).substr(std::string(seeds).find('-') + 1));
  }
  Coverage coverage;
  for (; seed < end; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Schedule(seed, coverage, kind).run();
  }
  return coverage;
}

TEST(Simulation, NoPauseSlownessOrChangeOfLeaderCostsTheBoundOrTheJob) {
  EXPECT_GT(run_schedules(Kind::kLittleOver).commands[pb::Request::kAwaitRange], 100U);
}

TEST(Simulation, KeysThatLeaveNothingOverCostNeitherTheJobNorTheBound) {
  EXPECT_GT(run_schedules(Kind::kNothingOver).commands[pb::Request::kAwaitRange], 100U);
}

TEST(Simulation, NoScheduleOfFaultsCostsAnAnswer) {
  Coverage coverage = run_schedules(Kind::kKills);
  for (const int kind :
       {pb::Request::kProtect, pb::Request::kRebuild, pb::Request::kCopyFile, pb::Request::kCancel}) {
    EXPECT_GT(coverage.commands[kind], 100U) << "the schedules no longer lead to request " << kind;
  }
  EXPECT_GT(coverage.commits_among_faults, 100U);
  EXPECT_GT(coverage.deletions, 100U);
}

}  // namespace
}  // namespace prefixsort
