#include "simulation/cluster.h"

#include <fmt/ranges.h>

#include "simulation/real_keepers.h"

namespace prefixsort {
namespace {

constexpr int64_t kLeaseMs = 4000;
constexpr int64_t kUptimeMs = 1'000'000;  // of the leader's machine, when the simulation begins

using Way = StrainedMachines::Way;

// With PREFIXSORT_TRACE set, the leader's log and calls are printed. Set it to follow one seed that fails. It
// is off because all seeds together would bury the result. See journal/real-leader-in-simulation.md.
bool is_traced() {
  static const bool traced = std::getenv("PREFIXSORT_TRACE") != nullptr;
  return traced;
}

std::vector<pb::FileName> deleted_by(const pb::Request& request) {
  std::vector names(request.delete_files().names().begin(), request.delete_files().names().end());
  for (const pb::Request& command : request.bundle().requests())
    std::ranges::copy(command.delete_files().names(), std::back_inserter(names));
  return names;
}

class SimulatedCall : public Incoming {
 public:
  explicit SimulatedCall(Network::Callback done) : done_(std::move(done)) {}
  void answer(std::string text) override { end({.body = std::move(text)}); }
  void refuse(const Error& error) override { end({.error = error}); }

 private:
  void end(Reply reply) {
    if (done_) std::exchange(done_, nullptr)(std::move(reply));
  }
  Network::Callback done_;
};

}  // namespace

class SimulatedCluster::Term : public Catalog::Term {
 public:
  explicit Term(SimulatedCluster& cluster) : cluster_(cluster), epoch_(cluster.epoch_) {}

  uint64_t epoch() const override { return epoch_; }
  Catalog::Records take_records() override { return cluster_.stored_; }
  bool holds() const override { return true; }  // a leader whose lease runs out is destroyed
  bool falters() const override { return false; }
  uint64_t write(const Catalog::Records& changes, Charge /*charge*/) override {
    const std::optional<bool> failing = std::exchange(cluster_.failing_write_, std::nullopt);
    bool is_confirmed = !failing;
    if (failing.value_or(true)) {
      if (cluster_.keepers_) is_confirmed = cluster_.keepers_->write(changes, failing.has_value());
      cluster_.hooks_.running(false, [&] { cluster_.note_write(changes); });
    }
    if (!is_confirmed) fail(Fault::kStale, "the write to the catalogue failed");
    return 0;
  }

 private:
  SimulatedCluster& cluster_;
  uint64_t epoch_;
};

class SimulatedCluster::Env : public LeaderEnv {
 public:
  explicit Env(SimulatedCluster& owner) : owner_(owner) {}

  int64_t steady_ms() const override { return kUptimeMs + owner_.time_.now_ms(); }
  int64_t unix_ms() const override { return (2 * kUptimeMs) + owner_.time_.now_ms(); }
  void call(NodeId node, std::string request, CallOptions options, Network::Callback done) override {
    owner_.hooks_.running(false, [&] { owner_.call_node(node, request, options, std::move(done)); });
  }
  void disconnect(NodeId node) override {
    owner_.machines_.disconnect(node, Way::kFromLeader);
    for (auto& [number, done] : std::exchange(owner_.open_calls_[node], {}))
      done({.error = Error(Fault::kUnreachable, "the connection was closed")});
  }
  Meter& meter() override { return meter_; }
  void share_plan(uint64_t job, uint64_t epoch, const std::string& plan) override {
    owner_.hooks_.running(false, [&] { owner_.nodes_.share_plan(self, job, epoch, plan); });
  }
  std::pair<uint64_t, std::string> held_plan(uint64_t job) override {
    const auto& held = owner_.nodes_[self].plan_epochs;
    return {held.contains(job) ? held.at(job) : 0, ""};
  }
  void take_memory(uint64_t bytes) override {
    owner_.most_memory_bytes_ = std::max(owner_.most_memory_bytes_, bytes);
  }
  void write_log(std::string_view event, std::string_view message) override {
    constexpr size_t kLinesKept = 40;
    owner_.losses_ += event == "node_lost" ? 1 : 0;
    owner_.log_.push_back(fmt::format("{} ms: {}: {}", owner_.time_.now_ms(), event, message));
    if (is_traced()) fmt::print("{}\n", owner_.log_.back());
    invariant(event != "deletion_refused", "the guard has no wrong choice to make up for");
    if (owner_.log_.size() > kLinesKept) owner_.log_.pop_front();
  }

