#include "leader/leader_machine.h"

#include "leader/change_log.h"
#include "leader/output_roots.h"
#include "leader/planning/base_files.h"
#include "leader/tables/table_changes.h"
#include "leader/tables/table_views.h"
#include "leader/tables/views.h"

namespace prefixsort {

LeaderMachine::LeaderMachine(LeaderEnv& env, std::unique_ptr<Catalog::Term> term)
    : context_{env, Records(std::move(term), state_mutex_), mailbox_}, tables_(context_) {
  env.meter().forget_bookkeeping();  // what it saw as a follower, the last leader has counted
}

void LeaderMachine::deliver(pb::Request request, const std::shared_ptr<Incoming>& call) {
  if (request.has_heartbeat()) {
    call->answer(context_.host.heartbeat_answer());
    mailbox_->post_quietly(
        [this, from = call->from, beat = request.heartbeat(), at_ms = context_.host.steady_ms()] {
          context_.registry.hear(from, beat, at_ms);
        });
    return;
  }
  mailbox_->post([this, request = std::move(request), call = guard(call)] { serve(request, call); });
}

void LeaderMachine::hear(Peer peer) {
  mailbox_->post_quietly(
      [=, this, at_ms = context_.host.steady_ms()] { context_.registry.hear(peer, at_ms); });
}

std::shared_ptr<Incoming> LeaderMachine::guard(const std::shared_ptr<Incoming>& call) {
  return {call.get(), [call](Incoming*) { call->refuse({Fault::kStale, "the leader has stepped down"}); }};
}

void LeaderMachine::deliver_open(pb::Request request, const std::shared_ptr<Incoming>& call) {
  const bool is_remote = !call->connection.expired();
  opens_.post_quietly([=, this, request = std::move(request), call = guard(call)] {
    if (is_remote && call->connection.expired()) return;
    // A keeper can answer meanwhile.
    if (!context_.records.sound() || !context_.registry.assembled() || !context_.records.term().shown())
      return call->refuse({Fault::kStale, "the leader is not ready"});
    serve(request, call);
  });
}

void LeaderMachine::open_tables() {
  if (opens_.empty()) return;
  const std::lock_guard lock(state_mutex_);
  answer_opens();
}

// All at once, and by `step` too: a busy leader takes the lock again before another thread can.
void LeaderMachine::answer_opens() {
  for (const Mailbox::Event& open : opens_.take()) open();
}

void LeaderMachine::step() {
  const std::lock_guard lock(state_mutex_);
  if (context_.host.cluster != cluster_) context_.registry.follow(*(cluster_ = context_.host.cluster));
  if (!has_extended_takedowns_) extend_takedowns_to_tables(context_.records);  // before any read is answered
  has_extended_takedowns_ = true;
  context_.registry.read_clock();
  for (const Mailbox::Event& event : mailbox_->take()) {
    check_term();
    event();
  }
  check_term();
  context_.registry.read_clock();
  turn(context_.world.now_ms);
  answer_opens();
}

void LeaderMachine::check_term() {
  if (!context_.records.sound())
    fail(Fault::kStale, "the lease has run out, or a write to the catalogue failed");
}

// Nobody else can read a node's own files, so a job on those waits for the node whether it is lost or not.
bool LeaderMachine::jobs_need_their_origins() const {
  bool any = false;
  for (const uint64_t job : jobs_.jobs_in_use().open) {
    const pb::JobRecord& record = context_.records.job(job);
    if (record.state() > pb::JOB_RUNNING || record.spec().input_kind() != pb::INPUT_LOCAL) return false;
    any = true;
  }
  return any && context_.registry.assembled();
}

void LeaderMachine::leave_out_hung_nodes() {
  const auto needs = [&](NodeId node) {
    return std::ranges::any_of(jobs_.jobs_in_use().open, [&](uint64_t job) {
      const JobRun* run = jobs_.find_run(job);
      return run != nullptr && context_.records.job(job).state() <= pb::JOB_RUNNING &&
             run->machine().needs_hung(node);
    });
  };
  if (context_.registry.leave_out_hung_nodes(needs)) return;
  // No other node could take office without most keepers, while this one can still answer reads.
  const auto sound = std::ranges::count_if(cluster_->keepers, [&](NodeId node) {
    return context_.world.up(node) && !context_.world.nodes[node].disk_hangs;
  });
  if (2 * sound > std::ssize(cluster_->keepers)) fail(Fault::kStale, "its disk hangs");
}

void LeaderMachine::turn(int64_t now_ms) {
  // Each turn goes through all nodes, so among many it serves a whole tick's news, unless no more is due.
  constexpr size_t kManyNodes = 200;
  if (now_ms < next_expiry_ms_ && cluster_->nodes.size() > kManyNodes && context_.calls.open_calls() > 0)
    return;
  if (now_ms >= next_expiry_ms_) {
    next_expiry_ms_ = now_ms + kLeaderTickMs;
    Liveness& liveness = context_.registry.liveness();
    liveness.set_patient(jobs_need_their_origins());
    context_.registry.tick(now_ms);
    leave_out_hung_nodes();
    // A leader that can dial but not be dialled would keep its lease, and stall the cluster for ever.
    if (liveness.hears_no_other_machine()) fail(Fault::kStale, "no other machine reaches it");
    // Over a clogged link the lease lingers for seconds, while sound nodes seem lost and jobs stand still.
    if (jobs_.busy() && context_.records.term().falters() && liveness.hears_most_late()) {
      fail(Fault::kStale, "both etcd and the nodes are slow to reach it, so its own link is at fault");
    }
  }
  if (!context_.registry.assembled()) return;
  if (now_ms >= next_weighing_ms_) weigh_memory(now_ms);
  for (Mailbox::Event& event : std::exchange(deferred_, {})) mailbox_->post(std::move(event));
  for (; !unproven_.empty() && unproven_.front().first(); unproven_.pop_front())
    mailbox_->post(std::move(unproven_.front().second));
  jobs_.advance(now_ms);
  check_term();
  jobs_.answer_watchers(now_ms);
  for (const uint64_t job : outlines_.cached_versions(context_.records)) tables_.pin_briefly(job);
  tables_.advance(now_ms, jobs_.jobs_in_use());
}

void LeaderMachine::weigh_memory(int64_t now_ms) {
  next_weighing_ms_ = now_ms + heartbeat_ms(1);
  forget_lifted_takedowns(context_.records, context_.memory.limit_bytes() / 8);
  context_.appends.drop_old();
  pieces_.sweep(context_.records, now_ms);
  marks_.sweep(context_.records);
  const uint64_t held_bytes = context_.memory.held_bytes();
  // A job reserves only once it has a plan, but takes some while it sorts.
  context_.host.take_memory(held_bytes + (jobs_.busy() ? context_.memory.job_bytes(0) : 0));
  if (held_bytes > context_.memory.limit_bytes()) jobs_.fail_loads(context_.memory.describe_lack(0));
}

void LeaderMachine::serve(const pb::Request& request, const std::shared_ptr<Incoming>& call) {
  if (!context_.registry.assembled()) {
    deferred_.emplace_back([this, request, call] { serve(request, call); });
    return;
  }
  if (auto proof = context_.records.term().proof(); !proof()) {
    unproven_.emplace_back(std::move(proof), [this, request, call] { dispatch(request, call); });
    return;
  }
  dispatch(request, call);
}

namespace {

// For work that answers the call itself.
void hand_over_or_refuse(Incoming& call, const auto& work) {
  try {
    work();
  } catch (const Error& error) {
    call.refuse(error);
  }
}

}  // namespace

void LeaderMachine::dispatch(const pb::Request& request, const std::shared_ptr<Incoming>& call) {
  const auto answer = [&](const auto& work) { answer_or_refuse(*call, work); };
  const auto hand_over = [&](const auto& work) { hand_over_or_refuse(*call, work); };
  switch (request.body_case()) {
    case pb::Request::kGetStatus:
      return answer([&] { return view_status(context_); });
    case pb::Request::kBeginLoad:
      return answer([&] {
        const pb::Accepted accepted = jobs_.begin_load(request.begin_load());
        jobs_.hear_loader(request.begin_load().job(), call);
        return accepted;
      });
    case pb::Request::kCommitLoad:
      return hand_over([&] { jobs_.commit_load(request, call); });
    case pb::Request::kFailLoad:
      return answer([&] { jobs_.fail_load(request.fail_load()); });
    case pb::Request::kSubmit:
      return hand_over([&] { jobs_.submit(request, call); });
    case pb::Request::kWatchJob:
      return hand_over([&] { jobs_.watch(request.watch_job(), call); });
    case pb::Request::kAskFunds:
      return hand_over([&] { jobs_.run_of(call).ask_funds(request.ask_funds(), call); });
    case pb::Request::kCancelJob:
      return hand_over([&] {
        const LoggedChange logged(context_, request);
        jobs_.cancel(request.cancel_job(), call);
      });
    case pb::Request::kListJobs:
      return answer([&] { return jobs_.list(request.list_jobs()); });
    case pb::Request::kPin:
      jobs_.hear_loader(request.pin(), call);
      return answer([&] { pin(request.pin()); });
    case pb::Request::kGetBaseFiles:
      return answer(
          [&] { return jobs_.keep_base(request.for_load(), offer_base_files(request.get_base_files())); });
    case pb::Request::kGetDatasetFiles:
      return answer([&] {
        return jobs_.keep_base(request.for_load(), tables_.offer_dataset(request.get_dataset_files()));
      });
    case pb::Request::kLocateRemovals:
      return answer([&] { return locate_removals(context_, call->charge.job); });
    default:
      dispatch_table_request(request, call);
  }
}

void LeaderMachine::dispatch_table_request(const pb::Request& request,
                                           const std::shared_ptr<Incoming>& call) {
  const auto answer = [&](const auto& work) {
    answer_or_refuse(*call, [&] {
      const LoggedChange logged(context_, request);
      return work();
    });
  };
  switch (request.body_case()) {
    case pb::Request::kCheckVersion:
      return answer([&] { tables_.check_version(request.check_version()); });
    case pb::Request::kListTables:
      return answer([&] { return list_tables(context_, tables_); });
    case pb::Request::kOpenTable:
      return answer([&] { return open_table(request.open_table()); });
    case pb::Request::kCloseTable:
      return answer([&] { tables_.close(request.close_table()); });
    case pb::Request::kOpenGroup:
      return answer([&] { return view_group(context_, tables_, request.open_group()); });
    case pb::Request::kLocate:
      return answer([&] { return locate_range(context_, tables_, request.locate()); });
    case pb::Request::kLocateSpread:
      return answer([&] { return locate_spread_copy(context_, tables_, request.locate_spread()); });
    case pb::Request::kListVersions:
      return answer([&] { return list_versions(context_, tables_, request.list_versions()); });
    case pb::Request::kRollback:
      return answer([&] {
        context_.appends.note_removal(request.rollback().name());
        roll_back_once(context_.records, request.rollback());
        // A repeat may find the table removed, and a refusal would say that nothing was done.
        if (!context_.records.tables().contains(request.rollback().name())) return pb::VersionList();
        return list_versions(context_, tables_, request.rollback().name());
      });
    case pb::Request::kTakedown:
      return answer([&] { return serve_takedown(context_, request.takedown(), token_of(request)); });
    case pb::Request::kMarks:
      return answer([&] { return serve_marks(context_, request.marks()); });
    case pb::Request::kView:
      return answer([&] { return serve_view(context_, request.view()); });
    case pb::Request::kReadHidden:
      return answer([&] { return context_.hidden.read(request.read_hidden(), context_.host.steady_ms()); });
    case pb::Request::kRemove:
      context_.appends.note_removal(request.remove().name());
      return answer([&] { remove_once(context_.records, request.remove()); });
    case pb::Request::kListOutputRoots:
      return answer([&] { return list_output_roots(context_.records); });
    case pb::Request::kRecordOutputRoot:
      return answer([&] {
        return record_output_root(context_.records, request.record_output_root(), context_.host.unix_ms());
      });
    case pb::Request::kLastBackup:
      return answer([&] { return serve_last_backup(context_.records, request.last_backup()); });
    case pb::Request::kGetTicket:
      return answer([&] { return give_ticket(context_.records); });
    case pb::Request::kFindPosts:
      return answer([&] { return context_.appends.find(request.find_posts()); });
    default:
      call->refuse({Fault::kUsage, "this node does not know that request; upgrade it"});
  }
}

pb::BaseFiles LeaderMachine::offer_base_files(const pb::JobSpec& spec) {
  pb::BaseFiles offer;
  // Its files would bring back what that job removes.
  if (!spec.merge() && has_open_removal(context_.records, spec.table())) return offer;
  const uint64_t base = tables_.choose_base(spec);
  if (std::optional<pb::InputFiles> files = reusable_files(context_.records, base, spec)) {
    offer.set_job(base);
    *offer.mutable_files() = std::move(*files);
    tables_.pin(base);
  }
  return offer;
}

pb::TableView LeaderMachine::open_table(const pb::OpenTable& request) {
  const std::optional<Stamp> stamp = context_.records.term().shown();
  if (!stamp) fail(Fault::kStale, "a write to the catalogue is taking long");
  if (!request.has_held_outline()) return view_table(context_, tables_, request);
  return outlines_.get(request, *stamp, context_.host.steady_ms(),
                       [&](GroupSums& known) { return view_table(context_, tables_, request, &known); });
}

void LeaderMachine::pin(uint64_t job) {
  const pb::JobState state = context_.records.job(job).state();
  if (state == pb::JOB_QUEUED) return;
  if (state != pb::JOB_LOADING) tables_.version(job);
  tables_.pin(job);
}

}  // namespace prefixsort
