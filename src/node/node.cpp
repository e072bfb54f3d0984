#include "node/node.h"

#include "base/block_cache.h"
#include "base/disk_call.h"
#include "base/log.h"
#include "exchange/planning/training.h"
#include "load/load_local.h"
#include "load/load_watch.h"
#include "net/spare_lane.h"
#include "node/copies/repairing.h"
#include "node/listing/input_files.h"
#include "node/listing/job_lists.h"
#include "node/listing/list_input.h"
#include "node/origin/removal_lists.h"
#include "node/origin/sample_tree.h"
#include "node/origin/sorting.h"
#include "node/owner/base_keys.h"
#include "node/owner/compactor.h"
#include "node/owner/owning.h"
#include "node/owner/small_deltas.h"
#include "node/serving/reading.h"
#include "node/store/scrubber.h"
#include "node/uploads/file_service.h"

namespace prefixsort {
namespace {

void try_upkeep(const std::function<void()>& step) {
  try {
    step();
  } catch (const std::exception& error) {
    log("upkeep_failed", "{}", error.what());
  }
}

[[noreturn]] void repeat(std::chrono::milliseconds pause, const std::function<void()>& step) {
  for (;; std::this_thread::sleep_for(pause)) try_upkeep(step);
}

// These may have long answers, and can be answered twice.
bool is_read(const pb::Request& request) {
  return request.has_read_blocks() || request.has_read_parts() || request.has_read_keys() ||
         request.has_open_table() || request.has_open_group() || request.has_read_hidden() ||
         request.has_locate_spread() || request.has_list_jobs() || request.has_list_tables() ||
         request.has_get_status();
}

// Those on other machines that may be given copies.
std::vector<NodeId> nodes_elsewhere(const ClusterFile& cluster, NodeId self) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < cluster.nodes.size(); ++node) {
    if (!cluster.nodes[node].drained && cluster.nodes[node].machine != cluster.nodes[self].machine)
      nodes.push_back(node);
  }
  return nodes;
}

bool is_transfer(const pb::Request& request) {
  return request.has_read_keys() || (request.has_read_blocks() && !request.read_blocks().has_to());
}

template <typename Read>
Read within_room(Read read, const ReplyRoom& room, const Incoming& call) {
  if (call.from.node == kNoNode) read.set_max_bytes(std::min(read.max_bytes(), room.page_bytes()));
  return read;
}

}  // namespace

Node::Node(AgreedConfig& agreed, const ClusterFile& cluster, NodeId id)
    : context_(cluster, id),
      catalog_({.cluster = [this] { return context_.cluster.get(); },
                .self = id,
                .folder = cluster.nodes[id].dir / "catalog",
                .meter = &context_.network.meter(),
                .call_peer =
                    [this](NodeId peer, std::string body, Charge charge, Network::Callback done) {
                      const int64_t timeout_ms = Catalog::time_limit_ms(body.size());
                      const Lane lane = Catalog::is_poll(body) ? kSpareLane : Lane::kControl;
                      pb::Request request;
                      request.set_catalog(std::move(body));
                      // Behind a range's keys, an answer can take longer than the leader waits for its
                      // keepers.
                      context_.network.call(peer, request.SerializeAsString(), {charge, timeout_ms, lane},
                                            std::move(done));
                    }}),
      config_sync_(agreed, context_.network, id),
      gate_(agreed, context_.network, id) {
  context_.network.serve([this](const Call& call) { receive(call); });
}