 private:
  SimulatedCluster& owner_;
  Meter meter_;
};

SimulatedCluster::SimulatedCluster(Timeline& time, SimulatedNodes& nodes, uint64_t memory_bytes, Hooks hooks)
    : time_(time), nodes_(nodes), hooks_(std::move(hooks)), open_calls_(nodes.size()), doomed_(nodes.size()) {
  ClusterFile file{.keepers = {0, 1, 2}, .memory_bytes = memory_bytes};
  for (NodeId node = 0; node < nodes.size(); ++node)
    file.nodes.push_back(
        {.name = fmt::format("n{}", node), .machine = std::to_string(nodes.machine_of(node))});
  file_ = std::make_shared<ClusterFile>(std::move(file));
  if (!nodes.folder().empty()) keepers_ = std::make_unique<RealKeepers>(time, nodes, *file_);
  nodes.call_leader = [this](const SimulatedNodes::Task& task, pb::Request request, auto connection,
                             auto done) {
    call_leader({task.node, nodes_[task.node].life}, {task.job}, std::move(request), connection, done);
  };
  time_.after(0, [this] { tick(0); });
}

SimulatedCluster::~SimulatedCluster() { depose(0); }

// ---- Strain ----

void SimulatedCluster::set_strain(const Strain& strain) {
  machines_.set(strain);
  for (NodeId node = 0; node < nodes_.size(); ++node) nodes_.alter(node).slowness = machines_.draw_slowness();
}

void SimulatedCluster::wait(int64_t delay_ms, const std::function<void()>& then) {
  if (delay_ms == 0) return then();
  time_.after(delay_ms, then);
}

// A frame waits for its sender to run, then for the leader's machine, and then for the leader's core.
void SimulatedCluster::reach_leader(NodeId from, const std::function<void()>& then) {
  wait(machines_.stall_left_ms(from), [=, this] {
    wait(machines_.stall_left_ms(last_leader_), [=, this] { wait(machines_.handle_frame(), then); });
  });
}

// ---- Elections ----

void SimulatedCluster::depose(int64_t vacant_ms) {
  next_election_ms_ = time_.now_ms() + vacant_ms;
  if (!leader_) return;
  leader_->mailbox().close();
  for (auto& calls : open_calls_) calls.clear();
  leader_.reset();
  newly_doomed_.clear();
}

bool SimulatedCluster::begin_term(NodeId node) try {
  if (keepers_) invariant(keepers_->elect(node) == stored_, "no confirmed write is undone");
  epoch_ = keepers_ ? keepers_->epoch() : epoch_ + 1;
  return true;
} catch (const Error& error) {
  if (env_) env_->log("cannot_lead", "n{}: {}", node, error.what());
  next_election_ms_ = time_.now_ms() + heartbeat_ms(1);
  return false;
}

std::function<void()> SimulatedCluster::back_up_etcd() {
  return [this, go_back = keepers_->back_up_etcd()] {
    if (go_back()) depose(0);
  };
}

void SimulatedCluster::elect(NodeId node) {
  depose(0);
  if (!nodes_[node].answers() || file_->nodes[node].drained || !begin_term(node)) return;
  env_ = std::make_unique<Env>(*this);
  env_->self = node;
  env_->cluster = file_;
  env_->wanted_copies = wanted_copies_;
  env_->planner = hooks_.planner;
  if (last_leader_ != kNoNode && !nodes_[last_leader_].answers()) env_->silent_leader = last_leader_;
  env_->log("elected", "n{} leads, in epoch {}", node, epoch_);
  last_leader_ = node;
  leader_life_ = nodes_[node].life;
  renewed_ms_ = time_.now_ms();
  for (NodeId other = 0; other < nodes_.size(); ++other) {
    for (const Way way : {Way::kFromLeader, Way::kToLeader}) machines_.disconnect(other, way);
  }
  busy_until_ms_ = time_.now_ms() + machines_.lead(hooks_.running(true, [&] {
    leader_ = std::make_unique<LeaderMachine>(*env_, std::make_unique<Term>(*this));
  }));
  wake();
}

void SimulatedCluster::watch_leader() {
  if (leader_ && nodes_[last_leader_].life != leader_life_) depose(renewed_ms_ + kLeaseMs - time_.now_ms());
  if (leader_ && nodes_[last_leader_].answers()) renewed_ms_ = time_.now_ms();
  if (leader_ && time_.now_ms() - renewed_ms_ > kLeaseMs) depose(0);
}

size_t SimulatedCluster::heartbeat_ticks() const {
  return static_cast<size_t>(heartbeat_gap_ms(nodes_.size()) / kLeaderTickMs);
}

void SimulatedCluster::tick(size_t number) {
  read_sockets();
  watch_leader();
  if (keepers_ && !keepers_->tick(leader_ && nodes_[last_leader_].answers())) depose(0);
  if (!leader_ && time_.now_ms() >= next_election_ms_) elect(static_cast<NodeId>(time_.below(nodes_.size())));
  for (auto& [node, bundles] : bundles_) {
    if (nodes_[node].answers()) bundles.reply_if_stalled(time_.now_ms(), heartbeat_ms(nodes_.size()));
  }
  const size_t ticks = heartbeat_ticks();
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    if (number == 0) ticks_to_heartbeat_[node] = node % ticks;
    if (ticks_to_heartbeat_[node]-- > 0) continue;
    ticks_to_heartbeat_[node] = ticks - 1;
    send_heartbeat(node);
  }
  if (const size_t own_ticks = heartbeat_gap_ms(kKeeperPace) / kLeaderTickMs;
      leader_ && ticks > own_ticks && number % own_ticks == 0)
    send_heartbeat(last_leader_);
  wake();
  time_.after(kLeaderTickMs, [=, this] { tick(number + 1); });
}

