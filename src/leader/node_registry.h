#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "catalog/cluster_file.h"
#include "job/file_index.h"
#include "job/world.h"
#include "leader/env.h"
#include "leader/mailbox.h"
#include "protocol/rpc.h"

namespace prefixsort {

// The leader's view of the nodes: which are up, and what they hold. A node is up only from the moment
// that it has listed its files, so one that returns with an old or empty disk is never taken at its old
// word. All calls to nodes go through here. Callbacks run on the leader's thread, never inside a call.
class NodeRegistry {
 public:
  using Done = std::function<void()>;

  NodeRegistry(LeaderEnv& env, std::shared_ptr<Mailbox> mailbox, uint64_t epoch);

  void follow(const ClusterFile& cluster);
  void hear(Peer peer, const pb::Heartbeat& heartbeat, int64_t at_ms);
  // The node must send a heartbeat at once, or be lost.
  void suspect(NodeId node, int64_t now_ms);
  void expire(int64_t now_ms);
  bool hears_no_other_machine(int64_t now_ms) const;
  // Whether half of the nodes have missed some heartbeats just now.
  bool hears_most_late(int64_t now_ms) const;
  // False until the nodes have had time to report to this leader.
  bool assembled() const { return assembled_; }

  bool complete() const { return complete_; }  // every node is up

  const World& world() const { return world_; }
  FileIndex& file_index() { return file_index_; }
  const FileIndex& file_index() const { return file_index_; }
  // The life that it was last heard from in.
  uint64_t incarnation(NodeId node) const { return node < members_.size() ? members_[node].incarnation : 0; }
  // A node whose connection has just broken may be back with its next heartbeat.
  bool knows_who_is_absent(int64_t now_ms) const;
  // When a node that was up was last lost.
  int64_t last_loss_ms() const { return last_loss_ms_; }
  // The nodes that are down, or have started in the last `age_ms`.
  Ids lost_within(int64_t age_ms) const;
  pb::StatusReply status();

  // A call without a time limit ends at the latest when its node is declared lost.
  void call(NodeId node, pb::Request request, Charge charge, int64_t timeout_ms, Network::Callback done);
  // For a request that is safe to repeat. It is sent again if its connection breaks, as long as its job can
  // pay.
  void call_with_retry(NodeId node, pb::Request request, Charge charge, Network::Callback done,
                       unsigned tries = 0);
  // Takes sorting bytes from a running job, if it has that many. Null once it has ended.
  void set_payer(uint64_t job, std::function<bool(uint64_t)> pay);
  // Gives up the calls to the node, and stops the copies that need it. It is up again once it has listed its
  // files.
  void lose(NodeId node, std::string_view why);
  // Learns what has changed on these nodes. One that does not answer is declared lost.
  void refresh(const std::vector<NodeId>& nodes, Charge charge, Done done);
  std::vector<NodeId> nodes_up() const;
  // Those that are up, but for the ones whose counts show that they hold just what they have listed.
  std::vector<NodeId> nodes_in_doubt(const std::vector<pb::Counts>& round) const;
  // `returned` is called as the node answers, and `settled` once its effects are in the file index.
  void run(uint64_t job, NodeCommand command, Done returned, std::function<void(const Outcome&)> settled);
  // Forgets the files at once, so that nothing counts on them, and has them deleted.
  void remove(const std::vector<PlacedFile>& files, Charge charge);
  // Calls `done` once no order to delete files of the job is under way, perhaps at once.
  void after_deletions(uint64_t job, Done done);
  // Files that turn up unasked are this load's, and it pays for listing them. 0 for none.
  void expect_uploads(uint64_t job) { loading_job_ = job; }
  // Nodes that report in keep these jobs' plans, and the leader keeps their files' metadata whole.
  void set_open_jobs(Ids jobs);

 private:
  struct Member {
    uint64_t incarnation = 0;
    uint64_t generation = 0;  // rises at each loss, to void the answers of before
    int64_t heard_ms = 0;
    std::optional<int64_t> suspected_ms;  // and not heard since
    int64_t overdue_ms = 0;               // when it last was
    int64_t started_ms = 0;               // at the latest
    int64_t asked_ms = 0;
    pb::Heartbeat heartbeat;
    uint64_t version = 0;
    uint64_t fence = 0;
    bool asking = false;
    Charge next_charge;
    std::vector<Done> asked;                                 // wait for the inventory that is on its way
    std::vector<Done> waiting;                               // need a later one
    std::map<std::pair<uint64_t, Counter>, unsigned> tasks;  // by job and counter
    unsigned changes_due = 0;  // orders under way that change its files, and will have them listed
    // The files that it has been told to delete, until it has listed the outcome. If it lists one anew
    // meanwhile, that may be older news than the order, and so is held back.
    std::multiset<FileKey> doomed;
    std::map<FileKey, pb::FileInfo> relisted;
  };
  struct Deletions {
    size_t orders = 0;
    std::vector<Done> waiting;
  };

  void summon(NodeId node);
  void note_late_answer(int64_t now_ms);
  void watch(int64_t now_ms);
  void ask_inventory(NodeId node);
  void take_inventory(NodeId node, const pb::Inventory& inventory);
  void add_file(NodeId node, const pb::FileInfo& info);
  // False if the node must be asked after all.
  bool take_receipt(const pb::Receipt& receipt);
  bool pay(Charge charge, uint64_t bytes);
  void announce_losses();
  void order_deletion(NodeId node, pb::Request order, Charge charge);
  void end_deletion(NodeId node, const std::vector<FileKey>& files);

  LeaderEnv& env_;
  std::shared_ptr<Mailbox> mailbox_;
  uint64_t epoch_;
  World world_;
  std::vector<Member> members_;
  FileIndex file_index_;
  int64_t elected_ms_ = env_.steady_ms();
  int64_t expired_ms_ = elected_ms_;
  NodeId next_in_roll_call_ = 0;
  int64_t gathering_ms_ = 0;  // when the roll call, or a node's first report, was last under way
  bool assembled_ = false;
  bool complete_ = false;
  std::map<uint64_t, Deletions> deletions_;                   // by job
  std::map<uint64_t, std::function<bool(uint64_t)>> payers_;  // by job
  uint64_t last_serial_ = 0;
  uint64_t loading_job_ = 0;
  Ids open_jobs_;
  int64_t last_loss_ms_ = elected_ms_;
  std::optional<int64_t> late_answer_ms_;  // the latest, to a summons
  int64_t lenient_until_ms_ = 0;           // until then, only the silence limit counts
  std::vector<NodeId> unannounced_;        // lost
  int64_t next_announcement_ms_ = 0;
};

}  // namespace prefixsort
