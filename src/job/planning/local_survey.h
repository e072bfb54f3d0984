#pragma once

#include "job/planning/known_files.h"

namespace prefixsort {

// Proves the lists of `--local` files, for a job's leader or for a client that loads them.
//
// 1. Every node lists its files.
// 2. Once all have, every node lists them again, until a round in which no file has left any node. Otherwise
//    one could have moved from a node that was late to one that was early.
// 3. One node fetches all lists and compares the identities of all files, so that none is read twice. That
//    leaves a copy of each list there, and the next node stores a copy of its own. Files that the base has
//    will never be opened, so if there is a base, each node also confirms that its files are still as listed.
//    All lists were then true at one moment, and no file is in two of them in two states.
class LocalSurvey {
 public:
  // The first of `nodes` compares, and after any failure the next does.
  LocalSurvey(pb::ListInput request, std::vector<NodeId> nodes);

  // The requests of this round that have no answer yet. Each may be sent again. None once the lists are
  // proved.
  const std::map<NodeId, pb::ListInput>& wanted() const { return wanted_; }
  void take(NodeId node, pb::ListedInput answer);

  unsigned round() const { return round_; }
  // Why the last round was repeated, if it was.
  const std::string& unrest() const { return unrest_; }
  // A node whose files another reads has an empty listing. If one has `unmatched`, none is proved.
  Listings& listings() { return listings_; }

 private:
  void end_round();
  void list();
  void compare();
  void finish();

  pb::ListInput request_;
  std::vector<NodeId> nodes_;
  std::map<NodeId, pb::ListInput> wanted_;
  Listings listings_;
  std::vector<NodeId> needless_;
  std::string unrest_;
  unsigned round_ = 0;
  bool is_comparing_ = false;
  bool must_list_again_;
};

}  // namespace prefixsort