void SimulatedCluster::break_connections(NodeId node, int64_t duration_ms) {
  broken_until_ms_[node] = time_.now_ms() + duration_ms;
  env_->disconnect(node);
}

bool SimulatedCluster::is_broken(NodeId node) const {
  return broken_until_ms_.contains(node) && time_.now_ms() < broken_until_ms_.at(node);
}

void SimulatedCluster::drain(NodeId node) {
  ClusterFile file = *file_;
  file.nodes[node].drained = true;
  file_ = std::make_shared<ClusterFile>(std::move(file));
}

void SimulatedCluster::name_racks(uint32_t racks) {
  ClusterFile file = *file_;
  for (NodeId node = 0; node < nodes_.size(); ++node)
    file.nodes[node].rack = std::to_string(nodes_.machine_of(node) % racks);
  file_ = std::make_shared<ClusterFile>(std::move(file));
}

// ---- The leader's thread ----

void SimulatedCluster::wake() {
  if (std::exchange(woken_, true)) return;
  time_.after(std::max<int64_t>(0, busy_until_ms_ - time_.now_ms()), [this] { step(); });
}

void SimulatedCluster::step() {
  woken_ = false;
  watch_leader();
  if (!leader_ || nodes_[last_leader_].paused || machines_.stall_left_ms(last_leader_) > 0) return;
  env_->cluster = file_;
  bool over = false;
  busy_until_ms_ = time_.now_ms() + machines_.lead(hooks_.running(true, [&] {
    try {
      leader_->step();
    } catch (const Error& error) {
      invariant(error.fault() == Fault::kStale, error.what());
      env_->log("stepped_down", "{}", error.what());
      over = true;
    }
  }));
  if (!newly_doomed_.empty()) {
    hooks_.deleting([&] {
      for (const auto& [node, name] : std::exchange(newly_doomed_, {})) doomed_[node].insert(to_key(name));
    });
  }
  if (over) return depose(heartbeat_ms(1));
  if (!leader_->mailbox().empty()) wake();
}

// ---- Calls to the leader ----

void SimulatedCluster::call_leader(Peer from, Charge charge, pb::Request request,
                                   std::weak_ptr<const void> connection, Network::Callback done) {
  const auto call = std::make_shared<SimulatedCall>([this, done = std::move(done)](Reply reply) {
    if (done) time_.after(1 + jitter_ms(), [done, reply = std::move(reply)] { done(reply); });
  });
  call->from = from;
  call->charge = charge;
  call->connection = std::move(connection);
  const auto deliver = [=, this] {
    watch_leader();
    if (!leader_ || nodes_[last_leader_].paused) return call->refuse({Fault::kStale, "no leader answers"});
    hooks_.running(true, [&] { leader_->deliver(request, call); });
    machines_.handle_frame();  // the answer
    if (!request.has_heartbeat()) wake();
  };
  if (from.node == kNoNode || !leader_) return deliver();
  const int64_t dial_ms = from.node == last_leader_ ? 0 : machines_.connect(from.node, Way::kToLeader);
  wait(dial_ms, [=, this] { reach_leader(from.node, deliver); });
}

