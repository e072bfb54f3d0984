#pragma once

#include <list>
#include <memory>
#include <set>

#include "job/test_timeline.h"
#include "job/world.h"
#include "protocol/ids.h"
#include "protocol/timing.h"

namespace prefixsort {

constexpr uint64_t kSimulatedJob = 77;
using Disk = std::map<FileKey, pb::FileInfo>;

// Nodes that carry out the leader's commands on notes instead of keys.
class SimulatedNodes {
 public:
  // Each task takes from 3/4 to 5/4 of its time here.
  struct Costs {
    uint64_t split_bytes = 1 << 20;
    int64_t split_ms = 0;
    int64_t range_ms = 0;
    int64_t protect_ms = 0;
    int64_t copy_ms = 0;
    int64_t sync_ms = 0;
  };
  using Done = std::function<void(const Outcome&)>;
  struct Task {
    NodeCommand command;
    Done done;
    uint64_t id = 0;
    const Ids* pulling = nullptr;  // the sources that it has yet to hear from
    bool ended = false;
    // Of an attempt at a range:
    bool suspended = false;
    bool has_heads = false;
    uint64_t granted_bytes = 0;
    uint64_t sort_bytes = 0;
  };
  struct Node {
    bool alive = true;
    bool paused = false;
    bool slow = false;
    unsigned tasks_to_fail = 0;
    unsigned pulls_to_fail = 0;       // as they begin, whatever other tasks the node has
    unsigned tasks_to_fail_late = 0;  // once they have pulled
    uint64_t life = 1;
    Disk disk;
    std::set<FileKey> changed;  // since the leader last asked
    NodeId waiting_on = kNoNode;
    NodeId cut_from = kNoNode;
    int64_t started_ms = INT64_MIN;
    std::list<std::shared_ptr<Task>> tasks;

    bool answers() const { return alive && !paused; }
  };

  SimulatedNodes(Timeline& time, size_t count, uint32_t machines, Costs costs)
      : time_(time), machines_(machines), costs_(costs), nodes_(count) {}

  size_t size() const { return nodes_.size(); }
  uint32_t machines() const { return machines_; }
  uint32_t machine_of(NodeId node) const { return node % machines_; }
  const Node& operator[](NodeId node) const { return nodes_[node]; }
  Node& alter(NodeId node) {
    obstacles_.clear();
    return nodes_[node];
  }
  std::set<FileKey> take_changes(NodeId node) { return std::exchange(nodes_[node].changed, {}); }
  NodeId take_waiting_on(NodeId node) { return std::exchange(nodes_[node].waiting_on, kNoNode); }
  NodeId take_cut_from(NodeId node) { return std::exchange(nodes_[node].cut_from, kNoNode); }
  // The truth, for all lives of all nodes: what attempts have sent for sorting, and a range's part of D.
  uint64_t sort_bytes() const { return sort_bytes_; }
  uint64_t prefix_sum() const { return costs_.split_bytes * prefix_sixtieths_ / 60; }
  uint64_t credit_bytes_per_split = 0;
  // Asks the leader to add to an attempt's allowance.
  std::function<bool(uint64_t attempt, uint64_t bytes)> ask_funds;

  void store(NodeId node, const pb::FileName& name, pb::FileInfo info) {
    *info.mutable_name() = name;
    nodes_[node].disk[to_key(name)] = std::move(info);
    nodes_[node].changed.insert(to_key(name));
  }
  void erase(NodeId node, const FileKey& file) {
    if (alter(node).disk.erase(file) > 0) nodes_[node].changed.insert(file);
  }

