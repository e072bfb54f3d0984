#pragma once

#include "node/context.h"
#include "protocol/calls.h"

namespace prefixsort {

// Which nodes hold which segments and recovery files, as far as they have answered. It takes the place of the
// leader's inventories.
class Holdings {
 public:
  explicit Holdings(NodeContext& node);

  bool is_old() const;
  // If it `waits`, a node that is silent holds up only the segments that no other has.
  void place(bool waits, pb::RangeView& range);
  // For a range that has been placed, and without its bounds. Throws kStale if it finds none.
  pb::SpreadView find_spread_copy(const pb::RangeView& range);

 private:
  bool take_answer(bool waits);

  NodeContext& node_;
  Calls calls_;
  int64_t asked_ms_;
  std::set<NodeId> answered_;
  std::map<FileKey, std::set<NodeId>> holders_;  // a recovery file is listed without its serial
};

}  // namespace prefixsort
