#include "simulation/nodes.h"

#include "base/keyed_hash.h"
#include "exchange/owner/attempt_budget.h"
#include "format/key_block.h"
#include "protocol/segment_names.h"
#include "simulation/real_disk.h"
#include "strings/lcp.h"

namespace prefixsort {
namespace {

pb::ListedInput list_files(NodeId node, const SimulatedInput& input, const pb::ListInput& request) {
  pb::ListedInput listed;
  listed.mutable_listing()->set_node(node);
  listed.mutable_listing()->add_holders(node);
  listed.mutable_listing()->set_files(input.files.size());
  if (input.is_long) listed.mutable_listing()->set_megabytes(1 << 30);
  for (size_t at = 0; at < input.files.size() && input.files.size() <= request.most_sizes(); ++at)
    listed.add_sizes(totals_of(input.files[at]).bytes);
  return listed;
}

// Each file counts as starting in the first split.
pb::FileDigests digest_files(const SimulatedInput& input, const pb::IdSet& splits, const Ids& known,
                             bool of_known) {
  pb::FileDigests digests;
  for (uint64_t at = 0; at < input.files.size() && to_ids(splits).front() == 0; ++at) {
    if (std::ranges::binary_search(known, at) != of_known) continue;
    const Totals totals = totals_of(input.files[at]);
    pb::FileDigests::Part& part = *digests.add_parts();
    part.set_position(at);
    part.mutable_file()->set_stored_bytes(totals.bytes);
    part.mutable_file()->set_text_bytes(totals.bytes);
    part.mutable_file()->set_digest(to_bytes(totals.digest));
  }
  return digests;
}

pb::Sample take_sample(const Buckets& keys, const pb::TakeSample& request) {
  KeyList list;
  for (const auto& [bucket, totals] : keys) list.add(key_of_bucket(bucket), 1 + totals.bytes);
  pb::Sample sample;
  sample.set_keys(list.stored());
  sample.set_sources(to_ids(request.sources()).size());
  return sample;
}

pb::KeyPage read_keys(const Buckets& keys, const pb::ReadKeys& request) {
  pb::KeyPage page;
  auto found = keys.lower_bound(bucket_from(request.bounds().from()));
  if (found == keys.end()) return page;
  BlockEncoder block(std::min(request.max_bytes(), 100U));
  for (std::string last; found != keys.end() && (block.is_empty() || !block.is_full()); ++found) {
    const std::string key = key_of_bucket(found->first);
    block.add({key, static_cast<uint32_t>(common_prefix(key, std::exchange(last, key)))});
  }
  if (found != keys.end()) page.set_next(key_of_bucket(found->first));
  block.finish_block(Codec::kLight, *page.mutable_block());
  return page;
}

bool is_task(const pb::Request& request) {
  return request.has_sort_splits() || request.has_sync_source() || request.has_run_range() ||
         request.has_protect() || request.has_rebuild() || request.has_copy_file();
}

}  // namespace

SimulatedNodes::SimulatedNodes(Timeline& time, size_t count, uint32_t machines, Path folder)
    : time_(time), machines_(machines), folder_(std::move(folder)) {
  for (NodeId node = 0; node < count; ++node) {
    std::unique_ptr<SimulatedDisk> disk = std::make_unique<ModelDisk>();
    if (!folder_.empty()) disk = std::make_unique<RealDisk>(time, folder_of(node));
    nodes_.push_back({.own_disk = std::move(disk)});
  }
}

void SimulatedNodes::kill(NodeId node) {
  Node& dead = alter(node);
  dead.alive = false;
  ++dead.life;
  dead.epoch = 0;
  dead.disk.cut_power();
  dead.plan_epochs.clear();
  for (auto& [id, job] : jobs_) {
    for (auto& [owner, origins] : job.fences) origins.erase(node);
    job.sources.erase(node);
  }
  end_tasks(node, Fault::kUnreachable, [](const Task&) { return true; });
}

void SimulatedNodes::restart(NodeId node) { alter(node).alive = true; }

pb::Heartbeat SimulatedNodes::take_heartbeat(NodeId node) {
  pb::Heartbeat heartbeat;
  heartbeat.set_inventory_version(nodes_[node].disk.version());
  heartbeat.set_news_version(nodes_[node].disk.news_version());
  heartbeat.set_waiting_on(std::exchange(nodes_[node].waiting_on, kNoNode));
  heartbeat.set_waiting_ranges(std::ranges::count_if(nodes_[node].tasks, [](const Shared& task) {
    return task->has_heads && task->request.run_range().awaits_sources();
  }));
  heartbeat.set_cut_from(std::exchange(nodes_[node].cut_from, kNoNode));
  heartbeat.mutable_sent()->Resize(kCounters, 0);
  heartbeat.set_sent(index_of(Counter::kSort), all_sort_bytes_ / size());
  return heartbeat;
}

void SimulatedNodes::share_plan(NodeId node, uint64_t job, uint64_t epoch, const std::string& plan) {
  jobs_.at(job).splitters[epoch] = KeyList(parse<pb::SharedPlan>(plan).splitters());
  nodes_[node].plan_epochs[job] = epoch;
}

void SimulatedNodes::serve(NodeId node, uint64_t job, pb::Request request, Respond respond) {
  try {
    if (request.epoch() < nodes_[node].epoch) fail(Fault::kStale, "n{} has seen a later leader", node);
    nodes_[node].epoch = request.epoch();
    // Here only a power cut breaks a connection.
    if (request.has_repeated_for()) fail(Fault::kUnreachable, "n{} has restarted", node);
    if (is_task(request)) return start(std::make_shared<Task>(node, job, std::move(request), respond));
    if (request.has_await_range()) return await(node, job, request.await_range(), respond);
    respond({.body = answer(node, job, request)});
  } catch (const Error& error) {
    respond({.error = error});
  }
}

std::string SimulatedNodes::answer(NodeId node, uint64_t job, const pb::Request& request) {
  switch (request.body_case()) {
    case pb::Request::kGetInventory:
      return inventory(node, request.get_inventory()).SerializeAsString();
    case pb::Request::kGetCounts:
      return counts(node, request.get_counts()).SerializeAsString();
    case pb::Request::kAudit:
      return audit(node, job, request.audit()).SerializeAsString();
    case pb::Request::kListInput:
      return list_files(node, jobs_.at(job).input, request.list_input()).SerializeAsString();
    case pb::Request::kDigestSplits: {
      const pb::SortSplits& command = request.digest_splits();
      return digest_files(jobs_.at(job).input, command.splits(), to_ids(command.listing().known()), true)
          .SerializeAsString();
    }
    case pb::Request::kGetDigests: {
      const pb::FileInfo& source = open(node, file_name(job, pb::KIND_SOURCE, request.get_digests()));
      return digest_files(jobs_.at(job).input, source.source().splits(), jobs_.at(job).known_files, false)
          .SerializeAsString();
    }
    case pb::Request::kTakeSample: {
      pb::Sample taken = take_sample(jobs_.at(job).sorted.value_or(Buckets()), request.take_sample());
      if (sample) taken.set_keys(sample(to_ids(request.take_sample().sources())).stored());
      return taken.SerializeAsString();
    }
    case pb::Request::kSetSources:
      if (pb::SetSources& told = jobs_.at(job).sources[node];
          told.version() < request.set_sources().version())
        told = request.set_sources();
      return {};
    case pb::Request::kReadKeys: {
      const pb::FileName& name = open(node, request.read_keys().name()).name();
      const std::optional<Buckets>& sorted = jobs_.at(job).sorted;
      return read_keys(name.kind() == pb::KIND_SOURCE && sorted ? *sorted : keys_in(name),
                       request.read_keys())
          .SerializeAsString();
    }
    case pb::Request::kProveBase: {
      pb::BaseCredits credits;
      for (const pb::FileName& name : unpack_names(request.prove_base().segments()))
        credits.add_prefix_sums(open(node, name).segment().prefix_sum());
      return credits.SerializeAsString();
    }
    case pb::Request::kDeleteFiles:
      alter(node).disk.remove(request.delete_files());
      return nodes_[node].disk.inventory(request.delete_files().since()).SerializeAsString();
    case pb::Request::kListDoubts:
      return pack_names(nodes_[node].disk.doubts()).SerializeAsString();
    case pb::Request::kCheckFiles:
      check(node, request.check_files());
      return {};
    case pb::Request::kCancel:
      cancel(node, job, request.cancel());
      return {};
    default:  // such as a text model
      return {};
  }
}

pb::Inventory SimulatedNodes::inventory(NodeId node, const pb::GetInventory& request) {
  pb::Inventory inventory = nodes_[node].disk.inventory(request.since());
  if (request.since() != 0) return inventory;
  *inventory.mutable_heartbeat() = take_heartbeat(node);
  const auto is_open = [&](uint64_t job) { return std::ranges::count(request.open_jobs(), job) > 0; };
  for (const Shared& task : nodes_[node].tasks) {
    task->suspended = task->request.has_run_range();
    task->awaited = false;
  }
  end_tasks(node, Fault::kCancelled, [&](const Task& task) { return !task.suspended || !is_open(task.job); });
  std::erase_if(nodes_[node].plan_epochs, [&](const auto& plan) { return !is_open(plan.first); });
  return inventory;
}

pb::Counts SimulatedNodes::counts(NodeId node, const pb::GetCounts& request) {
  if (request.job_over())
    end_tasks(node, Fault::kCancelled, [&](const Task& task) { return task.job == request.job(); });
  pb::Counts counts;
  counts.set_inventory_version(nodes_[node].disk.version());
  pb::NodeCounts& own = *counts.mutable_own();
  own.set_node(node);
  own.set_incarnation(nodes_[node].life);
  // Figures that mean nothing, but take as much room in a report as real ones.
  for (uint64_t counter = 0; counter < kCounters; ++counter) {
    own.add_sent(checksum("sent", node + (counter << 32)) >> 32);
    own.add_received(checksum("received", node + (counter << 32)) >> 32);
  }
  return counts;
}

pb::AuditReply SimulatedNodes::audit(NodeId node, uint64_t job, const pb::Audit& request) {
  const Ids down = to_ids(request.down());
  pb::AuditReply reply;
  NodeId first = 0;
  while (std::ranges::binary_search(down, first)) ++first;
  if (request.counts()) {
    for (const Shared& task : nodes_[node].tasks) task->suspended &= task->job != job || !task->awaited;
    reply.set_sort_bytes(node == first ? sort_bytes(job) : 0);
    return reply;
  }
  for (auto& [owner, origins] : jobs_.at(job).fences) origins.erase(node);
  for (const uint64_t owner : down) jobs_.at(job).fences[owner].insert(node);
  for (const Shared& task : nodes_[node].tasks) {
    if (task->job != job || !task->request.has_run_range()) continue;
    pb::RunningAttempt& running = *reply.add_running();
    running.set_attempt(task->id);
    running.set_range(task->request.run_range().range());
    running.set_prepaid(funds_of(*task).prepaid());
    running.set_granted_bytes(task->granted_bytes % kNoLimitBytes);
    running.set_plan_epoch(task->request.run_range().plan_epoch());
    running.set_certain_bytes(task->sort_bytes);
  }
  return reply;
}

void SimulatedNodes::cancel(NodeId node, uint64_t job, const pb::Cancel& order) {
  end_tasks(node, Fault::kCancelled, [&](const Task& task) {
    const auto needs = [&](NodeId peer) {
      // An attempt keeps its segment even if it cannot send its recovery file.
      if (task.pulling == nullptr) return task.target == peer && !task.request.has_run_range();
      return std::ranges::any_of(*task.pulling, [&](uint64_t source) { return origin_of(source) == peer; });
    };
    const pb::RunRange& run = task.request.run_range();
    const bool patient = task.pulling != nullptr && run.attempt() != 0 && !run.race();
    return task.job == job &&
           (std::ranges::count(order.tasks(), task.id) > 0 || std::ranges::any_of(order.needing(), needs) ||
            (!patient && std::ranges::any_of(order.down(), needs)));
  });
}

void SimulatedNodes::await(NodeId node, uint64_t job, uint64_t attempt, Respond respond) {
  for (const Shared& task : nodes_[node].tasks) {
    if (task->job != job || task->request.run_range().attempt() != attempt) continue;
    task->suspended = false;
    task->awaited = true;
    task->respond = std::move(respond);
    return;
  }
  const auto& outcomes = jobs_.at(job).outcomes;
  if (!outcomes.contains(attempt)) fail(Fault::kMissing, "the attempt is not known here");
  respond({.body = outcomes.at(attempt)});
}

}  // namespace prefixsort
