#pragma once

#include "job/copies/move_plan.h"

namespace prefixsort {

// Has ranges move whose copies are not apart, and evens out the nodes' stored bytes. It only chooses the
// moves and their time: the reconcilers make them.
class Balancer {
 public:
  Balancer(const World& world, const FileIndex& index, Reconcilers& tables)
      : world_(world), index_(index), tables_(tables) {}

  // `may_start` says that no other work wants the links. Returns whether a move has begun.
  bool advance(bool may_start);
  bool at_rest() const { return running_ == 0 && waiting_.empty(); }

 private:
  struct Rest {
    unsigned failures = 0;
    int64_t until_ms = 0;
  };
  void plan();
  bool start(const Move& move);

  const World& world_;
  const FileIndex& index_;
  Reconcilers& tables_;
  std::list<Move> waiting_;
  std::map<NodeId, unsigned> moves_;  // under way, to or from each node
  size_t running_ = 0;
  std::map<NodeId, Rest> rests_;  // of nodes that a copy has failed to reach
  uint64_t planned_world_ = 0;    // the versions that the last plan rests on
  uint64_t planned_files_ = 0;
  size_t slow_nodes_ = 0;
  int64_t next_plan_ms_ = 0;
  bool evening_out_ = false;  // the last plan had moves, so the next goes on to the goal
  bool has_room_ = false;     // for a waiting move, perhaps
};

}  // namespace prefixsort