  // A power cut: runs that were never synced are gone.
  void kill(NodeId node) {
    alter(node).alive = false;
    ++nodes_[node].life;
    nodes_[node].started_ms = time_.now_ms() + 1;
    std::erase_if(nodes_[node].disk, [](const auto& file) {
      return file.second.has_source() && !file.second.source().durable();
    });
    end_tasks(node, Fault::kUnreachable, [](const Task&) { return true; });
  }
  void cut(NodeId one, NodeId other) {
    cut_from_[one] = other;
    cut_from_[other] = one;
  }
  void mend_cuts() { cut_from_.clear(); }
  // From now on, a range's keys earn only what it spends.
  void leave_nothing_over() { prefix_sixtieths_ = 8; }
  // Or half as much again. Random keys, the worst that have been measured, leave more.
  void leave_little_over() { prefix_sixtieths_ = 12; }
  void cancel_all(NodeId node) {
    end_tasks(node, Fault::kCancelled, [](const Task&) { return true; });
  }
  // As when a leader asks for the whole inventory.
  void detach(NodeId node) {
    for (const Shared& task : nodes_[node].tasks) task->suspended = task->command.request.has_run_range();
    end_tasks(node, Fault::kCancelled, [](const Task& task) { return !task.suspended; });
  }

  void run(const NodeCommand& command, Done done) {
    const pb::Request& request = command.request;
    if (request.has_audit()) fenced_ = to_ids(request.audit().down());
    if (request.has_cancel() || request.has_audit() || request.has_await_range())
      return answer(command, done);
    const auto task = std::make_shared<Task>(command, std::move(done));
    task->granted_bytes = funds_of(*task).allowance_bytes();
    nodes_[command.node].tasks.push_back(task);
    later(task, nodes_[command.node].alive ? begin(*task) : 0);
  }

 private:
  using Shared = std::shared_ptr<Task>;
  static pb::FileName name(pb::Kind kind, uint64_t id, uint64_t serial = 0) {
    return file_name(kSimulatedJob, kind, id, serial);
  }
  const pb::FileInfo* find(NodeId node, const pb::FileName& file) const {
    const auto found = nodes_[node].disk.find(to_key(file));
    return found == nodes_[node].disk.end() ? nullptr : &found->second;
  }

  static const pb::Funds& funds_of(const Task& task) {
    const pb::Request& request = task.command.request;
    return request.has_run_range() ? request.run_range().funds() : request.gather_range().funds();
  }

  // For the commands that take no time.
  void answer(const NodeCommand& command, const Done& done) {
    const Node& node = nodes_[command.node];
    if (node.alive && node.paused) return time_.after(50, [=, this] { answer(command, done); });
    const pb::Request& request = command.request;
    Outcome outcome{command.task};
    if (!node.alive) {
      outcome.error = Error(Fault::kUnreachable, "refused");
    } else if (request.has_cancel()) {
      cancel(command.node, request.cancel());
    } else if (request.has_audit()) {
      outcome.audit = audit(command.node, request.audit());
    } else {
      const auto found = std::ranges::find_if(node.tasks, [&](const Shared& task) {
        return task->command.request.run_range().attempt() == request.await_range();
      });
      if (found != node.tasks.end()) {
        (*found)->suspended = false;
        (*found)->done = done;
        (*found)->command.task = command.task;
        return;
      }
      outcome.error = Error(Fault::kMissing, "it has ended");
    }
    time_.after(1, [=] { done(outcome); });
  }

  pb::AuditReply audit(NodeId node, const pb::Audit& request) {
    const Ids down = to_ids(request.down());
    pb::AuditReply reply;
    NodeId first = 0;
    while (std::ranges::binary_search(down, first)) ++first;
    if (request.counts()) {
      reply.set_sort_bytes(node == first ? sort_bytes_ : 0);
      return reply;
    }
    for (const Shared& task : nodes_[node].tasks) {
      if (!task->command.request.has_run_range()) continue;
      pb::RunningAttempt& running = *reply.add_running();
      running.set_attempt(task->id);
      running.set_range(task->command.request.run_range().range());
      running.set_prepaid(funds_of(*task).prepaid());
      running.set_granted_bytes(funds_of(*task).prepaid() ? task->granted_bytes : 0);
      running.set_certain_bytes(task->sort_bytes);
    }
    return reply;
  }

  // An attempt's heads all cross at its first step, so one that is stopped later has wasted the most.
  bool fetch_heads(Task& task) {
    if (task.has_heads || !task.command.request.has_run_range()) return true;
    task.suspended |= std::ranges::binary_search(fenced_, task.command.node);
    if (task.suspended) return false;
    const uint64_t bytes = costs_.split_bytes / 4;
    if (funds_of(task).prepaid() && task.granted_bytes < bytes) {
      if (!ask_funds(task.id, bytes - task.granted_bytes)) return false;
      task.granted_bytes = bytes;
    }
    sort_bytes_ += task.sort_bytes = bytes;
    return task.has_heads = true;
  }