void Node::run() {
  using namespace std::chrono_literals;
  log("started", "{} is serving", context_.name);
  const auto tick = std::chrono::milliseconds(tick_ms(context_.cluster.get()->nodes.size()));
  const std::jthread heartbeats([&] {
    repeat(tick, [&] {
      backlog_.age(tick.count());
      loaders_.look();
      gate_.tick();
      bundles_.reply_if_stalled(steady_ms(), heartbeat_ms(context_.cluster.get()->nodes.size()));
      catalog_.poll_keepers();
      membership_.send_heartbeat();
    });
  });
  const std::jthread elections([&] {
    repeat(tick / 2, [&] {
      membership_.follow_election();
      // The first to look wins. With even ticks, the same nodes could be first every time.
      std::this_thread::sleep_for(std::chrono::milliseconds(random_id() % tick.count()));
    });
  });
  const std::jthread renewals([&] { repeat(tick, [&] { membership_.renew_config(); }); });
  // A check can take minutes, and neither it nor the probe may wait for other upkeep.
  const std::jthread probing([&] { repeat(1s, [&] { context_.store.watch_disk(); }); });
  Scrubber scrubber(context_, catalog_);
  const std::jthread scrubbing([&] { repeat(1s, [&] { scrubber.step(); }); });
  Compactor compactor(context_);
  const std::vector<std::function<void()>> upkeep = {
      [&] { slices_.close_idle(); },         [&] { uploads_.sweep(); },   [&] { check_kept_hashes(); },
      [&] { context_.accounts.save_all(); }, [&] { give_back_memory(); }, [&] { compactor.step(); },
      [&] { context_.lists.sweep(); },       [&] { lookups_.sweep(); }};
  repeat(1s, [&] { std::ranges::for_each(upkeep, try_upkeep); });
}

void Node::check_kept_hashes() {
  const NodeId leader = membership_.leader();
  if (leader == kNoNode || steady_ms() < next_hashes_check_ms_) return;
  const auto job =
      context_.kept_hashes.next_in_doubt([&](uint64_t one) { return context_.store.has_any(one); });
  if (!job) return;
  const size_t nodes = context_.cluster.get()->nodes.size();
  next_hashes_check_ms_ = steady_ms() + (4 * heartbeat_gap_ms(nodes));
  pb::Request request;
  request.set_check_version(*job);
  context_.network.call(leader, request.SerializeAsString(), {{}, silence_limit_ms(nodes), Lane::kControl},
                        [this, job = *job](const Reply& reply) {
                          if (reply.error && reply.error->fault() == Fault::kMissing)
                            context_.kept_hashes.drop_version(job);
                        });
}

void Node::end_job(uint64_t job, bool committed) {
  context_.tasks.end_job(job);
  const uint64_t epoch = context_.plans.latest_epoch(job);
  context_.kept_hashes.end_job(job, committed, epoch == 0 ? nullptr : &context_.plan(job, epoch)->plan);
  context_.plans.forget(job);
  context_.removals.forget(job);
  context_.unclosed_sessions.forget(job);
  context_.lists.forget(job);
  context_.input_files.forget(job);
  context_.slice_tables.forget(job);
  slices_.close_job(job);
  job_ended_ms_ = steady_ms();
}

// A whole inventory starts a leader's session, so it also ends the work of earlier ones.
pb::Inventory Node::take_inventory(const pb::GetInventory& request, NodeId leader) {
  pb::Inventory inventory = context_.store.inventory(request.since());
  if (request.since() != 0) return inventory;
  const Ids open_jobs(request.open_jobs().begin(), request.open_jobs().end());
  bundles_.drop_all({.error = Error(Fault::kCancelled, "the leader has lost track of the commands")});
  context_.tasks.cancel_all(open_jobs);
  context_.plans.forget_all_but(open_jobs);
  context_.kept_hashes.forget_all_but(open_jobs);
  context_.removals.forget_all_but(open_jobs);
  context_.unclosed_sessions.forget_all_but(open_jobs);
  context_.lists.forget_all_but(open_jobs);
  context_.input_files.forget_all_but(open_jobs);
  context_.slice_tables.forget_all_but(open_jobs);
  *inventory.mutable_heartbeat() = membership_.report_to(leader);
  return inventory;
}

pb::AuditReply Node::audit(uint64_t job, const pb::Audit& request) {
  const Ids down = to_ids(request.down());
  pb::AuditReply reply;
  if (request.counts()) {
    context_.tasks.resume_awaited(job);  // by now, every origin that is up has had the first round
    reply.set_sort_bytes(context_.accounts.sort_bytes(job, down));
    return reply;
  }
  slices_.fence(job, down);
  Ids begun;
  std::ranges::set_union(slices_.ranges_served(job, down), context_.accounts.ranges_begun_earlier(job),
                         std::back_inserter(begun));
  *reply.mutable_ranges_begun() = to_id_set(begun);
  context_.tasks.list_attempts(job, reply);
  if (const uint64_t epoch = context_.plans.latest_epoch(job); epoch != 0)
    reply.set_plan_bytes(context_.plan(job, epoch)->stored.size());
  return reply;
}

