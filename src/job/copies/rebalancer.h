#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>

#include "job/copies/move_plan.h"

namespace prefixsort {

// Moves copies that are not apart, and evens out the nodes' stored bytes. A move makes a third copy of its
// files, has the one that stays checked, and only then gives up the old one.
// It keeps nothing that a new leader would need.
//
// Appends put new deltas on those files meanwhile, faster than copies could follow. So once the files have
// arrived, the target is the old holder's *heir*: appends send their deltas there instead. When the appends
// that began before that have ended, a further round takes what they have left on the old holder.
class Rebalancer {
 public:
  // Moves are charged to a job, which names their table or dataset.
  struct Tables {
    std::function<LiveFiles()> live_files;        // of the stripe
    std::function<bool(uint64_t job)> is_in_use;  // a running job counts on where its files are
    std::function<void(uint64_t job, NodeCommand)> run;
    std::function<void(uint64_t job, const std::vector<PlacedFile>&)> remove;  // from the index, at once
    std::function<bool()> are_apart = [] { return false; };  // all copies; it is much cheaper than a plan
    // The running appends to the job's table, and the segments of its current version if appends have
    // replaced the job's.
    std::function<std::set<uint64_t>(uint64_t job)> appends = [](uint64_t) { return std::set<uint64_t>(); };
    std::function<std::vector<pb::FileName>(uint64_t job)> later_files = [](uint64_t) {
      return std::vector<pb::FileName>();
    };
  };
  Rebalancer(const World& world, const FileIndex& index, Tables tables)
      : world_(world), index_(index), tables_(std::move(tables)) {}

  // `may_start` says that no other work wants the links.
  void advance(bool may_start);

  // A plan takes microseconds for each file. So among very many it covers one *stripe* of each table's keys.
  size_t stripes() const { return stripes_; }
  size_t stripe() const { return plans_ % stripes_; }

  // The node that takes this holder's place for deltas on the segment, or kNoNode.
  NodeId heir_of(NodeId holder, const pb::FileName& segment) const;
  // The jobs that moves under way are charged to.
  const std::multiset<uint64_t>& payers() const { return payers_; }

  // The files that may have a third copy on purpose. They must outlast their versions.
  const std::set<FileKey>& in_transit() const { return in_transit_; }
  bool at_rest() const { return in_transit_.empty() && waiting_.empty(); }

 private:
  struct Rest {
    unsigned failures = 0;
    int64_t until_ms = 0;
  };
  struct Handover {
    NodeId heir = kNoNode;
    std::optional<Move> waiting;  // until `appends` have ended
    std::set<uint64_t> appends;
    int64_t latest_ms = 0;
  };
  void plan();
  void yield_to_jobs();
  bool start(const Move& move);
  bool stands(const Move& move) const;
  void step(const Move& move, size_t copied, bool failed);
  void check(const Move& move, std::vector<PlacedFile> unchecked);
  void hand_over(const Move& move);
  std::optional<std::vector<pb::FileName>> left_behind(const Handover& handover, const Move& move) const;
  void begin_later_rounds();
  void end(const Move& move, NodeId giver);

  const World& world_;
  const FileIndex& index_;
  Tables tables_;
  std::list<Move> waiting_;
  std::map<FileKey, std::pair<uint64_t, NodeId>> copying_;  // with the job and the sender, until called off
  std::vector<std::function<void()>> next_steps_;           // of the moves whose copies have ended
  std::map<NodeId, unsigned> moves_;                        // under way, to or from each node
  std::set<FileKey> in_transit_;
  std::multiset<uint64_t> payers_;
  std::map<std::pair<NodeId, FileKey>, Handover> handovers_;  // by the old holder and its whole file
  std::map<NodeId, Rest> rests_;                              // of nodes that a copy has failed to reach
  uint64_t planned_world_ = 0;                                // the versions that the last plan rests on
  uint64_t planned_files_ = 0;
  int64_t next_plan_ms_ = 0;
  size_t stripes_ = 1;
  size_t plans_ = 0;
  size_t empty_plans_ = 0;    // in a row
  bool evening_out_ = false;  // the last plan had moves, so the next goes on to the goal
  bool has_room_ = false;     // for a waiting move, perhaps
};

}  // namespace prefixsort