void SimulatedCluster::send_heartbeat(NodeId node) {
  if (!nodes_[node].answers() || loses_heartbeats_ || is_broken(node)) return;
  pb::Request request;
  *request.mutable_heartbeat() = nodes_.take_heartbeat(node);
  if (leader_ && node == last_leader_) request.mutable_heartbeat()->set_own_sent_ms(env_->steady_ms());
  call_leader({node, nodes_[node].life}, {}, std::move(request), {}, nullptr);
}

// As Membership::add_heartbeat does.
void SimulatedCluster::add_heartbeat(NodeId node, std::string& outcome) {
  if (!outcomes_carry_heartbeats(nodes_.size()) || std::ranges::count(file_->keepers, node) > 0 ||
      node == last_leader_)
    return;
  ticks_to_heartbeat_[node] = heartbeat_ticks() - 1;
  pb::RangeOutcome addition;
  *addition.mutable_heartbeat() = nodes_.take_heartbeat(node);
  outcome += addition.SerializeAsString();
}

void SimulatedCluster::ask(const pb::Request& request, const Network::Callback& done) {
  constexpr int64_t kRetryMs = 100;
  call_leader({}, {}, request, {}, [=, this](const Reply& reply) {
    if (!reply.error || reply.error->fault() != Fault::kStale) return done(reply);
    time_.after(kRetryMs, [=, this] { ask(request, done); });
  });
}

void SimulatedCluster::submit(uint64_t job, const pb::JobSpec& spec, const Network::Callback& done) {
  pb::Request request;
  request.mutable_submit()->set_job(job);
  *request.mutable_submit()->mutable_spec() = spec;
  ask(request, done);
}

void SimulatedCluster::append(uint64_t job, const pb::JobSpec& spec, const Network::Callback& done) {
  pb::Request request;
  request.mutable_begin_load()->set_job(job);
  *request.mutable_begin_load()->mutable_spec() = spec;
  ask(request, [=, this](const Reply& reply) { reply.error ? done(reply) : submit(job, spec, done); });
}

// ---- Calls from the leader ----

void SimulatedCluster::call_node(NodeId node, const std::string& bytes, CallOptions options,
                                 Network::Callback done) {
  const Charge charge = options.charge;
  NodeCommand command{.node = node,
                      .request = parse<pb::Request>(bytes),
                      .counter = charge.counter,
                      .repeated = charge.repeated};
  if (!command.request.has_repeated_for()) {
    hooks_.called(charge.job, command);
    for (const pb::Request& request : command.request.bundle().requests())
      hooks_.called(charge.job, {node, request, charge.counter, kNoNode, charge.repeated});
  }
  for (const pb::FileName& name : deleted_by(command.request)) {
    newly_doomed_.push_back({node, name});
    if (is_traced())
      env_->log("delete", "on n{}: job {}, kind {}, {:x}", node, name.job(), static_cast<int>(name.kind()),
                name.id());
  }
  const uint64_t number = ++last_call_;
  if (is_traced()) {
    const pb::RunRange& run = command.request.run_range();
    env_->log("call", "{} to n{}: job {}, request {}; range {}, attempt {:x}, allowance {}", number, node,
              charge.job, static_cast<int>(command.request.body_case()), run.range(), run.attempt(),
              run.funds().allowance_bytes());
    if (const pb::CopyFile& copy = command.request.copy_file(); command.request.has_copy_file())
      env_->log("copy", "{} from n{} to n{}", describe(copy.name()), node, copy.target());
  }
  open_calls_[node][number] = std::move(done);
  if (options.timeout_ms > 0) {
    time_.after(options.timeout_ms, [=, this] {
      if (open_calls_[node].contains(number))
        end_call(node, number,
                 {.error = Error(Fault::kUnreachable, "timed out"), .outage = Outage::kSilence});
    });
  }
  const uint64_t life = nodes_[node].life;
  const auto respond = [=, this, is_range = command.request.has_run_range()](Reply reply) {
    if (is_range && !reply.error && open_calls_[node].contains(number)) add_heartbeat(node, reply.body);
    if (!reply.error || reply.error->fault() != Fault::kUnreachable) reply.from = {node, life};
    time_.after(1 + jitter_ms(), [=, this, reply = std::move(reply)] {
      reach_leader(node, [=, this] { end_call(node, number, reply); });
    });
  };
  const int64_t delay_ms = std::max(machines_.connect(node, Way::kFromLeader), machines_.handle_frame());
  if (!nodes_[node].alive || is_broken(node))
    return respond({.error = Error(Fault::kUnreachable, "refused")});
  time_.after(delay_ms + jitter_ms(), [=, this, request = std::move(command.request)]() mutable {
    arrive(node, life, charge.job, std::move(request), respond);
  });
}

