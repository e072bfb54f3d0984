#pragma once

#include "job/copies/copy_checks.h"
#include "job/copies/live_ranges.h"
#include "job/copies/refusals.h"
#include "job/file_index.h"

namespace prefixsort {

// Looks after the copies of one table, dataset or upload. Each range has a *wanted* set of nodes, and each of
// those must hold its live files. So the reconciler copies what is missing, has the copies that stay checked,
// and only then gives up those that are unwanted.
//
// The set is the best of the nodes that hold the range now, filled up with their partners. That is all there
// is to a mirror, a repair and a drain. A *move* puts one node in the place of another: see balancer.h.
// Nothing is kept that a new leader would need, and only ranges that something has happened to are looked at.
class Reconciler {
 public:
  struct Order {
    uint64_t job = 0;  // that pays
    NodeCommand command;
  };
  // The open jobs that build on the table or read the dataset.
  struct Users {
    std::set<uint64_t> live_edits;  // they never end, so moves go on beside them
    bool has_others = false;        // those count on where the files are
    bool operator==(const Users&) const = default;
  };

  // What all tables have in common.
  struct Commons {
    const World& world;
    const FileIndex& index;
    std::function<void()> follow_nodes;    // passes on all changes of nodes that are news
    std::map<NodeId, unsigned> repairs{};  // that each node is running
  };

  Reconciler(Commons& commons, size_t copies);
  Reconciler(const Reconciler&) = delete;
  Reconciler& operator=(const Reconciler&) = delete;
  ~Reconciler();

  KeptVersion& add(StoredVersion subject, JobFiles& files);
  // Returns the files that are no longer live.
  std::vector<FileKey> remove(const KeptVersion& version);
  auto versions() const { return ranges_.versions(); }
  // In place of its last. A version that the catalogue does not name is only kept safe.
  void set_effort(KeptVersion& version, Effort effort, size_t rank, bool is_named);
  void set_users(Users users);

  // The file has come or gone, or a node that has it has changed.
  void note_change(const FileKey& file, bool is_gone);
  void note_nodes(bool has_new_layout);
  void catch_up();

  std::vector<Order> advance();
  // Files that can go at once, all together. No copy does until those that stay in its place have been read
  // since their nodes last came up, which the next `advance` sees to.
  std::vector<PlacedFile> take_garbage(KeptVersion& version);

  bool is_live(const FileKey& file) const { return !ranges_.ranges_of(file).empty(); }
  // An append replaces a version sooner than a large copy ends. The copy then stays for the next to rest on.
  bool is_carried(const FileKey& file) const { return carried_.contains(file); }
  // Whether it has nothing to do until something changes.
  bool at_rest() const;
  bool is_repairing() const { return copying_ > 0; }
  bool is_checking(const KeptVersion& version) const {
    return checks_.are_due() && checks_payer_ == version.job();
  }
  pb::DiskRefusal refusal() const { return refusals_.describe(world_.now_ms); }
  // Has the item copied before all others. Returns whether that is news.
  bool hurry(const KeptVersion& version, size_t item);

  // One node's share of a range.
  struct Share {
    RangeId range = 0;
    uint64_t bytes = 0;
    std::set<NodeId> others;  // that have the other copies
  };
  // Nothing unless the catalogue names the file, and all such files of its range have just their wanted
  // copies.
  std::optional<Share> share_of(const FileKey& file, NodeId node) const;
  std::vector<FileKey> files_not_apart();
  // Returns false if the move cannot begin. Otherwise `ended` is called once one of the two has given the
  // range up, with whether a copy has failed.
  bool move(RangeId range, NodeId from, NodeId to, std::function<void(bool)> ended);
  // Appends put new deltas on a range faster than copies could follow. So once its files have arrived, the
  // target is the old holder's *heir*, and they send their deltas there. kNoNode if this holder has none.
  NodeId heir_of(NodeId holder, const pb::FileName& segment) const;

 private:
  using Item = LiveRanges::Item;
  enum class Urgency : uint8_t { kRebuild, kHurried, kExposed, kMirror, kShort };
  struct Need {
    Item item;
    Urgency urgency = Urgency::kShort;
  };
  using Place = std::tuple<Urgency, size_t, uint32_t, RangeId>;  // with the version's rank, and the item
  // What one node has to send.
  struct Lane {
    std::set<Place> queue;
    unsigned running = 0;
    unsigned repairs = 0;  // among those
    uint64_t running_bytes = 0;
    unsigned extra_slots = 0;
  };
  struct Move {
    NodeId from = kNoNode;
    NodeId to = kNoNode;
    std::function<void(bool)> ended;
    size_t copies_left = 0;  // appends may be unable to use the heir
    bool has_failed = false;
    std::optional<std::set<uint64_t>> writers{};  // the live edits that were open when it got its heir
    NodeId giver = kNoNode;                       // once it is settled which of the two keeps the range
    std::optional<Order> call_off{};              // its running copy
  };
  // Only while the range has a flaw that is being mended, or a move.
  struct Work {
    NodeId sender = kNoNode;  // in whose queue it is
    Place place{};
    bool is_running = false;
    bool is_hurried = false;
    bool detours =
        false;  // its last task met a full or failing disk, so the next writes nothing on that node
    std::vector<FileKey> carried;
    std::unique_ptr<Move> move;
  };

  std::vector<NodeId> wanted(RangeId range, const std::vector<NodeId>& holders) const;
  std::optional<Need> need_of(RangeId range) const;
  void review(RangeId range, std::vector<Order>& orders);
  void dequeue(Work& work);
  void end_work(RangeId range);
  bool has_room(NodeId sender, Urgency urgency, uint64_t bytes) const;
  void visit(NodeId sender, std::vector<Order>& orders);
  std::optional<NodeCommand> remedy(RangeId range, const Need& need, const Assessment& state);
  NodeId choose_target(RangeId range, const Need& need, NodeId from);
  void start(RangeId range, const Need& need, NodeId sender, uint64_t bytes, NodeCommand& command);
  void carry(Work& work, NodeCommand& command);
  KeptVersion* find_version(uint64_t job) const;
  KeptVersion* first_payer() const;
  // In moves.cpp.
  bool is_moved(const Move& move, const Item& item) const;
  void advance_move(RangeId range, Work& work, std::vector<Order>& orders);

  Commons& commons_;
  const World& world_ = commons_.world;
  const FileIndex& index_ = commons_.index;
  const size_t copies_;
  LiveRanges ranges_;
  Users users_;
  bool has_stale_flaws_ = false;  // a spread range rests on every origin
  bool has_stale_ranks_ = false;
  std::vector<RangeId> to_review_;
  std::unordered_map<RangeId, Work> work_;
  std::set<RangeId> moving_;
  std::multiset<FileKey> carried_;
  std::map<NodeId, Lane> lanes_;
  std::set<NodeId> to_visit_;         // may have both work and room for it
  std::map<NodeId, int> incoming_;    // tasks that send to each node
  std::optional<NodePicker> picker_;  // only while there is work
  unsigned copying_ = 0;
  unsigned rebuilding_ = 0;
  Refusals refusals_;
  CopyChecks checks_{world_};
  uint64_t checks_payer_ = 0;
};

}  // namespace prefixsort
