#include "client/cluster_client.h"

#include <set>

#include "base/clock.h"
#include "catalog/config/tokens.h"
#include "client/descriptors.h"
#include "client/reading/view_cache.h"
#include "net/direct_lines.h"
#include "protocol/ids.h"

namespace prefixsort {
namespace {

constexpr size_t kInformants = 3;
constexpr size_t kHintTag = SIZE_MAX;
constexpr size_t kStandInTag = SIZE_MAX - 1;
constexpr int64_t kStandInAfterMs = 30;
constexpr int64_t kHintTimeoutMs = 3'000;
constexpr int64_t kFirstSearchMs = 20;
constexpr int64_t kSearchEveryMs = 150;
constexpr int64_t kDoubtAfterMs = 1'000;
constexpr int64_t kRepeatAfterMs = 20'000;
// A cluster that has never answered at all is down, not changing its leader.
constexpr int64_t kFirstContactMs = 10'000;
// If disks have kept every node from leading for this long, the user has to act.
constexpr int64_t kDiskObstacleMs = 5'000;
// Nodes that start together miss one another for less than this.
constexpr int64_t kReportObstacleMs = 2'000;

thread_local std::string acting_for;

}  // namespace

// One request on its way to the leader. While no answer comes it keeps asking other nodes who leads, and
// sends the request to each node that they name, so a paused leader holds up nothing.
class ClusterClient::LeaderCall {
 public:
  LeaderCall(ClusterClient& client, const pb::Request& request, const AskOptions& options)
      : client_(client), request_(request), options_(options), calls_(client.network_, options.check) {}

  std::string run() {
    if (const NodeId leader = client_.leader_; leader != kNoNode) send_to(leader);
    if (options_.takes_stand_in)
      next_stand_in_ms_ = started_ms_ + (started_ms_ < client_.leader_late_until_ms_ ? 0 : kStandInAfterMs);
    for (int64_t now_ms = started_ms_; now_ms < deadline_ms(); now_ms = steady_ms()) {
      if (now_ms >= next_search_ms_) search();
      if (now_ms >= next_stand_in_ms_) ask_stand_in();
      auto finished =
          calls_.next_within(std::min({next_search_ms_, next_stand_in_ms_, deadline_ms()}) - now_ms);
      if (!finished) continue;
      if (finished->tag == kHintTag) {
        take_hint(finished->reply);
      } else if (finished->tag == kStandInTag
                     ? stands_in(finished->reply)
                     : is_answer(static_cast<NodeId>(finished->tag), finished->reply)) {
        return std::move(finished->reply.body);
      }
    }
    fail(Fault::kUnreachable, "no leader of the cluster in {} answers ({}); see `prefixsort cluster status`",
         client_.cluster_.get()->path.string(), obstacle_.empty() ? trouble_ : obstacle_);
  }

 private:
  int64_t deadline_ms() const {
    if (!client_.ever_answered_) return started_ms_ + std::min(options_.patience_ms, kFirstContactMs);
    if (candidates_.empty() && disk_blamed_last_ms_ - disk_blamed_first_ms_ > kDiskObstacleMs)
      return started_ms_;
    return started_ms_ + options_.hold_ms + options_.patience_ms;
  }

  void send_to(NodeId candidate) {
    if (!candidates_.insert(candidate).second) return;
    if (options_.unanswered != nullptr) ++*options_.unanswered;
    calls_.start(candidate, candidate, request_,
                 {.timeout_ms = options_.hold_ms + kRepeatAfterMs, .lane = Lane::kControl});
    next_search_ms_ = steady_ms() + options_.hold_ms + kDoubtAfterMs;
  }

  void search() {
    // Each informant costs a handshake, and one is nearly always enough.
    const bool is_first = next_search_ms_ == 0;
    const auto cluster = is_first ? client_.cluster_.get() : client_.reread();
    for (size_t asked = 0; asked < (is_first ? 1 : kInformants); ++asked) {
      // Keepers are the first to know of a new leader, and are easy to find among many nodes that are down.
      const bool asks_keeper = asked == kInformants - 1;
      const auto node = asks_keeper ? cluster->keepers[random_id() % cluster->keepers.size()]
                                    : static_cast<NodeId>(client_.next_informant_++ % cluster->nodes.size());
      calls_.start(kHintTag, node, find_leader_request(),
                   {.timeout_ms = kHintTimeoutMs, .lane = Lane::kControl});
    }
    const int64_t pause_ms = is_first ? kFirstSearchMs : kSearchEveryMs;
    next_search_ms_ = steady_ms() + (candidates_.empty() ? pause_ms : kDoubtAfterMs / 2);
  }