// This locks the heap for a while, so it waits until the job's client has its report.
void Node::give_back_memory() {
  constexpr int64_t kDelayMs = 200;
  int64_t ended_ms = job_ended_ms_;
  if (ended_ms == 0 || steady_ms() - ended_ms < kDelayMs) return;
  job_ended_ms_.compare_exchange_strong(ended_ms, 0);
  trim_heap();
}

template <typename Work>
void Node::answer(const Call& call, const Work& work) {
  answer_or_refuse(*call, work, error_prefix_);
}

// Work that sends to a `target` leaves a worker for other machines, in case that one hangs.
template <typename Work>
void Node::answer_on(Workers& workers, const Call& call, Work work, bool is_repair, NodeId target) {
  const auto cluster = context_.cluster.get();
  workers.post([this, call, work = std::move(work)] { answer(call, work); },
               is_repair ? Workers::Urgency::kUrgent : Workers::Urgency::kOrdinary,
               target < cluster->nodes.size() ? cluster->nodes[target].machine : "");
}

void Node::receive(const Call& call) {
  membership_.hear(call->from);
  const auto request = std::make_shared<pb::Request>(parse<pb::Request>(std::exchange(call->body, {})));
  gate_.admit(*request, call, [=, this] { serve(call, request); });
}

void Node::serve(Call call, const std::shared_ptr<pb::Request>& request) {
  try {
    if (request->epoch() != 0) check_epoch(request->epoch(), call->from.node);
    call = orders_.admit(*request, call);
    if (!call) return;
    if (request->has_bundle()) return serve_bundle(call, *request);
    if (!call->charge.bookkeeping) context_.accounts.open(call->charge.job);
    const auto route = [this, request](const Call& asking) {
      if (!lookups_.route(asking, request) && !route_peer_request(asking, request) &&
          !route_command(asking, request) && !route_file_command(asking, request) &&
          !route_attempt_command(asking, request) && !route_client_request(asking, request)) {
        membership_.deliver(is_read(*request) ? *request : std::move(*request), asking);
      }
    };
    call->from.node == kNoNode&& is_read(*request)
        ? context_.reply_room.serve(call, is_transfer(*request), route)
        : route(call);
  } catch (const std::exception& error) {
    call->refuse({fault_of(error), error.what()});
  }
}

// Its commands have no connection, so their outcomes carry no heartbeats.
void Node::serve_bundle(const Call& call, const pb::Request& request) {
  const auto more_updates = context_.puller.expect(&request);
  bundles_.take(
      request, [call](Reply reply) { call->pass_on(std::move(reply)); },
      [&](const pb::Request& command, Bundles::Respond end) {
        serve(make_incoming(call->from, call->charge, {}, std::move(end)),
              std::make_shared<pb::Request>(command));
      });
}

// Updates with only keys to add all start at once, and should ask each origin in one call.
void Node::start_attempt(const Call& call, const std::shared_ptr<const pb::Request>& request) {
  const pb::RunRange& command = request->run_range();
  const auto task = context_.tasks.add_attempt(command, call);
  const bool joins_others = command.update().extends_base() && context_.limits.lets_ranges_wait;
  ranges_.post([this, request, &command, task, job = call->charge.job, awaiting = std::weak_ptr(call),
                expected = joins_others ? context_.puller.expect(task.get()) : nullptr] {
    context_.accounts.begin_range(job, command.range());
    pb::RangeOutcome outcome = run_range(context_, job, command, *task, *task->budget);
    if (const Call awaited = awaiting.lock()) membership_.add_heartbeat(*awaited, outcome);
    context_.tasks.finish_attempt(*task, outcome);
  });
}

// The leader deletes only what a node has listed, so another catalogue's folder is never listed.
void Node::answer_inventory(const Call& call, const pb::GetInventory& request) {
  if (request.since() != 0 || catalog_.has_joined(request.catalog_lineage()))
    return answer(call, [&] { return take_inventory(request, call->from.node); });
  answer_on(records_, call, [=, this] {
    catalog_.join(request.catalog_lineage());
    return take_inventory(request, call->from.node);
  });
}

