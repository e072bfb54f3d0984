#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>

#include "job/move_plan.h"

namespace prefixsort {

// Moves copies that are not apart, and evens out the nodes' stored bytes. A move makes a third copy of its
// files, and only then gives up the old one. It keeps nothing that a new leader would need.
class Rebalancer {
 public:
  Rebalancer(const World& world, const FileIndex& index) : world_(world), index_(index) {}

  struct Chance {
    bool may_start = false;  // no other work wants the links
    // Called only when moves are planned.
    std::function<LiveFiles()> live_files;
    // Whether a running job counts on where the files of this job's table or dataset are.
    std::function<bool(uint64_t job)> is_in_use;
  };
  // Each with the job that it is charged to.
  struct Orders {
    std::vector<std::pair<uint64_t, NodeCommand>> copies;
    std::map<uint64_t, std::vector<PlacedFile>> deletions;  // to be taken out of the index at once
  };
  Orders advance(int64_t now_ms, const Chance& chance);
  void settle(const Outcome& outcome, int64_t now_ms);

  // The files that may have a third copy on purpose.
  const std::set<FileKey>& in_transit() const { return in_transit_; }
  bool at_rest() const { return running_.empty() && waiting_.empty(); }

 private:
  struct Running {
    Move move;
    size_t copied = 0;  // of its files, counting one that is on its way
    uint64_t task = 0;  // 0 between copies
    bool failed = false;
  };
  struct Rest {
    unsigned failures = 0;
    int64_t until_ms = 0;
  };
  void plan(int64_t now_ms, const Chance& chance);
  void start_moves(const Chance& chance);
  bool step(Running& running, const Chance& chance, Orders& orders);
  void give_up_copies(const Move& move, NodeId node, Orders& orders) const;

  const World& world_;
  const FileIndex& index_;
  std::list<Move> waiting_;
  std::list<Running> running_;
  std::set<FileKey> in_transit_;
  std::map<NodeId, Rest> rests_;  // of nodes that a copy has failed to reach
  uint64_t planned_world_ = 0;    // the versions that the last plan rests on
  uint64_t planned_files_ = 0;
  int64_t next_plan_ms_ = 0;
  bool evening_out_ = false;  // the last plan had moves, so the next goes on to the goal
  bool has_room_ = false;     // for a waiting move, perhaps
  uint64_t last_task_ = 0;
};

}  // namespace prefixsort