  // Each further keeper is asked after twice as long, so that those which are only slow get no flood.
  void ask_stand_in() {
    // Standing in costs the cluster far more than waiting for a leader that is only busy. That one's node
    // answers.
    if (!candidates_.empty() && started_ms_ >= client_.leader_late_until_ms_ &&
        !std::exchange(has_probed_, true)) {
      calls_.start(kHintTag, *candidates_.begin(), find_leader_request(),
                   {.timeout_ms = kHintTimeoutMs, .lane = Lane::kControl});
      next_stand_in_ms_ = steady_ms() + kStandInAfterMs;
      return;
    }
    const auto cluster = client_.cluster_.get();
    const auto keeper = [&] { return cluster->keepers[client_.stand_in_ % cluster->keepers.size()]; };
    if (stand_in_gap_ms_ > 2 * kStandInAfterMs) ++client_.stand_in_;
    if (candidates_.contains(keeper())) ++client_.stand_in_;
    pb::Request request = request_;
    request.set_for_stand_in(true);
    calls_.start(kStandInTag, keeper(), request, {.timeout_ms = kRepeatAfterMs, .lane = Lane::kControl});
    next_stand_in_ms_ = steady_ms() + stand_in_gap_ms_;
    stand_in_gap_ms_ = std::min(2 * stand_in_gap_ms_, 2 * kDoubtAfterMs);
  }

  bool stands_in(const Reply& reply) {
    if (reply.error && (reply.error->fault() == Fault::kMissing || reply.error->fault() == Fault::kConflict))
      throw Error(*reply.error);
    if (reply.error && stand_in_gap_ms_ <= 8 * kStandInAfterMs) next_stand_in_ms_ = 0;
    if (!reply.error && steady_ms() >= client_.leader_late_until_ms_)
      client_.leader_late_until_ms_ = steady_ms() + kDoubtAfterMs;
    if (!reply.error) client_.last_stand_in_ = reply.from.node;
    return !reply.error;
  }

  void take_hint(const Reply& reply) {
    if (reply.error) {
      if (!client_.ever_answered_) trouble_ = reply.error->what();
      return;
    }
    client_.ever_answered_ = true;
    const auto hint = parse<pb::LeaderHint>(reply.body);
    if (!hint.obstacle().empty()) note_obstacle(hint);
    if (has_probed_ && !was_refused_ && hint.has_node() && hint.node() == reply.from.node)
      next_stand_in_ms_ = std::max(next_stand_in_ms_, started_ms_ + kDoubtAfterMs);
    if (hint.has_node()) return send_to(hint.node());
    trouble_ = "the nodes have no leader, which needs most etcd members to be up";
  }

  void note_obstacle(const pb::LeaderHint& hint) {
    const int64_t now_ms = steady_ms();
    const bool disk_was_blamed = now_ms - disk_blamed_last_ms_ < kDiskObstacleMs / 2;
    if (hint.disk_obstacle() || !disk_was_blamed) obstacle_ = hint.obstacle();
    if (!hint.disk_obstacle()) return report_if_lasting(now_ms);
    if (!disk_was_blamed) disk_blamed_first_ms_ = now_ms;
    disk_blamed_last_ms_ = now_ms;
  }

  void report_if_lasting(int64_t now_ms) {
    if (!obstructed_since_ms_) obstructed_since_ms_ = now_ms;
    if (report_obstacle == nullptr || now_ms - *obstructed_since_ms_ < kReportObstacleMs) return;
    if (candidates_.empty() && reported_.insert(obstacle_).second) report_obstacle(obstacle_);
  }

  bool is_answer(NodeId candidate, const Reply& reply) {
    candidates_.erase(candidate);
    const bool moved =
        reply.error && (reply.error->fault() == Fault::kStale || reply.error->fault() == Fault::kUnreachable);
    if (options_.unanswered != nullptr && (!moved || reply.error->fault() == Fault::kStale))
      --*options_.unanswered;
    client_.leader_ = moved ? kNoNode : candidate;
    if (!moved) client_.last_stand_in_ = kNoNode;
    if (!reply.error) return true;
    if (!moved) throw Error(*reply.error);
    if (options_.takes_stand_in && !std::exchange(was_refused_, true) &&
        started_ms_ >= client_.leader_late_until_ms_)
      next_stand_in_ms_ = 0;
    trouble_ = reply.error->what();
    next_search_ms_ = std::min(next_search_ms_, steady_ms() + kSearchEveryMs);
    return false;
  }

