#pragma once

#include <cstdint>

#include "job/scheduling/source_set.h"

namespace prefixsort {

struct ClusterShape {
  uint64_t nodes = 0;
  uint64_t keepers = 0;
  uint64_t memory_bytes = 0;
  uint64_t spent_bytes = 0;  // for sorting, before the plan is made
};

// What a job's plan may cost in sorting bytes, and the most that each of its parts can cost. The keys' own
// heads are paid for by their slices' budgets. journal/byte-bound-proof.md derives every number.
class PlanBudget {
 public:
  static constexpr uint64_t kAllowanceBytes = 256 << 10;  // the bound's fixed part, for each node
  // What every job costs, with the longest pattern and names. tests/test_bound.py holds jobs to these.
  static constexpr uint64_t kNodeCostBytes = 28 << 10;
  static constexpr uint64_t kCatalogCopyCostBytes = 16 << 10;
  // What may be spent on repeated work before there is a plan, and what the plan must leave for it.
  static constexpr int64_t kNodeStartBytes = 32 << 10;
  static constexpr uint64_t kNodeFundBytes = 4 << 10;
  // A task's calls, and the metadata that it answers with, but for lists of splits.
  static constexpr uint64_t kTaskBytes = 2000;
  static constexpr uint64_t kManifestLineBytes = 108;  // and the range's weight in the plan
  // A key that shares under two bytes with the one before it can cost half a byte more than it earns.
  static constexpr uint64_t kSourceDebtBytes = 33 << 10;
  // A key that two bytes tell from all others can cost two bytes more.
  static constexpr uint64_t kJobDebtBytes = 128 << 10;

  PlanBudget(const SourceSet& source_set, ClusterShape cluster);

  // The nodes' fixed allowances and an eighth of the prefix credit, less all of the above.
  uint64_t bytes() const { return bytes_; }
  // The nodes' fixed allowances, less what every job costs.
  int64_t fixed_bytes() const { return fixed_bytes_; }
  uint64_t debt_bytes() const { return debt_bytes_; }
  // The most that one attempt's command and metadata cost.
  uint64_t range_bytes() const { return range_cost_bytes_; }
  uint64_t handshakes_bytes(uint64_t slices) const;
  // A node may have to fetch the plan twice.
  uint64_t plan_copies() const { return 2 * nodes_; }
  uint64_t splitter_copies() const { return plan_copies() + catalog_copies_; }
  // `slices` counts those that are asked for, over all ranges.
  uint64_t ranges_cost_bytes(uint64_t ranges, uint64_t slices) const;

 private:
  uint64_t nodes_;
  uint64_t sources_;
  uint64_t early_bytes_;
  uint64_t catalog_copies_;
  uint64_t range_cost_bytes_;
  int64_t fixed_bytes_;
  uint64_t debt_bytes_;
  uint64_t bytes_;
};

// The most that one attempt's command and its two files' metadata cost. A note can come in a receipt and
// again in an inventory.
uint64_t range_cost_bytes(const SourceSet& source_set);

// What a range of a merge saves while a holder of its base is its owner. The base's slice then crosses no
// link, so the share of its prefixes is free for other things.
uint64_t unmoved_base_bytes(uint64_t base_credit);

}  // namespace prefixsort
