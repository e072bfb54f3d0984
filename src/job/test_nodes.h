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
    std::erase_if(nodes_[node].disk, [](const auto& file) {
      return file.second.has_source() && !file.second.source().durable();
    });
    end_tasks(node, Fault::kUnreachable, [](const Task&) { return true; });
  }
  // For good. Pulls across the link fail once the network has given it up.
  void cut(NodeId one, NodeId other) {
    cut_from_[one] = other;
    cut_from_[other] = one;
  }
  // From now on, a range's keys earn only what it spends.
  void leave_nothing_over() { thrifty_ = true; }
  void cancel_all(NodeId node) {
    end_tasks(node, Fault::kCancelled, [](const Task&) { return true; });
  }

  void run(const NodeCommand& command, Done done) {
    if (command.request.has_cancel()) {
      cancel(command.node, command.request.cancel());
      return;
    }
    const auto task = std::make_shared<Task>(command, std::move(done));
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

  // Returns how long the task's first stage takes.
  int64_t begin(Task& task) {
    const pb::Request& request = task.command.request;
    task.id = request.sort_splits().source() | request.run_range().attempt() | request.protect().attempt() |
              request.copy_file().name().id() | request.rebuild().attempt();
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
    if (!node.alive) {
      end(task, Fault::kUnreachable);
    } else if (node.paused || (task->pulling == nullptr && target != kNoNode && nodes_[target].paused)) {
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
    if (const auto cut = cut_from_.find(task->command.node); cut != cut_from_.end()) {
      time_.after(silence_limit_ms(size()), [=, this, peer = cut->second] {
        if (!task->ended) end(task, Fault::kUnreachable, peer);
      });
      return;
    }
    const uint64_t source = obstacle(*task->pulling);
    const NodeId origin = origin_of(source);
    if (source != 0 && (!nodes_[origin].alive || find(origin, name(pb::KIND_SOURCE, source)) == nullptr)) {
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
    // The shares of web URLs.
    metadata.set_front_coded_bytes(totals.bytes / 3 * 2);
    metadata.set_prefix_credit(totals.bytes / 3);
    metadata.set_files(1);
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
    metadata.set_prefix_sum(costs_.split_bytes * (thrifty_ ? 2 : 15) / 15);
    metadata.set_sort_bytes(costs_.split_bytes / 4);
    if (run.has_recovery_target())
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
    if (!nodes_[node].answers()) return;
    end_tasks(node, Fault::kCancelled, [&](const Task& task) {
      const auto needs = [&](NodeId peer) {
        if (task.pulling == nullptr) return task.command.target == peer;
        return std::ranges::any_of(*task.pulling, [&](uint64_t source) { return origin_of(source) == peer; });
      };
      return std::ranges::count(order.tasks(), task.id) > 0 || std::ranges::any_of(order.needing(), needs);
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
    if (command.request.has_run_range()) {
      const bool had_tails = task->pulling == nullptr && !command.request.run_range().funds().race();
      outcome.spending.set_sort_bytes(costs_.split_bytes / 4);
      outcome.spending.set_tail_bytes(had_tails ? costs_.split_bytes / 2 : 0);
      outcome.spending.set_recovery_bytes(fault ? 0 : costs_.split_bytes / 16);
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
  bool thrifty_ = false;
  uint64_t last_serial_ = 0;
  // Ten thousand sources are too many to go through for every task.
  std::map<Ids, Ids> source_sets_;
  std::set<Ids> uncovered_;
  std::map<const Ids*, uint64_t> obstacles_;
  std::map<const Ids*, std::map<uint32_t, Ids>> neighbours_;
};

}  // namespace prefixsort
