#pragma once

#include <memory>
#include <mutex>

#include "catalog/catalog.h"
#include "leader/leader.h"
#include "node/config_sync.h"
#include "node/context.h"
#include "node/origin/bottleneck.h"
#include "node/uploads/appender.h"

namespace prefixsort {

// Ties a node to the leader: sends it heartbeats, looks for another when they fail, and stands for
// election when there is none. Only then does a node talk to etcd.
class Membership {
 public:
  Membership(NodeContext& node, Catalog& catalog, ConfigSync& config)
      : node_(node), catalog_(catalog), config_(config) {}

  // Call each from a thread of its own, so that a slow etcd cannot hold up heartbeats.
  void send_heartbeat();
  void follow_election();
  void renew_config();

  // Gives up office for good, if this node has it, and returns once the others know who has taken over.
  void hand_over();
  void note_hand_over(NodeId from, const pb::HandOver& news);

  // A leader has asked for the whole inventory. The answer stands in for a heartbeat.
  pb::Heartbeat report_to(NodeId leader);
  // Adds the next heartbeat to the answer to this call, if that saves the leader one.
  void add_heartbeat(const Incoming& call, pb::RangeOutcome& outcome);
  // Any request proves its sender's life, which matters if this node leads.
  void hear(Peer peer);

  NodeId leader() const { return leader_; }
  // The nodes that the leader has last named as down for long.
  Ids long_absent();
  // Hands the request to the leader's loop if this node leads, in that epoch if one is given. Throws
  // otherwise.
  void deliver(pb::Request request, const std::shared_ptr<Incoming>& incoming,
               std::optional<uint64_t> epoch = std::nullopt);
  // Of the term that this node holds, or else 0.
  uint64_t own_epoch();

 private:
  size_t pace(const ClusterFile& cluster) const;
  bool may_campaign(const ClusterFile& cluster) const;
  bool can_read_secrets(const ClusterFile& cluster);
  void resign_if_folder_hangs();
  void measure_usage();
  pb::Heartbeat take_heartbeat();
  bool campaign(int64_t silence_ms);
  size_t tell_all(const pb::HandOver& news);
  void replace_own_leader(std::unique_ptr<Leader> leader, const Catalog::Term* term = nullptr);

  NodeContext& node_;
  Catalog& catalog_;
  ConfigSync& config_;
  Appender appender_{node_};
  std::atomic<NodeId> leader_ = kNoNode;
  // When the last heartbeat that got an answer was sent.
  std::atomic<int64_t> answered_ms_ = 0;
  std::atomic<int64_t> heard_ms_ = 0;  // a refusal counts too
  NodeId last_leader_ = kNoNode;
  bool vacant_ = false;  // as etcd last said
  int64_t vacant_since_ms_ = 0;
  std::atomic<int64_t> next_heartbeat_ms_ = 0;
  std::atomic<int64_t> next_election_ms_ = 0;
  std::atomic<NodeId> departed_ = kNoNode;  // the leader that said that it is stopping
  std::atomic<bool> stopping_ = false;
  uint64_t told_news_version_ = 0;
  std::atomic<bool> is_known_ = false;  // some leader has answered a heartbeat
  int64_t ticked_ms_ = steady_ms();
  int64_t stopped_ms_ = 0;
  std::atomic<uint64_t> told_breaks_ = 0;
  UsageReading usage_{ticked_ms_, process_cpu_ms(), core_ticks()};
  std::atomic<pb::Bottleneck> bottleneck_ = pb::BOTTLENECK_NONE;
  std::mutex election_mutex_;
  int64_t next_campaign_ms_ = 0;
  int64_t next_secrets_check_ms_ = 0;
  bool reads_secrets_ = true;
  // How long a look at the secrets has been under way, in ticks so that a pause does not count; or -1.
  std::atomic<int64_t> looking_ms_ = -1;
  // Likewise, how long every tick has found a write to their folder under way.
  std::atomic<int64_t> storing_ms_ = 0;
  std::mutex answer_mutex_;
  std::string heartbeat_answer_;  // the last; see LeaderEnv
  std::mutex mutex_;
  std::unique_ptr<Leader> own_leader_;
  const Catalog::Term* own_term_ = nullptr;  // which that owns
};

}  // namespace prefixsort