// A request that has reached a paused node is carried out later, even if its caller has given up.
void SimulatedCluster::arrive(NodeId node, uint64_t life, uint64_t job, pb::Request request,
                              Network::Callback respond) {
  if (nodes_[node].life != life) return respond(broken_connection());
  if (nodes_[node].paused || unread_.contains(node)) {
    unread_[node].emplace_back([=, this] { arrive(node, life, job, request, respond); });
    return;
  }
  if (request.has_get_inventory() && request.get_inventory().since() == 0 &&
      request.epoch() >= nodes_[node].epoch) {
    doomed_[node].clear();
    if (bundles_.contains(node)) bundles_[node].drop_all({.error = Error(Fault::kCancelled, "called off")});
  }
  for (const pb::FileName& name : deleted_by(request)) doomed_[node].erase(to_key(name));
  if (request.has_bundle() && !request.has_repeated_for()) return serve_bundle(node, job, request, respond);
  nodes_.serve(node, job, std::move(request), std::move(respond));
}

void SimulatedCluster::serve_bundle(NodeId node, uint64_t job, const pb::Request& request,
                                    const Network::Callback& respond) try {
  bundles_[node].take(request, respond, [&](pb::Request command, const Network::Callback& end) {
    command.set_epoch(request.epoch());
    nodes_.serve(node, job, std::move(command), [this, node, end](const Reply& reply) {
      reply.outage == Outage::kNone ? end(reply) : bundles_[node].drop_all(reply);
    });
  });
} catch (const Error& error) {
  respond({.error = error});
}

void SimulatedCluster::read_sockets() {
  for (const auto& [node, requests] : std::exchange(unread_, {})) {
    for (const auto& request : requests) request();
  }
}

void SimulatedCluster::end_call(NodeId node, uint64_t number, const Reply& reply) {
  auto call = open_calls_[node].extract(number);
  if (!call) return;
  if (is_traced()) env_->log("reply", "{} from n{} {}", number, node, reply.error ? reply.error->what() : "");
  hooks_.running(true, [&] { call.mapped()(reply); });
  wake();
}

// ---- The catalogue ----

void SimulatedCluster::note_write(const Catalog::Records& changes) {
  records_.reset();
  for (const auto& [key, value] : changes) {
    stored_.erase(key);
    if (!value.empty()) stored_[key] = value;
  }
  for (const auto& [key, value] : changes) {
    if (!key.starts_with("job/") || value.empty()) continue;
    const auto record = parse<pb::JobRecord>(std::string_view(value).substr(1));
    if (record.state() > pb::JOB_RUNNING && !record.has_summary() && machine(record.id()) != nullptr)
      hooks_.ended(record, *machine(record.id()));
  }
}

void SimulatedCluster::write(const Records::Change& change) {
  const std::lock_guard lock(records_mutex_);
  Records(std::make_unique<Term>(*this), records_mutex_).write(change, {});
}

const Records& SimulatedCluster::records() {
  return records_ ? *records_ : records_.emplace(std::make_unique<Term>(*this), records_mutex_);
}

// ---- What the leader believes ----

LeaderMachine* SimulatedCluster::leader() const { return leader_.get(); }

NodeId SimulatedCluster::leader_node() const { return last_leader_; }

const JobMachine* SimulatedCluster::machine(uint64_t job) const {
  const JobRun* run = leader_ ? leader_->jobs().find_run(job) : nullptr;
  return run == nullptr ? nullptr : &run->machine();
}

bool SimulatedCluster::is_up(NodeId node) const {
  return leader_ && leader_->context().registry.world().up(node);
}

bool SimulatedCluster::knows_life(NodeId node) const {
  return leader_ && leader_->context().registry.incarnation(node) == nodes_[node].life;
}

std::string SimulatedCluster::last_log_lines() const { return fmt::format("{}", fmt::join(log_, "\n")); }

}  // namespace prefixsort
