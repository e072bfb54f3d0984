#include "node/membership.h"

#include <unistd.h>

#include <algorithm>
#include <numeric>
#include <thread>

#include "base/disk_call.h"
#include "base/log.h"
#include "base/usage.h"
#include "catalog/config/config_bundle.h"
#include "net/spare_lane.h"
#include "protocol/calls.h"

namespace prefixsort {
namespace {

const int64_t kProcessStartMs = []() noexcept { return steady_ms(); }();
constexpr int64_t kHungFolderMs = 10'000;
constexpr int64_t kSlowFolderMs = 1000;  // a new leader may have to store a bundle before it can serve

// A thousand TLS handshakes at once swamp etcd, and their retries keep it down. So the keepers turn to it,
// and of the rest about a dozen at a time.
bool may_call_etcd(const ClusterFile& cluster, NodeId self) {
  constexpr size_t kCallers = 12;
  return std::ranges::count(cluster.keepers, self) > 0 || random_id() % cluster.nodes.size() < kCallers;
}

std::optional<NodeId> ask_a_keeper(Network& network, const ClusterFile& cluster, int64_t timeout_ms) {
  const NodeId keeper = cluster.keepers[random_id() % cluster.keepers.size()];
  const auto hint = call<pb::LeaderHint>(network, keeper, find_leader_request(), {{}, timeout_ms});
  return hint.has_node() ? std::optional<NodeId>(hint.node()) : std::nullopt;
}

}  // namespace

// The size of cluster whose timing this node keeps towards the leader. By its own heartbeats, a leader
// tells whether its network's thread keeps up.
size_t Membership::pace(const ClusterFile& cluster) const {
  const bool is_keeper = std::ranges::count(cluster.keepers, node_.self.node) > 0;
  return is_keeper || leader_ == node_.self.node ? kKeeperPace : cluster.nodes.size();
}

pb::Heartbeat Membership::report_to(NodeId leader) {
  catalog_.forget_obstacle();
  // A node that leads finds out from its own lease whether it still does.
  if (leader_ != node_.self.node && leader_.exchange(leader) != leader) {
    departed_ = kNoNode;
    answered_ms_ = heard_ms_ = steady_ms();
    // Or all nodes' heartbeats would come as close together as the roll call.
    const auto gap_ms = static_cast<uint64_t>(heartbeat_gap_ms(pace(*node_.cluster.get())));
    next_heartbeat_ms_ = steady_ms() + static_cast<int64_t>(random_id() % gap_ms);
  }
  return take_heartbeat();
}

// The keepers' heartbeats are never carried, so they still find out whether the leader is there.
void Membership::add_heartbeat(const Incoming& call, pb::RangeOutcome& outcome) {
  const size_t nodes = pace(*node_.cluster.get());
  const bool arrives = call.from.node == leader_ && answered_ms_ != 0 && !call.connection.expired();
  if (!arrives || !outcomes_carry_heartbeats(nodes)) return;
  answered_ms_ = heard_ms_ = steady_ms();
  next_heartbeat_ms_ = steady_ms() + heartbeat_gap_ms(nodes);
  *outcome.mutable_heartbeat() = take_heartbeat();
}

void Membership::hear(Peer peer) {
  if (leader_ != node_.self.node) return;
  const std::lock_guard lock(mutex_);
  if (own_leader_) own_leader_->hear(peer);
}

// Called at each tick, so a longer gap shows that the process was not run.
void Membership::measure_usage() {
  constexpr int64_t kPeriodMs = 1000;
  const int64_t now_ms = steady_ms();
  const int64_t gap_ms = now_ms - std::exchange(ticked_ms_, now_ms);
  stopped_ms_ += std::max<int64_t>(0, gap_ms - tick_ms(node_.cluster.get()->nodes.size()));
  if (now_ms - usage_.at_ms < kPeriodMs) return;
  const Traffic traffic = node_.network.meter().total();
  const uint64_t moved_bytes = std::reduce(traffic.sent.begin(), traffic.sent.end()) +
                               std::reduce(traffic.received.begin(), traffic.received.end());
  const UsageReading now{now_ms, process_cpu_ms(), core_ticks(), moved_bytes, stopped_ms_};
  bottleneck_ = find_bottleneck(std::exchange(usage_, now), now, node_.limits.threads);
}

pb::Heartbeat Membership::take_heartbeat() {
  pb::Heartbeat beat;
  const Traffic traffic = node_.network.meter().total();
  beat.set_inventory_version(node_.store.version());
  beat.set_news_version(node_.store.news_version());
  beat.set_disk_failed(node_.store.disk().has_failed());
  if (const auto hangs = own_hangs()) *beat.mutable_hangs() = *hangs;
  beat.set_pid(static_cast<uint32_t>(::getpid()));
  beat.set_waiting_on(node_.waiting_on.exchange(kNoNode));
  beat.set_waiting_ranges(node_.waiting_ranges);
  beat.set_cut_from(node_.cut_from.exchange(kNoNode));
  beat.set_bottleneck(bottleneck_);
  beat.set_tasks(static_cast<uint32_t>(node_.tasks.count()));
  beat.set_connections(static_cast<uint32_t>(node_.network.statistics().connections));
  const uint64_t breaks = node_.network.statistics().breaks;
  beat.set_connection_broke(told_breaks_.exchange(breaks) != breaks);
  beat.set_memory_bytes(resident_bytes());
  beat.set_cpu_ms(process_cpu_ms());
  beat.set_input_bytes(node_.input_bytes);
  beat.mutable_sent()->Assign(traffic.sent.begin(), traffic.sent.end());
  beat.set_received(std::reduce(traffic.received.begin(), traffic.received.end()));
  return beat;
}

void Membership::send_heartbeat() {
  measure_usage();
  node_.accounts.usage().tick(node_.limits.threads);
  resign_if_folder_hangs();
  const NodeId leader = leader_;
  const size_t nodes = pace(*node_.cluster.get());
  // Among many nodes, the next one may be ten seconds away.
  if (const uint64_t news = node_.store.news_version(); std::exchange(told_news_version_, news) != news)
    next_heartbeat_ms_ = std::min<int64_t>(next_heartbeat_ms_, steady_ms() + heartbeat_ms(nodes));
  if (leader == kNoNode || stopping_ || steady_ms() < next_heartbeat_ms_) return;
  next_heartbeat_ms_ = steady_ms() + heartbeat_gap_ms(nodes);

  pb::Request request;
  *request.mutable_heartbeat() = take_heartbeat();
  request.mutable_heartbeat()->set_oldest_check_age_s(
      static_cast<uint32_t>(node_.store.oldest_check_age_ms() / 1000));
  if (leader == node_.self.node) request.mutable_heartbeat()->set_own_sent_ms(steady_ms());
  // After a cut, TCP's backoff would keep this node silent for up to as long again.
  const auto call = [=, this](const pb::Request& body, const auto& done) {
    node_.network.call(leader, body.SerializeAsString(), {{}, silence_limit_ms(nodes), kSpareLane}, done);
  };
  const auto take = [this, leader, sent_ms = steady_ms()](const Reply& reply) {
    if (leader != leader_) return;
    answered_ms_ = reply.error ? 0 : sent_ms;
    if (!reply.error || reply.error->fault() != Fault::kUnreachable) heard_ms_ = sent_ms;
    if (reply.error) return;
    is_known_ = true;
    const std::lock_guard lock(answer_mutex_);
    heartbeat_answer_ = reply.body;
  };
  const auto send = [=] {
    pb::Request dated = request;
    dated.mutable_heartbeat()->set_uptime_ms(static_cast<uint64_t>(steady_ms() - kProcessStartMs));
    call(dated, take);
  };
  if (is_known_ || leader == node_.self.node) return send();
  // The leader dates this process by its first heartbeat, so that must not wait for a connection.
  call(find_leader_request(), [=](const Reply& reply) { reply.error ? take(reply) : send(); });
}

Ids Membership::long_absent() {
  const std::lock_guard lock(answer_mutex_);
  return to_ids(parse<pb::IdSet>(heartbeat_answer_));
}

void Membership::renew_config() {
  const auto is_held = [this] {
    const std::lock_guard lock(mutex_);
    return own_leader_ && own_leader_->running() && own_term_->holds() && own_term_->proof()();
  };
  config_.step({.leader = leader_, .is_held = is_held, .long_absent = [this] { return long_absent(); }});
}

// A node that cannot goes on with the last certificate that it read, which etcd may no longer trust.
bool Membership::can_read_secrets(const ClusterFile& cluster) {
  constexpr int64_t kCheckGapMs = 1000;
  if (steady_ms() < next_secrets_check_ms_) return reads_secrets_;
  next_secrets_check_ms_ = steady_ms() + kCheckGapMs;
  looking_ms_ = 0;
  try {
    const DiskCall call(Storage::kOwn);
    check_secrets(cluster);
    reads_secrets_ = true;
  } catch (const std::exception& error) {
    if (std::exchange(reads_secrets_, false)) log("secrets_unreadable", "{}", error.what());
  }
  looking_ms_ = -1;
  return reads_secrets_;
}

// The threads that follow elections and renew the lease on the secrets both wait for that folder. So this
// node would keep its office, but soon accept no token.
void Membership::resign_if_folder_hangs() {
  const int64_t step_ms = tick_ms(node_.cluster.get()->nodes.size());
  storing_ms_ = config_.is_storing() ? storing_ms_ + step_ms : 0;
  int64_t waited_ms = looking_ms_;
  if (waited_ms >= 0 && !looking_ms_.compare_exchange_strong(waited_ms, waited_ms + step_ms)) waited_ms = 0;
  if (std::max(waited_ms, storing_ms_.load()) < kHungFolderMs || leader_ != node_.self.node) return;
  const std::lock_guard lock(mutex_);
  if (own_term_ != nullptr) own_term_->end("the disk with the cluster's folder hangs");
  leader_ = kNoNode;
}

void Membership::follow_election() {
  const std::lock_guard electing(election_mutex_);
  if (stopping_) return;
  const auto cluster = node_.cluster.get();
  const int64_t period_ms = heartbeat_ms(pace(*cluster));
  if (can_read_secrets(*cluster) && own_leader_ && own_leader_->running()) return;
  // After stepping down, leave the first turn to the others.
  if (own_leader_) next_campaign_ms_ = steady_ms() + (4 * period_ms);
  replace_own_leader(nullptr);
  const int64_t gap_ms = heartbeat_gap_ms(pace(*cluster));
  const int64_t trust_ms = 1000 + gap_ms + period_ms;
  const bool is_trusted = steady_ms() - answered_ms_ < trust_ms && leader_ != departed_;
  if (is_trusted || steady_ms() < next_election_ms_) return;
  // A new leader calls every node. So one that has had a leader asks at about the pace of its heartbeats,
  // and a slow leader among the keepers gets no flood of questions.
  const int64_t pause_ms = last_leader_ == kNoNode && leader_ == kNoNode ? period_ms : gap_ms;
  next_election_ms_ =
      steady_ms() + (pause_ms / 4) + static_cast<int64_t>(random_id() % 1024) * pause_ms / 2048;
  if (leader_ != kNoNode) last_leader_ = leader_;
  try {
    if (!may_call_etcd(*cluster, node_.self.node)) {
      const NodeId named = ask_a_keeper(node_.network, *cluster, period_ms).value_or(leader_);
      if (leader_.exchange(named) != named) next_heartbeat_ms_ = 0;
      if (named != kNoNode) departed_ = kNoNode;
      return;
    }
    const std::optional<Catalog::Leader> found = catalog_.leader();
    NodeId leader = found ? found->node : kNoNode;
    if (!std::exchange(vacant_, !found)) vacant_since_ms_ = steady_ms();
    if (!found && may_campaign(*cluster) && campaign(silence_limit_ms(pace(*cluster)) / 2))
      leader = node_.self.node;
    if (leader_.exchange(leader) != leader) next_heartbeat_ms_ = 0;
    if (leader != kNoNode) departed_ = kNoNode;
  } catch (const Error& error) {
    vacant_ = false;
    log("no_leader", "{}", error.what());
  }
}

// If etcd's own leader dies with ours, its successor renews every lease, and the cluster waits that much
// longer. So where there are plenty of nodes, those beside a member of etcd let the others go first.
bool Membership::may_campaign(const ClusterFile& cluster) const {
  constexpr size_t kPlentyOfNodes = 8;
  const NodeConfig& self = cluster.nodes[node_.self.node];
  const bool defers = departed_ == kNoNode && cluster.nodes.size() >= kPlentyOfNodes &&
                      std::ranges::count(cluster.etcd, self.machine, &EtcdConfig::machine) > 0;
  return !self.drained && !hang_watch().hangs(Storage::kOwn) && reads_secrets_ && !config_.is_disputed() &&
         storing_ms_ < kSlowFolderMs && steady_ms() >= next_campaign_ms_ &&
         (!defers || steady_ms() - vacant_since_ms_ > 2 * heartbeat_ms(pace(cluster)));
}

bool Membership::campaign(int64_t silence_ms) {
  std::unique_ptr<Catalog::Term> term = catalog_.campaign();
  if (!term) return false;
  log("elected", "{} leads, in epoch {}", node_.name, term->epoch());
  // It may have been down or cut off when a node was last added, retired or taken back.
  config_.catch_up();
  if (config_.is_disputed()) {
    next_campaign_ms_ = steady_ms() + (4 * silence_ms);
    return false;
  }
  const bool silent = last_leader_ != node_.self.node && steady_ms() - heard_ms_ > silence_ms;
  LeaderHost host{.self = node_.self.node,
                  .network = node_.network,
                  .cluster = node_.cluster,
                  .share_plan = std::bind_front(&Plans::put, &node_.plans),
                  .held_plan = std::bind_front(&Plans::latest_stored, &node_.plans),
                  .silent_leader = silent ? last_leader_ : departed_.load(),
                  .long_absent = long_absent(),
                  .buffers = node_.buffers};
  const Catalog::Term* held = term.get();
  replace_own_leader(std::make_unique<Leader>(std::move(host), std::move(term)), held);
  return true;
}

void Membership::hand_over() {
  constexpr int64_t kSuccessionMs = 1000;
  stopping_ = true;
  std::unique_lock electing(election_mutex_, std::try_to_lock);
  // A follower may be held up by etcd for seconds, and has nothing to hand over.
  if (!electing && leader_ != node_.self.node) return;
  if (!electing) electing.lock();
  if (!own_leader_) return;
  leader_ = kNoNode;
  replace_own_leader(nullptr);
  pb::HandOver news;
  if (tell_all(news) == 0) return;
  for (const int64_t end_ms = steady_ms() + kSuccessionMs; steady_ms() < end_ms;
       std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    if (const std::optional<Catalog::Leader> successor = catalog_.leader()) {
      news.set_successor(leader_ = successor->node);
      tell_all(news);
      return;
    }
  }
}

// Returns how many have answered within a moment.
size_t Membership::tell_all(const pb::HandOver& news) {
  constexpr int64_t kAnswerMs = 250;
  pb::Request request;
  *request.mutable_hand_over() = news;
  const size_t nodes = node_.cluster.get()->nodes.size();
  Calls calls(node_.network, [] {});
  for (NodeId node = 0; node < nodes; ++node)
    if (node != node_.self.node) calls.start(node, node, request, {{}, kAnswerMs, Lane::kControl});
  size_t answers = 0;
  for (size_t open = nodes - 1; open > 0; --open)
    if (const auto finished = calls.next_within(kAnswerMs); finished && !finished->reply.error) ++answers;
  return answers;
}

void Membership::note_hand_over(NodeId from, const pb::HandOver& news) {
  if (stopping_) fail(Fault::kStale, "{} is stopping too", node_.name);
  if (leader_ != from && leader_ != kNoNode) return;
  if (news.has_successor()) {
    if (news.successor() == node_.self.node) return;
    leader_ = news.successor();
    departed_ = kNoNode;
    next_heartbeat_ms_ = 0;
  } else {
    departed_ = from;
    next_election_ms_ = 0;
  }
}

void Membership::replace_own_leader(std::unique_ptr<Leader> leader, const Catalog::Term* term) {
  const std::lock_guard lock(mutex_);
  own_term_ = term;
  own_leader_.swap(leader);  // the old one is destroyed after the lock is released
}

uint64_t Membership::own_epoch() {
  const std::lock_guard lock(mutex_);
  return own_leader_ && own_leader_->running() ? own_term_->epoch() : 0;
}

void Membership::deliver(pb::Request request, const std::shared_ptr<Incoming>& incoming,
                         std::optional<uint64_t> epoch) {
  const std::lock_guard lock(mutex_);
  if (!own_leader_ || !own_leader_->running() || (epoch && epoch != own_term_->epoch()))
    fail(Fault::kStale, "{} is not the leader", node_.name);
  if (request.has_append())
    return appender_.post(std::make_shared<pb::Request>(std::move(request)), incoming);
  own_leader_->deliver(std::move(request), incoming);
}

}  // namespace prefixsort