void Node::check_epoch(uint64_t epoch, NodeId sender) {
  if (epoch < epoch_) fail(Fault::kStale, "{} has seen a later leader", context_.name);
  epoch_ = epoch;
  context_.commander = sender;
}

void Node::note_backlog(const Call& call, const pb::Request& request, bool may_refuse) {
  const int64_t patience_ms = request.patience_ms() != 0 ? request.patience_ms() : kCopyStallMs;
  if (may_refuse) backlog_.check(patience_ms);
  backlog_.add(call, patience_ms);
}

void Node::serve_slices(const Call& call, const std::shared_ptr<const pb::Request>& request,
                        int64_t arrived_ms) {
  serving_.post([=, this] {
    if (slices_.defer(request->slices(), call->charge.job,
                      [=, this] { serve_slices(call, request, arrived_ms); }))
      return;
    // With the wait for the sort, so that an origin whose sort is behind is given no ranges.
    context_.serving_wait_ms = steady_ms() - arrived_ms;
    answer(call, [&] {
      pb::SliceReplies reply = slices_.answer(request->slices(), call->charge, call->from);
      reply.set_held_ms(static_cast<uint32_t>(std::min<int64_t>(steady_ms() - arrived_ms, 10'000)));
      return reply;
    });
  });
}

bool Node::route_peer_request(const Call& call, const std::shared_ptr<const pb::Request>& request) {
  const uint64_t job = call->charge.job;
  switch (request->body_case()) {
    case pb::Request::kSlices:
      serve_slices(call, request, steady_ms());
      return true;
    case pb::Request::kWriteFile:
      note_backlog(call, *request, !gives_up(request->write_file()));
      uploads_.note_page(request->write_file().upload(), *call);
      answer_on(files_, call, [=, this] { return write_upload(context_, request->write_file()); });
      return true;
    case pb::Request::kSealFile:
      note_backlog(call, *request, false);  // its bytes are here, so a disk that is only slow will store them
      uploads_.forget(request->seal_file().upload());
      answer_on(syncing_, call, [=, this] { return seal_upload(context_, request->seal_file()); });
      return true;
    case pb::Request::kStoreDeltas:
      note_backlog(call, *request, true);
      answer_on(syncing_, call, [=, this] { return receive_deltas(context_, job, request->store_deltas()); });
      return true;
    case pb::Request::kFindLayer:
      answer(call, [&] { context_.store.stack_of(to_key(request->find_layer())); });
      return true;
    case pb::Request::kReadFile:
      answer_on(files_, call, [=, this] { return read_chunk(context_, request->read_file()); });
      return true;
    case pb::Request::kReadList:
      answer_on(files_, call, [=, this] {
        return JobLists(context_, job, request->read_list().local()).serve(request->read_list());
      });
      return true;
    case pb::Request::kGetPlan:
      answer_on(planning_, call,
                [=, this] { return context_.plan(job, request->get_plan().epoch())->stored; });
      return true;
    case pb::Request::kTakeSample:
      answer_on(sampling_, call, [=, this] { return take_sample(context_, job, request->take_sample()); });
      return true;
    case pb::Request::kExchangeConfig: {
      const auto exchange = [=, this] { return config_sync_.exchange(request->exchange_config()); };
      ConfigSync::needs_disk(request->exchange_config()) ? answer_on(configuring_, call, exchange)
                                                         : answer(call, exchange);
      return true;
    }
    case pb::Request::kHandOver:
      answer(call, [&] { membership_.note_hand_over(call->from.node, request->hand_over()); });
      return true;
    case pb::Request::kCatalog: {
      const auto serve = [=, this] { return catalog_.serve_peer(request->catalog()); };
      Catalog::is_poll(request->catalog()) ? answer(call, serve) : answer_on(records_, call, serve);
      return true;
    }
    default:
      return false;
  }
}

void Node::sort(const Call& call, const pb::SortSplits& command, const std::shared_ptr<Task>& task) {
  const pb::FileName source = file_name(call->charge.job, pb::KIND_SOURCE, command.source());
  task->began_ms = steady_ms();
  task->early_answer = [&] {
    answer(call, [&] { return context_.receipt(source); });
    copies_.post([=, this] { dial_origins(context_, source, *task); });
  };
  std::optional<Error> failure;
  try {
    sort_splits(context_, source.job(), command, *task);
  } catch (const std::exception& error) {
    failure.emplace(fault_of(error), error.what());
  }
  context_.open_sources.close(source, failure);
  if (task->is_answered()) return;
  failure ? call->refuse({failure->fault(), error_prefix_ + failure->what()}) : task->early_answer();
}

bool Node::route_command(const Call& call, const std::shared_ptr<const pb::Request>& request) {
  const uint64_t job = call->charge.job;
  switch (request->body_case()) {
    case pb::Request::kGetInventory:
      answer_inventory(call, request->get_inventory());
      return true;
    case pb::Request::kListInput:
      answer_on(listing_, call, [=, this] {
        // Listings of a mount that hangs must not use up the threads.
        std::optional<Workers::Waiting> waiting;
        if (hang_watch().hangs(Storage::kListing)) waiting.emplace();
        DiskCall::only_list_on_this_thread();
        return list_input(context_, job, request->list_input());
      });
      return true;
    case pb::Request::kSortSplits: {
      const pb::SortSplits& command = request->sort_splits();
      if (!command.early_plan().empty()) context_.plans.put(job, 0, command.early_plan());
      const auto task = context_.tasks.add_sort(job, command.source(), fits_beside(context_.limits, command));
      (task->is_beside || is_small_sort(context_.limits, command) ? small_sorting_ : sorting_)
          .post([=, this] { sort(call, request->sort_splits(), task); });
      return true;
    }
    case pb::Request::kDigestSplits:
      answer_on(sorting_, call, [=, this, task = context_.tasks.add(job)] {
        return digest_splits(context_, job, request->digest_splits(), *task);
      });
      return true;
    case pb::Request::kFindLoader:
      answer(call, [&] { return loaders_.find(request->find_loader()); });
      return true;
    case pb::Request::kGetDigests:
      answer(call, [&] { return digests_of_source(context_, job, request->get_digests()); });
      return true;
    case pb::Request::kSyncSource:
      context_.open_sources.when_closed(request->sync_source(), [=, this](const std::optional<Error>& error) {
        answer_on(syncing_, call, [=, this] {
          if (error) throw Error(*error);
          context_.store.sync_source(request->sync_source());
          return context_.receipt(request->sync_source());
        });
      });
      return true;
    case pb::Request::kTrainModels:
      answer_on(training_, call, [=, this, task = context_.tasks.add(job)] {
        const pb::FileName source = file_name(job, pb::KIND_SOURCE, request->train_models().source());
        const auto keys = context_.open_sources.keys_to_learn(source, *task);
        const SortMemory::Room room = context_.sort_memory.take_any([&] { task->check(); });
        const Limits& limits = context_.limits;
        const bool has_room = room.is_whole && !context_.is_overdrawn();
        return train_models(*keys, request->train_models(),
                            has_room ? limits.training_bytes : limits.training_beside_sort_bytes);
      });
      return true;
    default:
      return false;
  }
}

bool Node::route_file_command(const Call& call, const std::shared_ptr<const pb::Request>& request) {
  const Charge charge = call->charge;
  switch (request->body_case()) {
    case pb::Request::kProtect:
      answer_on(
          copies_, call,
          [=, this, task = context_.tasks.add(charge.job, request->protect().attempt())] {
            return protect_range(context_, charge, request->protect(), *task);
          },
          true, request->protect().target());
      return true;
    case pb::Request::kCopyFile:
      answer_on(
          copies_, call,
          [=, this, task = context_.tasks.add(charge.job, request->copy_file().name().id())] {
            return copy_stored_file(context_, charge, request->copy_file(), *task);
          },
          request->copy_file().is_repair(), request->copy_file().target());
      return true;
    case pb::Request::kRebuild:
      answer_on(
          ranges_, call,
          [=, this, task = context_.tasks.add(charge.job, request->rebuild().attempt())] {
            return rebuild_segment(context_, charge, request->rebuild(), *task);
          },
          true);
      return true;
    case pb::Request::kCheckFiles:
      answer_on(copies_, call, [=, this] { check_files(context_, request->check_files()); });
      return true;
    case pb::Request::kClaimFile:
      answer_on(syncing_, call, [=, this] { claim_file(context_, request->claim_file()); });
      return true;
    case pb::Request::kDeleteFiles:
      answer_on(syncing_, call, [=, this] {
        catalog_.keep_if_given_up(request->delete_files().catalog_gaps());
        context_.store.remove(request->delete_files());
        return context_.store.inventory(request->delete_files().since());
      });
      return true;
    default:
      return false;
  }
}

bool Node::route_attempt_command(const Call& call, const std::shared_ptr<const pb::Request>& request) {
  const uint64_t job = call->charge.job;
  switch (request->body_case()) {
    case pb::Request::kRunRange:
      start_attempt(call, request);
      return true;
    case pb::Request::kAwaitRange:
      context_.tasks.await(request->await_range(), call);
      return true;
    case pb::Request::kProveBase:
      answer_on(ranges_, call, [=, this, task = context_.tasks.add(job)] {
        return prove_base(context_, job, request->prove_base(), *task);
      });
      return true;
    case pb::Request::kAudit:
      answer(call, [&] { return audit(job, request->audit()); });
      return true;
    case pb::Request::kCancel:
      answer(call, [&] { context_.tasks.cancel(job, request->cancel()); });
      return true;
    case pb::Request::kGetCounts:
      answer(call, [&] {
        const pb::GetCounts& get = request->get_counts();
        if (get.job_over()) end_job(get.job(), get.committed());
        context_.network.drop_stuck_bytes(get.job());
        pb::Counts counts = context_.accounts.counts(get);
        counts.set_inventory_version(context_.store.version());
        counts.set_busy(context_.tasks.runs(get.job()));
        return counts;
      });
      return true;
    default:
      return false;
  }
}

bool Node::route_client_request(const Call& call, const std::shared_ptr<const pb::Request>& request) {
  switch (request->body_case()) {
    case pb::Request::kFindLeader:
      answer(call, [&] {
        pb::LeaderHint hint;
        if (const NodeId leader = membership_.leader(); leader != kNoNode) hint.set_node(leader);
        if (const std::optional<Error> obstacle = catalog_.obstacle()) {
          hint.set_obstacle(obstacle->what());
          hint.set_disk_obstacle(obstacle->fault() == Fault::kDisk);
        }
        if (const auto hangs = own_hangs()) *hint.mutable_hangs() = *hangs;
        return hint;
      });
      return true;
    case pb::Request::kShowLoader:
      answer(call, [&] { loaders_.hear(request->show_loader(), *call); });
      return true;
    case pb::Request::kReadParts:
      answer_on(files_, call, [=, this] { return read_parts(context_, request->read_parts()); });
      return true;
    case pb::Request::kReadKeys:
      answer_on(files_, call, [=, this] {
        return read_keys(context_, within_room(request->read_keys(), context_.reply_room, *call));
      });
      return true;
    case pb::Request::kCheckFile:
      answer_on(copies_, call, [=, this] { context_.store.check(request->check_file()); });
      return true;
    case pb::Request::kExportStep:
    case pb::Request::kRootStep:
      exporter_.serve(request, call);
      return true;
    case pb::Request::kLoadLocal:
      // It takes a sort's turn, and so its memory.
      answer_on(sorting_, call, [=, this] {
        const pb::LoadLocal& load = request->load_local();
        LoadWatch watch(
            context_.network, load.job(), [this] { return membership_.leader(); },
            2 * heartbeat_ms(context_.cluster.get()->nodes.size()));
        const auto check = [&] {
          if (call->connection.expired()) fail(Fault::kCancelled, "the client has gone");
          watch.check();
        };
        return load_local(context_.network, context_.self.node,
                          list_new_files(context_, load.job(), load.files()), load, context_.store.scratch(),
                          check, context_.limits.window_bytes,
                          nodes_elsewhere(*context_.cluster.get(), context_.self.node));
      });
      return true;
    default:
      return false;
  }
}

}  // namespace prefixsort