  // Returns how long the task's first stage takes.
  int64_t begin(Task& task) {
    const pb::Request& request = task.command.request;
    task.id = request.sort_splits().source() | request.run_range().attempt() | request.protect().attempt() |
              request.copy_file().name().id() | request.rebuild().attempt() |
              request.gather_range().attempt();
    if (request.has_sort_splits())
      return costs_.split_ms * std::ssize(to_ids(request.sort_splits().splits()));
    if (request.has_run_range()) {
      const auto& stretches = request.run_range().source_set().stretches();
      Ids& source_set = source_sets_[Ids(stretches.begin(), stretches.end())];
      if (source_set.empty()) source_set = to_ids(request.run_range().source_set());
      task.pulling = &source_set;
    } else if (const auto recovery_files = recovery_files_on(task.command.node, task.id);
               request.has_rebuild() && !recovery_files.empty()) {
      Ids sources = to_ids(recovery_files.front()->segment().source_set());
      for (const pb::FileInfo* recovery : recovery_files) {
        for (const uint64_t covered : to_ids(recovery->covers())) std::erase(sources, covered);
      }
      task.pulling = &*uncovered_.insert(std::move(sources)).first;
    }
    if (task.pulling != nullptr) return costs_.range_ms;
    if (request.has_gather_range()) return costs_.range_ms;
    if (request.has_sync_source()) return costs_.sync_ms;
    return request.has_copy_file() ? costs_.copy_ms : costs_.protect_ms;
  }

  std::vector<const pb::FileInfo*> recovery_files_on(NodeId node, uint64_t attempt) const {
    std::vector<const pb::FileInfo*> recovery_files;
    const Disk& disk = nodes_[node].disk;
    const auto end = disk.lower_bound(to_key(name(pb::KIND_RECOVERY, attempt + 1)));
    for (auto at = disk.lower_bound(to_key(name(pb::KIND_RECOVERY, attempt))); at != end; ++at) {
      recovery_files.push_back(&at->second);
    }
    return recovery_files;
  }

  void later(const Shared& task, int64_t usual_ms) {
    const int64_t slowness = nodes_[task->command.node].slow ? 10 : 1;
    time_.after(1 + (slowness * time_.between_ms(usual_ms * 3 / 4, usual_ms * 5 / 4)),
                [=, this] { resume(task); });
  }

  void resume(const Shared& task) {
    if (task->ended) return;
    Node& node = nodes_[task->command.node];
    const NodeId target = task->command.target;
    const bool awaits_target =
        target != kNoNode && nodes_[target].paused && !task->command.request.has_run_range();
    if (!node.alive) {
      end(task, Fault::kUnreachable);
    } else if (node.paused || awaits_target || !fetch_heads(*task)) {
      later(task, 50);
    } else if (node.tasks_to_fail > 0) {
      --node.tasks_to_fail;
      end(task, Fault::kDisk);
    } else if (task->pulling != nullptr && node.pulls_to_fail > 0) {
      --node.pulls_to_fail;
      end(task, Fault::kDisk);
    } else if (task->pulling != nullptr) {
      pull(task);
    } else if (node.tasks_to_fail_late > 0) {
      --node.tasks_to_fail_late;
      end(task, Fault::kDisk);
    } else {
      end(task, finish(task->command));
    }
  }

  // The source that is worst off: gone, paused or slow. 0 if all are well.
  uint64_t obstacle(const Ids& sources) {
    const auto [entry, fresh] = obstacles_.try_emplace(&sources, 0);
    for (size_t at = 0; fresh && at < sources.size(); ++at) {
      const NodeId origin = origin_of(sources[at]);
      if (!nodes_[origin].alive || find(origin, name(pb::KIND_SOURCE, sources[at])) == nullptr) {
        return entry->second = sources[at];
      }
      if (nodes_[origin].paused || (nodes_[origin].slow && entry->second == 0)) entry->second = sources[at];
    }
    return entry->second;
  }

