#include <cmath>

#include "protocol/segment_names.h"
#include "protocol/source_news.h"
#include "protocol/timing.h"
#include "simulation/nodes.h"

namespace prefixsort {
namespace {

// Splits are equal, but the first also has what is left over.
Totals totals_of_split(const Totals& all, uint64_t splits, uint64_t split) {
  const Totals share = all.keys < splits ? Totals() : Totals{all.keys / splits, all.bytes / splits, 1};
  if (split != 0) return share;
  const uint64_t others = splits - 1;
  return {all.keys - (others * share.keys), all.bytes - (others * share.bytes),
          all.digest - (others * share.digest)};
}

}  // namespace

const pb::Funds& SimulatedNodes::funds_of(const Task& task) { return task.request.run_range().funds(); }

void SimulatedNodes::start(const Shared& task) {
  const pb::Request& request = task->request;
  const pb::RunRange& run = request.run_range();
  task->id = request.sort_splits().source() | run.attempt() | request.protect().attempt() |
             request.copy_file().name().id() | request.rebuild().attempt();
  if (run.has_recovery_target()) task->target = run.recovery_target();
  if (request.has_protect()) task->target = request.protect().target();
  if (request.has_copy_file()) task->target = request.copy_file().target();
  if (request.has_run_range()) nodes_[task->node].plan_epochs[task->job] = run.plan_epoch();
  task->granted_bytes = funds_of(*task).allowance_bytes();
  nodes_[task->node].tasks.push_back(task);
  later(task, begin(*task));
}

// Leaves the command only the splits that its source is to have.
Ids SimulatedNodes::cut_stage(pb::SortSplits& command) {
  Ids splits = to_ids(command.splits());
  if (command.stage_splits() > 0)
    splits.resize(std::min<size_t>(splits.size(), command.stage_splits() << (time_.below(8) / 3)));
  *command.mutable_splits() = to_id_set(splits);
  return splits;
}

// Returns how long the task's first step takes.
int64_t SimulatedNodes::begin(Task& task) {
  const pb::Request& request = task.request;
  if (request.has_sort_splits())
    return costs_.split_ms * std::ssize(cut_stage(*task.request.mutable_sort_splits()));
  if (request.has_run_range()) {
    task.pulling = &source_set_of(task);
    if (request.run_range().awaits_sources()) task.due_share = share_of(task.job, *task.pulling);
  } else if (const auto recovery_files = recovery_files_of(task);
             request.has_rebuild() && !recovery_files.empty()) {
    Ids sources = to_ids(recovery_files.front()->segment().source_set());
    for (const pb::FileInfo* recovery : recovery_files) {
      for (const uint64_t covered : to_ids(recovery->covers())) std::erase(sources, covered);
    }
    task.pulling = &*jobs_.at(task.job).uncovered.insert(std::move(sources)).first;
  }
  if (task.pulling != nullptr) return costs_.range_ms;
  if (request.has_sync_source()) return costs_.sync_ms;
  return request.has_copy_file() ? costs_.copy_ms : costs_.protect_ms;
}

const Ids& SimulatedNodes::source_set_of(const Task& task) {
  const pb::IdSet& set = task.request.run_range().source_set();
  Ids& sources = jobs_.at(task.job).source_sets[Ids(set.stretches().begin(), set.stretches().end())];
  if (sources.empty()) sources = to_ids(set);
  return sources;
}

std::vector<const pb::FileInfo*> SimulatedNodes::recovery_files_of(const Task& task) const {
  std::vector<const pb::FileInfo*> found;
  const SimulatedDisk::Files& files = nodes_[task.node].disk.files();
  const auto end = files.lower_bound({task.job, pb::KIND_RECOVERY, task.id + 1, 0});
  for (auto at = files.lower_bound({task.job, pb::KIND_RECOVERY, task.id, 0}); at != end; ++at)
    found.push_back(&at->second);
  return found;
}

void SimulatedNodes::later(const Shared& task, int64_t usual_ms) {
  const double slowness = nodes_[task->node].slow ? 10 : nodes_[task->node].slowness;
  const auto drawn_ms = static_cast<double>(time_.between_ms(usual_ms * 3 / 4, usual_ms * 5 / 4));
  time_.after(1 + static_cast<int64_t>(slowness * drawn_ms), [=, this] { resume(task); });
}

void SimulatedNodes::resume(const Shared& task) {
  if (task->ended) return;
  Node& node = nodes_[task->node];
  const bool awaits_target =
      task->target != kNoNode && nodes_[task->target].paused && !task->request.has_run_range();
  if (!node.paused && !follow_sources(task)) {
    end(task, Fault::kCancelled);
  } else if (node.paused || awaits_target || !fetch_heads(task)) {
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
    try {
      finish(*task);
      end(task, std::nullopt);
    } catch (const Error& error) {
      end(task, error.fault());
    }
  }
}

Bounds SimulatedNodes::bounds_of(const Task& task) const {
  const pb::RunRange& run = task.request.run_range();
  return Bounds::of_range(jobs_.at(task.job).splitters.at(run.plan_epoch()), run.range());
}

Buckets SimulatedNodes::input_of(const Task& task) const {
  const Job& job = jobs_.at(task.job);
  if (!job.sorted) return {};
  return buckets_within(*job.sorted, bounds_of(task));
}

uint64_t SimulatedNodes::size_of(const Buckets& keys) const {
  return costs_.range_bytes != 0 ? costs_.range_bytes : totals_of(keys).bytes;
}

bool SimulatedNodes::is_fenced(const Task& task) const {
  const auto& fences = jobs_.at(task.job).fences;
  const auto found = fences.find(task.node);
  return found != fences.end() && std::ranges::any_of(*task.pulling, [&](uint64_t source) {
           return found->second.contains(origin_of(source)) && nodes_[origin_of(source)].answers();
         });
}

double SimulatedNodes::share_of(uint64_t job, const Ids& sources) const {
  size_t splits = 0;
  for (const uint64_t source : sources) splits += splits_of(job, source).size();
  return static_cast<double>(splits) / static_cast<double>(jobs_.at(job).input.splits);
}

uint64_t SimulatedNodes::head_bytes(const Task& task) const {
  const pb::RunRange& run = task.request.run_range();
  const bool compares = run.has_update() && !run.update().extends_base() && !run.update().by_heads();
  return size_of(input_of(task)) / (compares ? 32 : 4);
}

// As node/owner/gatherer.cpp does it. Returns false if the attempt's range has been split.
bool SimulatedNodes::follow_sources(const Shared& task) {
  if (!task->request.run_range().follows_sources() || task->pulling == nullptr) return true;
  Job& job = jobs_.at(task->job);
  const pb::SetSources& told = job.sources[task->node];
  if (told.version() <= std::max(task->id, task->sources_version)) return true;
  task->sources_version = told.version();
  pb::RunRange& run = *task->request.mutable_run_range();
  if (!run.awaits_sources() && can_keep(*task->pulling, told)) return true;
  if (told.plan_epoch() > run.plan_epoch()) {
    const Bounds bounds = bounds_of(*task);
    const auto [first, last] = job.splitters.at(told.plan_epoch()).ranges_within(bounds.from, bounds.to);
    if (first != last) return false;
    run.set_range(first);
    run.set_plan_epoch(told.plan_epoch());
  }
  *run.mutable_source_set() = told.source_set();
  *run.mutable_input() = told.input();
  run.set_awaits_sources(!told.has_input());
  const Ids& earlier = *std::exchange(task->pulling, &source_set_of(*task));
  Ids kept;
  std::ranges::set_intersection(earlier, *task->pulling, std::back_inserter(kept));
  // If it is part of the way through its sources, it has the worst part.
  const double fetched_share = share_of(task->job, earlier) - (task->has_heads ? 0 : task->due_share);
  const double dropped_share =
      std::min(fetched_share, share_of(task->job, earlier) - share_of(task->job, kept));
  task->dropped_bytes += std::llround(dropped_share * static_cast<double>(head_bytes(*task)));
  task->due_share = share_of(task->job, *task->pulling) - fetched_share + dropped_share;
  task->has_heads &= kept.size() == task->pulling->size();
  return true;
}

// An attempt's heads all cross at its first step, so one that is stopped later has wasted the most.
bool SimulatedNodes::fetch_heads(const Shared& task) {
  if (task->has_heads || !task->request.has_run_range()) return true;
  Job& job = jobs_.at(task->job);
  task->suspended |= is_fenced(*task);
  if (task->suspended || task->asking) return false;
  const uint64_t bytes = std::llround(task->due_share * static_cast<double>(head_bytes(*task)));
  const uint64_t needed_bytes = funds_of(*task).prepaid() ? task->sort_bytes + bytes : task->dropped_bytes;
  if (task->granted_bytes < needed_bytes) {
    pb::Request request;
    request.mutable_ask_funds()->set_attempt(task->id);
    request.mutable_ask_funds()->set_bytes(needed_bytes - task->granted_bytes);
    task->asking = true;
    call_leader(*task, request, task, [asker = std::weak_ptr(task)](const Reply& reply) {
      const Shared waiting = asker.lock();
      if (waiting) waiting->asking = false;
      if (waiting && !reply.error) waiting->granted_bytes += parse<pb::AskFunds>(reply.body).bytes();
    });
    return false;
  }
  task->sort_bytes += bytes;
  job.sort_bytes += bytes;
  all_sort_bytes_ += bytes;
  return task->has_heads = true;
}

// The source that is worst off: gone, paused or slow. 0 if all are well.
uint64_t SimulatedNodes::obstacle(const Task& task) {
  const Ids& sources = *task.pulling;
  const auto [entry, fresh] = obstacles_.try_emplace(&sources, 0);
  for (size_t at = 0; fresh && at < sources.size(); ++at) {
    const Node& origin = nodes_[origin_of(sources[at])];
    const bool is_base = sources[at] == base_source_id(epoch_of(sources[at]), origin_of(sources[at]));
    if (!origin.alive ||
        (!is_base && !origin.disk.files().contains({task.job, pb::KIND_SOURCE, sources[at], 0})))
      return entry->second = sources[at];
    if (origin.paused || (origin.slow && entry->second == 0)) entry->second = sources[at];
  }
  return entry->second;
}

// Returns whether the range is done. As on a real node, each range gets less than the one before it.
bool SimulatedNodes::work_on(Task& task) {
  double shares = 0;
  double own_share = 0;
  for (double share = 1; const Shared& other : nodes_[task.node].tasks) {
    if (other->pulling == nullptr) continue;
    if (other.get() == &task) own_share = share;
    shares += std::exchange(share, 0.4 * share);
  }
  task.worked_ms += static_cast<double>(costs_.range_ms) * nodes_[task.node].speed * own_share / shares;
  return task.worked_ms >= range_work_ms_.at(task.request.run_range().range());
}

void SimulatedNodes::pull(const Shared& task) {
  const pb::RunRange& run = task->request.run_range();
  const bool patient = task->request.has_run_range() && !run.race();
  if (const auto cut = cut_from_.find(task->node); cut != cut_from_.end()) {
    nodes_[task->node].cut_from = cut->second;
    if (patient) return later(task, 50);
    time_.after(silence_limit_ms(size()), [=, this, peer = cut->second] {
      if (!task->ended) end(task, Fault::kUnreachable, peer);
    });
    return;
  }
  uint64_t source = obstacle(*task);
  pb::FileName file = file_name(task->job, pb::KIND_SOURCE, source);
  auto holder = task->pulling->end() - run.base_slices_size();
  for (const pb::SegmentNames& slice : run.base_slices()) {
    for (const pb::FileName& segment : unpack_names(slice)) {
      const bool is_missing = nodes_[origin_of(*holder)].disk.find(segment) == nullptr;
      if (source == 0 && is_missing) source = *holder;
      if (source == *holder) file = segment;
      if (is_missing) break;
    }
    ++holder;
  }
  const NodeId origin = origin_of(source);
  if (source != 0 && patient && !nodes_[origin].alive) {
    nodes_[task->node].cut_from = origin;
    later(task, 50);
  } else if (source != 0 && (!nodes_[origin].alive || nodes_[origin].disk.find(file) == nullptr)) {
    end(task, nodes_[origin].alive ? Fault::kMissing : Fault::kUnreachable, origin);
  } else if (source != 0 && (nodes_[origin].paused || time_.below(30) != 0)) {
    nodes_[task->node].waiting_on = origin;
    later(task, costs_.range_ms / 3);
  } else if (run.awaits_sources()) {
    later(task, 50);
  } else if (!range_work_ms_.empty() && !work_on(*task)) {
    later(task, costs_.range_ms);
  } else {
    task->pulling = nullptr;
    later(task, costs_.range_ms / 8);
  }
}

const pb::FileInfo& SimulatedNodes::open(NodeId node, const pb::FileName& name) const {
  const pb::FileInfo* info = nodes_[node].disk.find(name);
  if (info == nullptr) fail(Fault::kMissing, "n{} has no such file", node);
  return *info;
}

pb::Receipt SimulatedNodes::store(NodeId node, const pb::FileName& name, pb::FileInfo info) {
  if (!nodes_[node].alive) fail(Fault::kUnreachable, "n{} is down", node);
  if (info.segment().has_parent() && nodes_[node].disk.find_parent(info) == nullptr)
    fail(Fault::kMissing, "a delta's parent is not here");
  pb::Receipt receipt = nodes_[node].disk.store(name, std::move(info));
  receipt.set_node(node);
  receipt.set_incarnation(nodes_[node].life);
  return receipt;
}

pb::Receipt SimulatedNodes::send_recovery(NodeId target, pb::FileInfo segment, const pb::IdSet& covers) {
  *segment.mutable_covers() = covers;
  const pb::FileName name =
      file_name(segment.name().job(), pb::KIND_RECOVERY, segment.name().id(), ++last_serial_);
  return store(target, name, std::move(segment));
}

void SimulatedNodes::finish(Task& task) {
  const pb::Request& request = task.request;
  const pb::FileName segment = file_name(task.job, pb::KIND_SEGMENT, task.id);
  if (request.has_sort_splits()) {
    *task.outcome.add_receipts() = sort(task);
  } else if (request.has_run_range()) {
    finish_range(task);
  } else if (request.has_sync_source()) {
    pb::FileInfo info = open(task.node, request.sync_source());
    if (info.source().open()) info.mutable_source()->set_prefix_credit(3 * info.source().prefix_credit());
    info.mutable_source()->clear_open();
    info.mutable_source()->set_durable(true);
    *task.outcome.add_receipts() = store(task.node, request.sync_source(), std::move(info));
  } else if (request.has_rebuild()) {
    const auto recovery_files = recovery_files_of(task);
    if (recovery_files.empty()) fail(Fault::kMissing, "there is no recovery file");
    *task.outcome.add_receipts() = store(task.node, segment, *recovery_files.front());
  } else if (request.has_protect()) {
    *task.outcome.add_receipts() =
        send_recovery(task.target, open(task.node, segment), request.protect().sources());
  } else if (request.has_copy_file()) {
    *task.outcome.add_receipts() = copy(task.node, task.target, request.copy_file().name());
  }
}

pb::Receipt SimulatedNodes::sort(const Task& task) {
  const pb::SortSplits& command = task.request.sort_splits();
  for (const uint64_t chunk : to_ids(command.chunks()))
    open(task.node, file_name(command.chunks_job(), pb::KIND_CHUNK, chunk));
  Job& job = jobs_.at(task.job);
  if (!job.sorted) {
    job.known_files = to_ids(command.listing().known());
    Buckets& sorted = job.sorted.emplace();
    for (uint64_t at = 0; at < job.input.files.size(); ++at) {
      if (!std::ranges::binary_search(job.known_files, at)) add_buckets(sorted, job.input.files[at]);
    }
    job.totals = totals_of(sorted);
  }
  invariant(job.known_files == to_ids(command.listing().known()),
            "a job's input is fixed before it is sorted");
  Totals totals;
  job.splits[command.source()] = to_ids(command.splits());
  for (const uint64_t split : job.splits[command.source()])
    totals += totals_of_split(job.totals, job.input.splits, split);
  pb::FileInfo info;
  pb::SourceMetadata& metadata = *info.mutable_source();
  *metadata.mutable_splits() = command.splits();
  *metadata.mutable_input()->mutable_totals() = to_message(totals);
  metadata.set_front_coded_bytes(prefix_sixtieths_ < 60 ? 2 * totals.bytes : totals.bytes / 3 * 2);
  metadata.set_files(1);
  metadata.set_prefix_credit(
      static_cast<uint64_t>(job.input.credit_share * static_cast<double>(totals.bytes)));
  metadata.set_open(job.input.is_long);
  if (metadata.open()) metadata.set_prefix_credit(metadata.prefix_credit() / 3);
  return store(task.node, file_name(task.job, pb::KIND_SOURCE, command.source()), std::move(info));
}

void SimulatedNodes::finish_range(Task& task) {
  const pb::RunRange& run = task.request.run_range();
  const Bounds bounds = bounds_of(task);
  Buckets keys = input_of(task);
  const Totals added = totals_of(keys);
  for (const pb::SegmentNames& slice : run.base_slices()) {
    for (const pb::FileName& segment : unpack_names(slice))
      add_buckets(keys, buckets_within(keys_in(segment), bounds));
  }
  pb::FileInfo info;
  const pb::FileName name = *info.mutable_name() = file_name(task.job, pb::KIND_SEGMENT, run.attempt());
  pb::SegmentMetadata& metadata = *info.mutable_segment();
  if (run.has_update()) {
    const Buckets& base = keys_in(open(task.node, run.update().base()).name());
    if (run.update().extends_base()) add_buckets(keys, buckets_within(base, bounds));
    *metadata.mutable_parent() = run.update().base();
    metadata.mutable_change()->set_none(run.update().same_shape() && keys == base);
    metadata.mutable_change()->set_added_keys(
        run.update().extends_base() || !run.base_slices().empty() ? added.keys : 0);
  }
  metadata.set_range(run.range());
  if (!run.uses_base()) *metadata.mutable_source_set() = run.source_set();
  *metadata.mutable_input() = run.input();
  *metadata.mutable_read() = *metadata.mutable_kept() = to_message(totals_of(keys));
  metadata.set_distinct_keys(keys.size());
  metadata.mutable_first()->set_length(0);
  metadata.mutable_last()->set_length(0);
  metadata.set_parts(keys.empty() ? 0 : 1);
  metadata.set_prefix_sum(prefix_sum(size_of(keys)));
  metadata.set_sort_bytes(task.sort_bytes);
  info.set_bytes(costs_.range_bytes != 0 ? 0 : totals_of(keys).bytes / (run.has_update() ? 100 : 3));
  segments_[to_key(name)] = std::move(keys);

  const bool reachable = task.target != kNoNode && nodes_[task.target].answers();
  if (reachable && !run.has_update()) {
    *task.outcome.add_receipts() = send_recovery(task.target, info, to_id_set(neighbours(task)));
  } else if (reachable && !metadata.change().none() &&
             nodes_[task.target].disk.find_parent(info) != nullptr) {
    *task.outcome.add_receipts() = store(task.target, name, info);
  }
  *task.outcome.add_receipts() = store(task.node, name, info);
}

Ids SimulatedNodes::neighbours(const Task& task) {
  const Ids& source_set = source_set_of(task);
  auto& by_machine = neighbours_[&source_set];
  for (size_t at = by_machine.empty() ? 0 : source_set.size(); at < source_set.size(); ++at)
    by_machine[machine_of(origin_of(source_set[at]))].push_back(source_set[at]);
  return by_machine[machine_of(task.node)];
}

void SimulatedNodes::end_tasks(NodeId node, Fault fault, const std::function<bool(const Task&)>& chosen) {
  for (const Shared& task : std::list(nodes_[node].tasks)) {
    if (chosen(*task)) end(task, fault);
  }
}

void SimulatedNodes::end(const Shared& task, std::optional<Fault> fault, NodeId origin) {
  task->ended = true;
  nodes_[task->node].tasks.remove(task);
  if (!nodes_[task->node].alive) return task->respond(broken_connection());
  const std::string error = fault ? fmt::format("fault {} on n{}", static_cast<int>(*fault), task->node) : "";
  pb::RangeOutcome& outcome = task->outcome;
  if (!task->request.has_run_range()) {
    if (fault) return task->respond({.error = Error(*fault, error)});
    return task->respond({.body = outcome.receipts().empty() ? "" : outcome.receipts(0).SerializeAsString()});
  }
  pb::Spending& spending = *outcome.mutable_spending();
  spending.set_sort_bytes(task->sort_bytes);
  spending.set_certain_bytes(task->sort_bytes);
  spending.set_copy_bytes(task->pulling == nullptr ? 2 * task->sort_bytes : 0);
  outcome.set_error(error);
  outcome.set_free_megabytes(UINT32_MAX);
  if (fault) outcome.set_fault(static_cast<uint32_t>(*fault));
  if (origin != kNoNode) outcome.set_culprit(origin);
  task->respond({.body = jobs_.at(task->job).outcomes[task->id] = outcome.SerializeAsString()});
}

}  // namespace prefixsort
