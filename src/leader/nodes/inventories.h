#pragma once

#include <functional>
#include <map>
#include <set>

#include "job/file_index.h"
#include "leader/nodes/node_calls.h"
#include "leader/tables/kept_digests.h"

namespace prefixsort {

// Keeps the file index true to the nodes' disks, by their inventories and receipts, and has files deleted.
// A file that holds other keys than the catalogue has for its name never enters the index.
class Inventories {
 public:
  using Done = std::function<void()>;
  // Called when a node that was down has listed all of its files, with when it was asked for the last of
  // them.
  using Listed = std::function<void(NodeId, const pb::Inventory&, int64_t asked_ms)>;

  Inventories(LeaderEnv& env, Mailbox& mailbox, NodeCalls& calls, const World& world, KeptDigests* digests,
              Listed listed)
      : env_(env),
        mailbox_(mailbox),
        calls_(calls),
        world_(world),
        digests_(digests),
        listed_(std::move(listed)) {}

  void add_nodes() { nodes_.resize(world_.nodes.size()); }
  FileIndex& index() { return index_; }

  bool asking(NodeId node) const { return nodes_[node].asking; }
  // Asks a node that is down, or that has got further than it has listed.
  void catch_up(NodeId node, uint64_t version, uint64_t news_version);
  // What a file of this name must hold, if that is known.
  std::optional<uint64_t> digest_due(const pb::FileName& name);
  // Its next inventory will be a whole one.
  void forget(NodeId node);
  // Counts the orders under way that change the node's files, and will have them listed.
  void expect_changes(NodeId node, int orders);
  // False if the node must be asked after all. A job that `lists_later` does that with its last check.
  bool take_receipt(const pb::Receipt& receipt, bool lists_later = false);
  std::vector<NodeId> nodes_with_gaps() const;
  // Learns what has changed on these nodes. One that does not answer is declared lost.
  void refresh(const std::vector<NodeId>& nodes, Charge charge, Done done);
  // Whether its counts show that the node holds just what it has listed.
  bool is_current(const pb::Counts& counts) const;

  // Forgets the files at once, so that nothing counts on them, and has them deleted.
  void remove(const std::vector<PlacedFile>& files, Charge charge);
  // Calls `done` once no order to delete files of the job is under way, perhaps at once.
  void after_deletions(uint64_t job, Done done);
  bool is_deleting(uint64_t job) const { return deletions_.contains(job); }
  // Files that turn up unasked are this load's, and it pays for listing them. 0 for none.
  void expect_uploads(uint64_t job) { loading_job_ = job; }
  // Nodes that report in keep these jobs' plans, and the leader keeps their files' metadata whole.
  void set_open_jobs(Ids jobs);

 private:
  struct Node {
    uint64_t version = 0;
    std::map<uint64_t, FileKey> ahead;  // the later versions whose receipts have been taken
    uint64_t fence = 0;
    bool asking = false;
    std::optional<pb::Inventory> reporting_in;  // has the heartbeat of a whole inventory, until its last page
    int changes_due = 0;
    Charge next_charge;
    std::vector<Done> asked;    // wait for the inventory that is on its way
    std::vector<Done> waiting;  // need a later one
    // The files that it has been told to delete, until it has listed the outcome. If it lists one anew
    // meanwhile, that may be older news than the order, and so is held back.
    std::multiset<FileKey> doomed;
    std::map<FileKey, pb::FileInfo> relisted;
  };
  struct Deletions {
    size_t orders = 0;
    std::vector<Done> waiting;
  };

  static void close_gap(Node& state);
  void ask(NodeId node);
  void ask_for_page(NodeId node);
  void take(NodeId node, const pb::Inventory& inventory);
  void add_file(NodeId node, const pb::FileInfo& info);
  bool holds_what_is_due(NodeId node, const pb::FileInfo& info);
  void order_deletion(NodeId node, pb::Request order, Charge charge);
  void end_deletion(NodeId node, const std::vector<FileKey>& files);

  LeaderEnv& env_;
  Mailbox& mailbox_;
  NodeCalls& calls_;
  const World& world_;
  KeptDigests* digests_;  // none without a catalogue
  Listed listed_;
  std::vector<Node> nodes_;
  FileIndex index_;
  std::map<uint64_t, Deletions> deletions_;  // by job
  uint64_t loading_job_ = 0;
  Ids open_jobs_;
};

}  // namespace prefixsort
