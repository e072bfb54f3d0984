#pragma once

#include <deque>
#include <map>
#include <set>

#include "job/copies/copy_checks.h"
#include "job/copies/stored_version.h"
#include "job/file_index.h"
#include "job/scheduling/safety.h"

namespace prefixsort {

// Looks after one version, dataset or upload: mirrors it, repairs it, and says which files it can spare.
class ReplicaRepairer {
 public:
  enum class RepairLevel : uint8_t {
    kReadable,  // only rebuild ranges that have no segment
    kSafe,      // also make second copies where one more failure would lose keys
    kFull,      // also mirror, if the table asks for it
    kWhole,     // also mirror if it does not, since a job is updating it in place
  };
  struct Health {
    uint64_t mirrored = 0;
    uint64_t not_apart = 0;  // that lack two copies that are apart: see catalog/config/copy_sets.h
    uint64_t at_risk = 0;
    uint64_t unreadable = 0;
  };

  // What the other versions of a table that takes appends have begun.
  struct Underway {
    std::set<std::string> ranges;  // that are being copied, by their lower bounds
    std::map<NodeId, unsigned> load;
    bool has_checks = false;
  };

  ReplicaRepairer(StoredVersion subject, const World& world, JobFiles& files,
                  const FileIndex* index = nullptr);

  std::vector<NodeCommand> advance(RepairLevel effort) { return advance(effort, Underway()); }
  std::vector<NodeCommand> advance(RepairLevel effort, const Underway& others);
  void add_shared_work(const StoredVersion& other, Underway& underway) const;
  // Whether it has copied a range that a later version has changed since, and has yet to repair.
  bool has_layers_for(ReplicaRepairer& later) const;
  // Has the item copied before all others. Returns whether that is news.
  bool hurry(size_t item);
  // Files that can go at once, all together. Empty unless something has changed since the last call.
  // Those `in_transit` keep all their copies. No copy goes until those that stay in its place have been read
  // since their nodes last came up, which the next `advance` sees to.
  std::vector<PlacedFile> take_garbage(const std::set<FileKey>& in_transit = {});

  const StoredVersion& subject() const { return subject_; }
  bool idle() const { return work_.empty(); }
  bool has_queued() const { return !to_visit_.empty(); }
  bool is_busy() const { return !idle() || checks_.have_begun(); }
  bool is_checking() const { return checks_.are_running(); }
  // Whether some of its work is for items at risk, and not only for the mirror.
  bool is_repairing() const { return !idle() && *work_.rbegin() >= Safety::kExposed; }
  // Whether it has nothing to do until something changes.
  bool at_rest() const {
    return idle() && to_visit_.empty() && !checks_.are_due() &&
           swept_ == Versions(world_.version, subject_.files_version());
  }
  // Either makes the next `advance` go over all items.
  bool has_missed_nodes() const { return scanned_.first != world_.version; }
  bool has_missed_files() const { return idle() && scanned_.second != subject_.files_version(); }
  pb::DiskRefusal refusal() const;  // empty if there is none
  size_t items() const { return subject_.items(); }
  Assessment assess(size_t item);
  const Health& health();
  bool mirrored() { return health().mirrored == items(); }

 private:
  const std::vector<uint32_t>& items_to_judge();
  std::vector<NodeCommand> advance_repairs(RepairLevel effort, const Underway& others);
  std::vector<NodeCommand> start_work(const Underway& others);
  bool are_checked(const pb::FileName& name, const std::vector<NodeId>& holders);
  void start(size_t item, Safety safety, NodeId queue, NodeCommand& command);
  void note_room(const Outcome& outcome, NodeId target, int64_t began_ms);
  bool needs_work(const Assessment& state) const;
  void enqueue(size_t item);
  NodeId choose_partner(const pb::FileName& name, NodeId from);
  std::optional<NodeCommand> remedy(size_t item, const Assessment& state);
  NodeCommand rebuild_on(NodeId node, size_t item) const;
  NodeCommand rebuild_away_from(NodeId holder, size_t item);

  StoredVersion subject_;
  const World& world_;
  JobFiles& files_;
  const FileIndex* index_;            // with it, a delta goes where its layers are
  std::optional<SafetyJudge> judge_;  // always has a value
  std::optional<NodePicker> picker_;  // only while there is work
  CopyChecks checks_{world_};
  RepairLevel effort_ = RepairLevel::kReadable;
  std::map<NodeId, std::deque<size_t>> queues_;
  std::set<NodeId> to_visit_;  // may have both work and room for it
  std::map<NodeId, unsigned> load_;
  std::map<NodeId, int> incoming_;  // tasks that send to each node
  std::multiset<Safety> work_;      // that of each item in work, when it began
  // Items whose usual remedy met a full or failing disk. Their next writes nothing on the node that had it.
  std::set<size_t> detoured_;
  struct Running {
    int64_t began_ms = 0;
    NodeId queue = kNoNode;
  };
  std::map<size_t, Running> running_;  // by item
  std::set<size_t> hurried_;
  std::set<size_t> repaired_;
  // By full or failing disks, since any work last succeeded.
  struct Refusals {
    int64_t first_ms = 0;  // shortly before the first of them
    int64_t last_ms = 0;
    std::string last;
    std::set<NodeId> targets;  // that have taken no copy since
  };
  std::optional<Refusals> refusals_;
  int64_t succeeded_ms_ = 0;
  using Versions = std::pair<uint64_t, uint64_t>;
  Versions scanned_;
  Versions swept_;
  bool spared_in_transit_ = false;
  Versions judged_;
  Versions listed_;  // with the files of earlier jobs only
  std::vector<uint32_t> items_to_judge_;
  Health health_;
};

}  // namespace prefixsort
