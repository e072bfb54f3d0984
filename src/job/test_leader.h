#pragma once

#include <chrono>
#include <numeric>

#include "catalog/cluster_file.h"
#include "exchange/sampling.h"
#include "job/job_machine.h"
#include "job/replica_repairer.h"
#include "job/tally.h"
#include "job/test_nodes.h"
#include "protocol/timing.h"

namespace prefixsort {

// What outlives a leader.
struct SimulatedCatalog {
  NodeId leader = kNoNode;  // if set, that node has no memory for ranges
  pb::JobRecord record;
  pb::Dataset dataset;
  std::optional<pb::Plan> plan;
  std::optional<pb::Manifest> manifest;
  std::set<NodeId> drained;
  std::set<NodeId> crashed;
  uint64_t epoch = 0;
  std::string failure;
};

// One leader's term. It drives the real JobMachine and Custodian as leader/ does: it learns of files only
// from inventories, and of a silent node only after the real time limit.
class SimulatedLeader : public std::enable_shared_from_this<SimulatedLeader> {
 public:
  struct Hooks {
    std::function<pb::Plan(const SourceSet&)> make_plan;
    std::function<void(const NodeCommand&)> commanded = [](const NodeCommand&) {};
    std::function<void()> committed = [] {};
    // Must call `order` once.
    std::function<void(const std::function<void()>& order)> deleting = [](const auto& order) { order(); };
  };
  static constexpr int64_t kTickMs = 100;

  SimulatedLeader(Timeline& time, SimulatedNodes& nodes, SimulatedCatalog& catalog, Hooks hooks)
      : time_(time), nodes_(nodes), catalog_(catalog), hooks_(std::move(hooks)), members_(nodes.size()) {
    for (NodeId node = 0; node < nodes.size(); ++node) {
      world_.nodes.push_back({fmt::format("n{}", node), nodes.machine_of(node)});
    }
    follow_drains();
    ++catalog.epoch;
  }

  void start() {
    for (NodeId node = 0; node < nodes_.size(); ++node) hear(node);
    if (catalog_.manifest) {
      start_repairer();
    } else {
      machine_.emplace(JobSetting{catalog_.record,
                                  {{catalog_.record.chunks_job(), catalog_.dataset, &chunks_}},
                                  catalog_.epoch,
                                  3,
                                  world_,
                                  files_,
                                  0,
                                  catalog_.leader,
                                  0,
                                  0,
                                  catalog_.epoch > 1,
                                  catalog_.crashed});
      pb::JobInput input;
      for (NodeId node = 0; node < nodes_.size(); ++node) input.add_listings()->set_node(node);
      machine_->set_input(input);
      if (catalog_.plan) machine_->set_plan(*catalog_.plan);
      nodes_.ask_funds = [self = weak_from_this()](uint64_t attempt, uint64_t bytes) {
        const auto leader = self.lock();
        return leader && leader->machine_ && leader->machine_->extend(attempt, bytes);
      };
    }
    tick(0);
  }
  void follow_drains() {
    ClusterFile cluster;
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      world_.nodes[node].drained = catalog_.drained.contains(node);
      cluster.nodes.push_back(
          {.machine = std::to_string(nodes_.machine_of(node)), .drained = world_.nodes[node].drained});
    }
    world_.copy_sets = CopySets(cluster);
    ++world_.version;
  }

  const World& world() const { return world_; }
  const std::optional<JobMachine>& machine() const { return machine_; }
  std::optional<JobMachine>& machine() { return machine_; }
  const JobFiles& files() const { return files_; }
  bool ordered_deleted(NodeId node, const FileKey& file) const {
    return members_[node].doomed.contains(file);
  }
  bool knows_life(NodeId node) const { return members_[node].life == nodes_[node].life; }
  bool at_rest() { return repairer_ && repairer_->idle() && repairer_->health().at_risk == 0; }
  bool mirrored() { return at_rest() && repairer_->mirrored(); }
  double busy_seconds() const { return busy_.count(); }  // real time, inside the product's code

 private:
  struct Member {
    uint64_t life = 0;
    int64_t heard_ms = 0;
    std::set<FileKey> listed;
    std::set<FileKey> doomed;
    std::map<uint64_t, NodeCommand> calls;  // by number; without their requests
  };

