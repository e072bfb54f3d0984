#pragma once

#include "exchange/planning/plan.h"
#include "protocol/backup.pb.h"

// A backup keeps the spans of the one before, whatever has become of the table's ranges. A chain starts anew
// only if it is worn out, and its keys are then cut where the ranges are. Each chain has limits of its own,
// from 1 to 2 times the least, so that few wear out in one night. Those few take turns, a hundredth of the
// table in each backup, unless they are far past a limit. Rows of spans that have become far
// smaller than the ranges start anew too, which joins them. See journal/backups.md.
namespace prefixsort {

// Of the ranges that the spans of a list stand for. Starts can be long, so they stay front-coded.
KeyList splitters_of(const pb::BackupSpans& list);
// `last` is the start of the list's last span.
void add_to_list(pb::BackupSpan span, const std::string& from, std::string& last, pb::BackupSpans& list);

struct SpanPlan {
  Bounds bounds(size_t at) const { return Bounds::of_range(splitters, at); }
  size_t size() const { return before.size(); }
  void add(std::string_view from, const pb::BackupSpan* goes_on = nullptr);

  KeyList splitters;
  std::vector<const pb::BackupSpan*> before;  // for each span, the one whose chain goes on, if any
};

// The ranges of an open table, which must have its splitters and outlive this.
class TableRanges {
 public:
  explicit TableRanges(const pb::TableView& table) : table_(table), splitters_(table.splitters()) {}

  pb::TableView within(const Bounds& bounds) const;
  bool is_one_range(const Bounds& bounds) const;
  SpanPlan plan(const pb::BackupSpans& before) const;

 private:
  std::pair<uint32_t, uint32_t> whole_within(const Bounds& bounds) const;
  double wear(const pb::BackupSpan& span, const Bounds& bounds) const;
  std::vector<bool> choose_restarts(const pb::BackupSpans& before, const KeyList& splitters) const;
  void join_slight_spans(const pb::BackupSpans& before, const KeyList& splitters,
                         std::vector<bool>& restarts) const;
  void cut(const Bounds& bounds, SpanPlan& spans) const;

  const pb::TableView& table_;
  KeyList splitters_;
};

// Whether a backup that removes so many keys, and leaves the span so, should start it anew instead.
bool loses_most(const pb::BackupSpan& span, uint64_t removed_keys);
// Whether its chain must take no further piece.
bool is_far_too_long(const pb::BackupSpan& span);

}  // namespace prefixsort