  void pull(const Shared& task) {
    const pb::Request& request = task->command.request;
    const bool patient = request.has_run_range() && !request.run_range().race();
    if (const auto cut = cut_from_.find(task->command.node); cut != cut_from_.end()) {
      nodes_[task->command.node].cut_from = cut->second;
      if (patient) return later(task, 50);
      time_.after(silence_limit_ms(size()), [=, this, peer = cut->second] {
        if (!task->ended) end(task, Fault::kUnreachable, peer);
      });
      return;
    }
    const uint64_t source = obstacle(*task->pulling);
    const NodeId origin = origin_of(source);
    if (source != 0 && patient && !nodes_[origin].alive) {
      nodes_[task->command.node].cut_from = origin;
      later(task, 50);
    } else if (source != 0 &&
               (!nodes_[origin].alive || find(origin, name(pb::KIND_SOURCE, source)) == nullptr)) {
      end(task, nodes_[origin].alive ? Fault::kMissing : Fault::kUnreachable, origin);
    } else if (source != 0 && (nodes_[origin].paused || time_.below(30) != 0)) {
      nodes_[task->command.node].waiting_on = origin;
      later(task, costs_.range_ms / 3);
    } else {
      task->pulling = nullptr;
      later(task, costs_.range_ms / 8);
    }
  }

  std::optional<Fault> finish(const NodeCommand& command) {
    const pb::Request& request = command.request;
    if (request.has_sort_splits()) return sort(command.node, request.sort_splits());
    if (request.has_gather_range()) return std::nullopt;
    if (request.has_run_range()) return finish_range(command, request.run_range());
    if (request.has_rebuild()) {
      const auto recovery_files = recovery_files_on(command.node, request.rebuild().attempt());
      if (recovery_files.empty()) return Fault::kMissing;
      store(command.node, name(pb::KIND_SEGMENT, request.rebuild().attempt()), *recovery_files.front());
      return std::nullopt;
    }
    const pb::FileName file = request.has_sync_source() ? request.sync_source()
                              : request.has_protect()   ? name(pb::KIND_SEGMENT, request.protect().attempt())
                                                        : request.copy_file().name();
    if (find(command.node, file) == nullptr) return Fault::kMissing;
    pb::FileInfo info = *find(command.node, file);
    if (request.has_protect()) return send_recovery(command.target, info, request.protect().sources());
    if (request.has_sync_source()) info.mutable_source()->set_durable(true);
    const NodeId target = request.has_sync_source() ? command.node : command.target;
    if (!nodes_[target].alive) return Fault::kUnreachable;
    store(target, file, std::move(info));
    return std::nullopt;
  }

  std::optional<Fault> sort(NodeId node, const pb::SortSplits& command) {
    for (const uint64_t chunk : to_ids(command.chunks())) {
      if (find(node, file_name(command.chunks_job(), pb::KIND_CHUNK, chunk)) == nullptr)
        return Fault::kMissing;
    }
    pb::FileInfo info;
    pb::SourceMetadata& metadata = *info.mutable_source();
    *metadata.mutable_splits() = command.splits();
    Totals totals;
    for (const uint64_t split : to_ids(command.splits())) {
      totals += {1, costs_.split_bytes, checksum({}, split)};
    }
    *metadata.mutable_input()->mutable_totals() = to_message(totals);
    metadata.set_front_coded_bytes(prefix_sixtieths_ < 60 ? 2 * totals.bytes : totals.bytes / 3 * 2);
    metadata.set_files(1);
    metadata.set_prefix_credit(credit_bytes_per_split * totals.keys);
    store(node, name(pb::KIND_SOURCE, command.source()), std::move(info));
    return std::nullopt;
  }