  template <typename Work>
  void timed(const Work& work) {
    const auto start = std::chrono::steady_clock::now();
    work();
    busy_ += std::chrono::steady_clock::now() - start;
  }
  // The event is dropped if the term has ended by then.
  template <typename Event>
  auto in_term(Event event) {
    return [self = weak_from_this(), event](const auto&... arguments) {
      if (const auto alive = self.lock()) event(arguments...);
    };
  }

  void tick(size_t number) {
    const auto ticks = static_cast<size_t>(heartbeat_gap_ms(nodes_.size()) / kTickMs);
    for (auto node = static_cast<NodeId>(number % ticks); node < nodes_.size(); node += ticks) hear(node);
    advance();
    time_.after(kTickMs, in_term([=, this] { tick(number + 1); }));
  }

  void hear(NodeId node) {
    Member& member = members_[node];
    world_.nodes[node].overdue = time_.now_ms() - member.heard_ms > overdue_limit_ms(nodes_.size());
    if (!nodes_[node].answers()) {
      if (time_.now_ms() - member.heard_ms > silence_limit_ms(nodes_.size())) lose(node);
      return;
    }
    if (std::exchange(member.life, nodes_[node].life) != nodes_[node].life) lose(node);
    member.heard_ms = time_.now_ms();
    world_.nodes[node].waiting_on = nodes_.take_waiting_on(node);
    world_.nodes[node].cut_from = nodes_.take_cut_from(node);
    world_.nodes[node].started_ms = nodes_[node].started_ms;
    if (!world_.up(node)) list_everything(node);
    for (const FileKey& file : std::exchange(member.doomed, {})) nodes_.erase(node, file);
    if (member.calls.empty()) list_changes(node);
  }

  void list(NodeId node, const FileKey& file, bool held) {
    JobFiles& files = std::get<0>(file) == kSimulatedJob ? files_ : chunks_;
    if (held) {
      members_[node].listed.insert(file);
      timed([&] { files.add(node, nodes_[node].disk.at(file)); });
    } else if (members_[node].listed.erase(file) > 0) {
      timed([&] { files.remove(node, to_name(file)); });
    }
  }
  void list_changes(NodeId node) {
    for (const FileKey& file : nodes_.take_changes(node)) list(node, file, nodes_[node].disk.contains(file));
  }
  void list_everything(NodeId node) {
    nodes_.detach(node);
    if (catalog_.manifest) nodes_.cancel_all(node);
    nodes_.take_changes(node);
    members_[node].doomed.clear();
    for (const FileKey& file : std::set(members_[node].listed)) list(node, file, false);
    for (const auto& [file, info] : nodes_[node].disk) list(node, file, true);
    world_.nodes[node].up = true;
    ++world_.version;
  }

  void lose(NodeId node) {
    if (!std::exchange(world_.nodes[node].up, false)) return;
    ++world_.version;
    for (const auto& [number, call] : members_[node].calls) {
      const Outcome outcome{call.task, Error(Fault::kUnreachable, "declared lost"), call.target};
      time_.after(0, in_term([=, this, number = number] { answered(node, number, outcome); }));
    }
    NodeCommand cancel;
    cancel.request.mutable_cancel()->add_down(node);
    for (cancel.node = 0; cancel.node < nodes_.size(); ++cancel.node) {
      if (world_.up(cancel.node) && nodes_[cancel.node].answers() && !members_[cancel.node].calls.empty())
        send(cancel);
    }
  }

  // Calls `done` once each of the nodes has listed its changes, or is declared lost.
  void refresh(const std::vector<NodeId>& involved, const std::function<void()>& done) {
    std::vector<NodeId> silent;
    for (const NodeId node : involved) {
      if (!world_.up(node)) continue;
      if (!nodes_[node].alive || !knows_life(node)) {
        lose(node);
      } else if (nodes_[node].paused) {
        silent.push_back(node);
      } else {
        list_changes(node);
      }
    }
    if (silent.empty()) done();
    if (!silent.empty()) time_.after(50, in_term([=, this] { refresh(silent, done); }));
  }

