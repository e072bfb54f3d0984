#pragma once

#include "exchange/planning/plan.h"
#include "protocol/backup.pb.h"

// A backup keeps the spans of the one before, whatever has become of the table's ranges. A chain starts anew
// only if it is worn out, and its keys are then cut where the ranges are. Each chain has limits of its own,
// from 1 to 2 times the least, so that few wear out in one night. Those few take turns, a hundredth of the
// table in each backup, unless they are far past a limit. See journal/backups.md.
namespace prefixsort {

struct PlannedSpan {
  Bounds bounds;
  const pb::BackupSpan* before = nullptr;  // whose chain goes on
};

// The ranges of an open table, which must have its splitters and outlive this.
class TableRanges {
 public:
  explicit TableRanges(const pb::TableView& table) : table_(table), splitters_(table.splitters()) {}

  pb::TableView within(const Bounds& bounds) const;
  bool is_one_range(const Bounds& bounds) const;
  std::vector<PlannedSpan> plan(const pb::BackupSpans& before) const;

 private:
  std::pair<uint32_t, uint32_t> whole_within(const Bounds& bounds) const;
  double wear(const pb::BackupSpan& span, const Bounds& bounds) const;
  std::vector<bool> choose_restarts(const pb::BackupSpans& before) const;
  void cut(Bounds bounds, std::vector<PlannedSpan>& spans) const;

  const pb::TableView& table_;
  KeyList splitters_;
};

// Whether a backup that removes so many keys, and leaves the span so, should start it anew instead.
bool loses_most(const pb::BackupSpan& span, uint64_t removed_keys);

}  // namespace prefixsort
