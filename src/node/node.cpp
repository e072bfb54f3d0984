#include "node/node.h"

#include "base/block_cache.h"
#include "base/log.h"
#include "catalog/boot_clock.h"
#include "leader/tables/lost_takedowns.h"
#include "net/spare_lane.h"
#include "node/owner/compactor.h"
#include "node/store/scrubber.h"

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
  return request.has_read_blocks() || request.has_read_parts() || request.has_read_changes() ||
         request.has_read_keys() || request.has_open_table() || request.has_open_group() ||
         request.has_read_hidden() || request.has_locate_spread() || request.has_list_jobs() ||
         request.has_list_tables() || request.has_get_status();
}

// These change nothing and may have long answers, so they wait for the clock's check, and their answers do
// not.
bool shows_tables(const pb::Request& request) {
  return request.has_open_table() || request.has_list_tables() || request.has_list_versions() ||
         request.has_list_jobs() ||
         (request.has_view() && !request.view().has_create() && !request.view().has_remove()) ||
         (request.has_takedown() && !request.takedown().has_piece());
}

// Status must come quickly when machines are silent, and says only what this leader sees. An old ticket can
// only get a change refused. The others are the calls of a read that is open.
bool needs_no_clock(const pb::Request& request) {
  return request.has_get_status() || request.has_get_ticket() || request.has_pin() ||
         request.has_close_table() || request.has_open_group() || request.has_locate() ||
         request.has_locate_spread() || request.has_read_hidden();
}

// A look-up names both of its bounds. `to` alone is no sign of one: a transfer sets it for a range's last
// key.
bool is_transfer(const pb::Request& request) {
  const bool is_look_up = request.read_blocks().has_key() && request.read_blocks().has_to();
  return request.has_read_keys() || request.has_read_changes() || (request.has_read_blocks() && !is_look_up);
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
                      const Lane lane =
                          charge.repeated || Catalog::is_poll(body) ? kSpareLane : Lane::kControl;
                      pb::Request request;
                      request.set_catalog(std::move(body));
                      // Behind a range's keys, an answer can take longer than the leader waits for its
                      // keepers.
                      context_.network.call(peer, request.SerializeAsString(), {charge, timeout_ms, lane},
                                            std::move(done));
                    },
                .lasting = {is_takedown_record, revive_takedowns}}),
      config_sync_(agreed, context_.network, id),
      gate_(agreed, context_.network, id, lookups_.witnesses()) {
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
  gatherer_.forget(job);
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
  gatherer_.forget_all_but(open_jobs);
  context_.lists.forget_all_but(open_jobs);
  context_.input_files.forget_all_but(open_jobs);
  context_.slice_tables.forget_all_but(open_jobs);
  *inventory.mutable_heartbeat() = membership_.report_to(leader);
  return inventory;
}

// This locks the heap for a while, so it waits until the job's client has its report.
void Node::give_back_memory() {
  constexpr int64_t kDelayMs = 200;
  int64_t ended_ms = job_ended_ms_;
  if (ended_ms == 0 || steady_ms() - ended_ms < kDelayMs) return;
  job_ended_ms_.compare_exchange_strong(ended_ms, 0);
  trim_heap();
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
        pass_to_leader(asking, request);
      }
    };
    call->from.node == kNoNode&& is_read(*request)
        ? context_.reply_room.serve(call, is_transfer(*request), route)
        : route(call);
  } catch (const std::exception& error) {
    call->refuse({fault_of(error), error.what()});
  }
}

void Node::pass_to_leader(const Call& call, const std::shared_ptr<pb::Request>& request) {
  const auto deliver = [=, this] {
    membership_.deliver(is_read(*request) ? *request : std::move(*request), call);
  };
  if (!shows_tables(*request)) {
    if (call->from.node != kNoNode || needs_no_clock(*request)) return deliver();
    return deliver_and_check_clock(call, std::move(*request));
  }
  clock_checks_.post([=, this, came_us = steady_us()] {
    try {
      lookups_.witnesses().clear(came_us, *context_.cluster.get(), context_.network);
      deliver();
    } catch (const std::exception& error) {
      call->refuse({fault_of(error), error.what()});
    }
  });
}

// The catalogue fences what a leader changes, but a refusal, or a request that finds nothing to change, goes
// by the lease alone. So the answer waits for the clock's check, which holds up no write. If that raises
// doubt, the answer stands only if the leader can prove that the same term still lasts.
void Node::deliver_and_check_clock(const Call& call, pb::Request request) {
  const auto check = [this, call, came_us = steady_us(), doubted_ms = clock_doubted_ms.load(),
                      epoch = membership_.own_epoch()](const Reply& reply) {
    const auto respond = [call, reply](const Reply& proof) {
      // Not kStale, which would tell the client that its request has had no effect.
      if (proof.error)
        return call->refuse({Fault::kUnreachable, "the leader's machine may have stood still"});
      call->pass_on(reply);
    };
    try {
      lookups_.witnesses().clear(came_us, *context_.cluster.get(), context_.network);
      if (clock_doubted_ms == doubted_ms) return respond({});
      pb::Request probe;
      probe.mutable_get_ticket();
      membership_.deliver(std::move(probe), make_incoming(call->from, {}, call->connection, respond), epoch);
    } catch (const std::exception& error) {
      respond({.error = Error(fault_of(error), error.what())});
    }
  };
  const Call held = make_incoming(call->from, call->charge, call->connection, [=, this](Reply reply) {
    if (reply.error && reply.error->fault() == Fault::kStale) return call->pass_on(std::move(reply));
    clock_checks_.post(std::bind_front(check, std::move(reply)));
  });
  try {
    membership_.deliver(std::move(request), held);
  } catch (const std::exception& error) {
    held->refuse({fault_of(error), error.what()});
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

}  // namespace prefixsort