  void send(const NodeCommand& command) {
    hooks_.commanded(command);
    const uint64_t number = ++last_call_;
    if (command.task != 0) {
      members_[command.node].calls[number] = {
          command.task, command.node, {}, command.counter, command.target};
    }
    nodes_.run(command, in_term([=, this, node = command.node](const Outcome& outcome) {
                 answered(node, number, outcome);
               }));
  }

  void answered(NodeId node, uint64_t number, const Outcome& outcome) {
    const auto call = members_[node].calls.extract(number);
    if (!call) return;
    const bool of_repairer = number > last_call_of_job_;
    if (machine_) timed([&] { machine_->task_returned(outcome.task); });
    if (machine_) advance();
    refresh({node, call.mapped().target, outcome.culprit}, [=, this] {
      timed([&] {
        if (machine_) machine_->task_settled(outcome, time_.now_ms());
        if (repairer_ && of_repairer) repairer_->settle(outcome, time_.now_ms());
      });
      advance();
    });
  }

  void advance() {
    std::vector<NodeCommand> commands;
    timed([&] {
      commands = repairer_ ? repairer_->advance(time_.now_ms(), ReplicaRepairer::RepairLevel::kFull)
                           : machine_->advance(time_.now_ms());
    });
    for (const NodeCommand& command : commands) send(command);
    if (repairer_) {
      delete_garbage();
      return;
    }
    catalog_.failure = machine_->failure();
    catalog_.crashed = machine_->crashed(false);
    if (machine_->wants_plan() && !std::exchange(planning_, true)) {
      if (!catalog_.plan)
        machine_->set_plan(catalog_.plan.emplace(hooks_.make_plan(*machine_->plan_basis())));
      time_.after(30, in_term([this] {
                    if (machine_) machine_->plan_is_shared(catalog_.epoch);
                  }));
    }
    if (machine_->can_commit() && !std::exchange(confirming_, true)) {
      std::vector<NodeId> everyone(nodes_.size());
      std::iota(everyone.begin(), everyone.end(), 0);
      time_.after(5, in_term([=, this] { refresh(everyone, [this] { commit(); }); }));
    }
  }

  void commit() {
    advance();
    confirming_ = false;
    if (!machine_->can_commit()) return;
    timed([&] {
      const Scheduler& scheduler = *machine_->scheduler();
      catalog_.manifest = tally(files_, scheduler.winners(), scheduler.splitters()).manifest;
    });
    hooks_.committed();
    machine_.reset();
    files_.abridge();
    last_call_of_job_ = last_call_;
    for (NodeId node = 0; node < nodes_.size(); ++node) {
      if (nodes_[node].answers()) nodes_.cancel_all(node);
    }
    start_repairer();
  }

  void start_repairer() {
    repairer_.emplace(
        ReplicaRepairer::Subject{catalog_.record, *catalog_.manifest, KeyList(catalog_.plan->splitters())},
        world_, files_);
  }

  void delete_garbage() {
    std::vector<PlacedFile> garbage;
    timed([&] { garbage = repairer_->take_garbage(); });
    if (garbage.empty()) return;
    hooks_.deleting([&] {
      for (const auto& [node, name] : garbage) {
        list(node, to_key(name), false);
        members_[node].doomed.insert(to_key(name));
      }
    });
  }

  Timeline& time_;
  SimulatedNodes& nodes_;
  SimulatedCatalog& catalog_;
  Hooks hooks_;
  std::vector<Member> members_;
  World world_;
  JobFiles files_;
  JobFiles chunks_;
  std::optional<JobMachine> machine_;
  std::optional<ReplicaRepairer> repairer_;
  uint64_t last_call_ = 0;
  uint64_t last_call_of_job_ = 0;
  bool planning_ = false;
  bool confirming_ = false;
  std::chrono::duration<double> busy_{};
};

// A plan of that many ranges, from an even sample.
inline pb::Plan even_plan(uint64_t ranges, uint64_t splitter_bytes) {
  KeyList sample;
  for (uint64_t number = 0; number < 16 * ranges; ++number) sample.add(fmt::format("{:016x}", number), 1);
  return choose_splitters(sample, ranges, splitter_bytes);
}

}  // namespace prefixsort