  std::optional<Fault> finish_range(const NodeCommand& command, const pb::RunRange& run) {
    pb::FileInfo info;
    *info.mutable_name() = name(pb::KIND_SEGMENT, run.attempt());
    pb::SegmentMetadata& metadata = *info.mutable_segment();
    metadata.set_range(run.range());
    *metadata.mutable_source_set() = run.source_set();
    *metadata.mutable_input() = run.input();
    if (run.range() == 0) *metadata.mutable_read() = run.input().totals();
    metadata.set_parts(1);
    metadata.set_prefix_sum(prefix_sum());
    metadata.set_sort_bytes(costs_.split_bytes / 4);
    if (run.has_recovery_target() && !nodes_[run.recovery_target()].paused)
      send_recovery(run.recovery_target(), info, to_id_set(neighbours(command.node, run)));
    store(command.node, info.name(), info);
    return std::nullopt;
  }

  Ids neighbours(NodeId owner, const pb::RunRange& run) {
    const Ids& source_set =
        source_sets_.at(Ids(run.source_set().stretches().begin(), run.source_set().stretches().end()));
    auto& by_machine = neighbours_[&source_set];
    for (size_t at = by_machine.empty() ? 0 : source_set.size(); at < source_set.size(); ++at) {
      by_machine[machine_of(origin_of(source_set[at]))].push_back(source_set[at]);
    }
    return by_machine[machine_of(owner)];
  }

  std::optional<Fault> send_recovery(NodeId target, pb::FileInfo segment, const pb::IdSet& covers) {
    if (!nodes_[target].alive) return Fault::kUnreachable;
    *segment.mutable_covers() = covers;
    const pb::FileName file = name(pb::KIND_RECOVERY, segment.name().id(), ++last_serial_);
    store(target, file, std::move(segment));
    return std::nullopt;
  }

  void cancel(NodeId node, const pb::Cancel& order) {
    end_tasks(node, Fault::kCancelled, [&](const Task& task) {
      const auto needs = [&](NodeId peer) {
        // An attempt keeps its segment even if it cannot send its recovery file.
        if (task.pulling == nullptr)
          return task.command.target == peer && !task.command.request.has_run_range();
        return std::ranges::any_of(*task.pulling, [&](uint64_t source) { return origin_of(source) == peer; });
      };
      const pb::RunRange& run = task.command.request.run_range();
      const bool patient = task.pulling != nullptr && run.attempt() != 0 && !run.race();
      return std::ranges::count(order.tasks(), task.id) > 0 || std::ranges::any_of(order.needing(), needs) ||
             (!patient && std::ranges::any_of(order.down(), needs));
    });
  }

  void end_tasks(NodeId node, Fault fault, const std::function<bool(const Task&)>& chosen) {
    for (const Shared& task : std::list(nodes_[node].tasks)) {
      if (chosen(*task)) end(task, fault);
    }
  }

  void end(const Shared& task, std::optional<Fault> fault, NodeId origin = kNoNode) {
    const NodeCommand& command = task->command;
    task->ended = true;
    nodes_[command.node].tasks.remove(task);
    Outcome outcome{command.task};
    const bool of_range = command.request.has_run_range() || command.request.has_gather_range();
    if (of_range && nodes_[command.node].alive) {
      pb::Spending& spending = outcome.spending.emplace();
      spending.set_sort_bytes(task->sort_bytes);
      spending.set_certain_bytes(task->sort_bytes);
      spending.set_copy_bytes(task->pulling == nullptr ? costs_.split_bytes / 2 : 0);
    }
    if (fault) {
      outcome.error = Error(*fault, fmt::format("fault {} on n{}", static_cast<int>(*fault), command.node));
      outcome.culprit = command.request.has_run_range() ? origin : command.target;
    }
    time_.after(1, [done = std::move(task->done), outcome] { done(outcome); });
  }

  Timeline& time_;
  uint32_t machines_;
  Costs costs_;
  std::vector<Node> nodes_;
  std::map<NodeId, NodeId> cut_from_;
  Ids fenced_;
  uint64_t sort_bytes_ = 0;
  uint64_t prefix_sixtieths_ = 60;  // of a split's bytes
  uint64_t last_serial_ = 0;
  // Ten thousand sources are too many to go through for every task.
  std::map<Ids, Ids> source_sets_;
  std::set<Ids> uncovered_;
  std::map<const Ids*, uint64_t> obstacles_;
  std::map<const Ids*, std::map<uint32_t, Ids>> neighbours_;
};

}  // namespace prefixsort