  ClusterClient& client_;
  const pb::Request& request_;
  const AskOptions& options_;
  Calls calls_;
  std::set<NodeId> candidates_;
  int64_t started_ms_ = steady_ms();
  int64_t next_search_ms_ = 0;
  int64_t next_stand_in_ms_ = INT64_MAX;
  int64_t stand_in_gap_ms_ = 2 * kStandInAfterMs;
  bool has_probed_ = false;
  bool was_refused_ = false;
  std::string trouble_ = "no reply";
  std::string obstacle_;
  std::optional<int64_t> obstructed_since_ms_;
  std::set<std::string> reported_;
  int64_t disk_blamed_first_ms_ = 0;  // the latest unbroken spell
  int64_t disk_blamed_last_ms_ = 0;
};

ClusterClient::ClusterClient(ClusterFile cluster, std::shared_ptr<ReadBudget> read_budget,
                             const HostNode* host)
    : cluster_(std::move(cluster)),
      read_budget_(std::move(read_budget)),
      next_informant_(random_id() >> 1),
      stand_in_(random_id() >> 1),
      network_(network_options(host != nullptr)),
      host_(host),
      lines_(host != nullptr ? std::make_unique<DirectLines>(network_options(false)) : nullptr),
      views_(host != nullptr ? std::make_unique<ViewCache>(*this, *host) : nullptr) {}

ClusterClient::~ClusterClient() = default;

NetworkOptions ClusterClient::network_options(bool takes_relays) const {
  const auto address_of = [this](NodeId node) {
    const auto cluster = listing(node);
    if (node >= cluster->nodes.size()) {
      fail(Fault::kFailed, "it is not in {}; run `prefixsort cluster sync`", cluster->path.string());
    }
    return cluster->nodes[node].address;
  };
  std::function<size_t()> node_count;
  if (takes_relays) node_count = std::bind_front(&ClusterClient::node_count, this);
  const auto cluster = cluster_.get();
  return {.secrets = tokens_of(*cluster),
          .tls = cluster->tls,
          .address_of = address_of,
          .max_dialed_per_lane = connections_per_lane(),
          .node_count = node_count};
}

std::shared_ptr<const ClusterFile> ClusterClient::reread() const {
  cluster_.poll();
  return cluster_.get();
}

std::shared_ptr<const ClusterFile> ClusterClient::listing(NodeId node) const {
  const auto cluster = cluster_.get();
  return node < cluster->nodes.size() ? cluster : reread();
}

std::string ClusterClient::node_name(NodeId node) const {
  return knows(node) ? cluster_.get()->nodes[node].name : fmt::format("node {}", node);
}

std::string ClusterClient::machine_name(NodeId node) const {
  return knows(node) ? cluster_.get()->nodes[node].machine : fmt::format("machine of node {}", node);
}

void ClusterClient::notify_leader(const pb::Request& request) {
  constexpr int64_t kFlushMs = 100;
  const NodeId leader = leader_;
  const CallOptions options{.timeout_ms = kHintTimeoutMs, .lane = Lane::kControl};
  Calls calls(network_, [] {});
  if (leader != kNoNode) calls.start(0, leader, request, options);
  if (const NodeId keeper = last_stand_in_; keeper != kNoNode) {
    pb::Request passed_on = request;
    passed_on.set_for_stand_in(true);
    calls.start(0, keeper, passed_on, options);
  }
  // A command may be about to exit.
  if (host_ == nullptr && calls.in_flight() > 0) calls.next_within(kFlushMs);
}

ClusterClient::ActingFor::ActingFor(std::string token_name) { acting_for = std::move(token_name); }

ClusterClient::ActingFor::~ActingFor() { acting_for.clear(); }

std::string ClusterClient::ask_leader(const pb::Request& request, const AskOptions& options) {
  if (acting_for.empty()) return LeaderCall(*this, request, options).run();
  pb::Request named = request;
  named.set_token_name(acting_for);
  return LeaderCall(*this, named, options).run();
}

}  // namespace prefixsort
