#pragma once

#include "delta/marks.h"
#include "leader/context.h"

// How the catalogue keeps a table's marks (delta/marks.h). Records never change, and each names those that
// come before it. A version names the last of its own, so versions share most, and a rollback needs no work.
//
// A client stages the marks of its removals under its job, and the commit joins them to those of the base.
namespace prefixsort {

// Of the table's current version.
pb::Inheritance current_inheritance(const Records& records, const std::string& table);

pb::MarkRecord serve_marks(LeaderContext& context, const pb::MarkRequest& request);

// Stores what makes one log of `base`, the `steps` and what the job has `staged`. If that would take too much
// memory or disk, the log is `lost`.
pb::MarkLog join_marks(LeaderContext& context, const pb::MarkLog& base, const MarkSteps& steps,
                       const pb::MarkLog& staged, Charge charge);

// Drops the records that no version or open job needs.
class MarkSweeper {
 public:
  void sweep(Records& records);

 private:
  uint64_t swept_version_ = 0;
  std::map<uint64_t, pb::MarkRecord> links_;  // all records, without their steps
};

}  // namespace prefixsort
