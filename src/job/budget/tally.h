#pragma once

#include "exchange/planning/key_list.h"
#include "job/budget/plan_budget.h"
#include "job/copies/stored_version.h"
#include "job/job_files.h"

namespace prefixsort {

// The most that a crash-free job may send for sorting.
constexpr uint64_t sort_bound(uint64_t prefix_sum, uint64_t nodes) {
  return (2 * prefix_sum) + (nodes * PlanBudget::kAllowanceBytes);
}

struct Tally {
  pb::Manifest manifest;  // the lines of the ranges that had a winner, or were dropped
  Ids numbers;        // if the plan has gaps: for each line, the base's range that it is, or is a piece of
  pb::Report report;  // only the figures of the keys
};

struct TallyBase {
  Totals totals;
  bool is_input = false;
  std::map<uint32_t, pb::FileName> shared_segments;  // by range
  // If the plan has gaps, whose winners are 0: the base, its ranges in each of the plan's, and the dropped
  // gaps.
  const StoredVersion* version = nullptr;
  std::vector<RangeSpan> spans{};
  Ids dropped{};
};

// Adds up the winning attempts, one for each range in order. Throws unless their keys are exactly the
// input's, by count, bytes and digest.
Tally tally(const JobFiles& files, const Ids& winners, const KeyList& splitters, const TallyBase& base = {});

// The right to append must not remove a key. Throws unless the result is the table's current keys and the
// input's, or with `unique` has at least one of each of the former.
void check_append(const Manifest& current, const Totals& input, const Totals& result, bool unique);

}  // namespace prefixsort
