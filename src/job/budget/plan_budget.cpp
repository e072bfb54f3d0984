#include "job/budget/plan_budget.h"

#include <algorithm>

#include "exchange/slice_budget.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

// etcd takes its copy in base64, and over HTTP.
constexpr uint64_t kEtcdCopies = 2;
constexpr uint64_t kHeartbeatBytes = 144;

}  // namespace

uint64_t range_cost_bytes(const SourceSet& source_set) {
  constexpr uint64_t kCallsBytes = 1500;
  constexpr uint64_t kCoveredSourceBytes = 8;
  return kCallsBytes + (5 * source_set.set.ByteSizeLong()) + (kCoveredSourceBytes * source_set.count());
}

uint64_t unmoved_base_bytes(uint64_t base_credit) { return kSliceCostBytes + (base_credit / 8 * 15); }

PlanBudget::PlanBudget(const SourceSet& source_set, ClusterShape cluster)
    : nodes_(cluster.nodes),
      // Any node may hold some of the base.
      sources_(source_set.base_keys > 0 ? nodes_ : source_set.count()),
      early_bytes_(4 * early_handshakes_bytes(source_set.prefix_credit)),
      catalog_copies_(cluster.keepers + kEtcdCopies),
      range_cost_bytes_(range_cost_bytes(source_set) + (kManifestLineBytes * catalog_copies_) +
                        (outcomes_carry_heartbeats(nodes_) ? kHeartbeatBytes : 0)) {
  constexpr uint64_t kReportLineBytes = 256;  // it is stored twice
  // A list of splits is in a command, with its chunks, and in two metadata; and a sort may be raced twice.
  constexpr uint64_t kSplitListCopies = 15;
  const uint64_t keys = source_set.input.totals().keys() + source_set.base_keys;
  const uint64_t debtors = source_set.count() + (source_set.base_keys > 0 ? 1 : 0);
  debt_bytes_ = std::min(kJobDebtBytes, 2 * keys) + std::min(kSourceDebtBytes * debtors, 4 * keys);
  const uint64_t cost_bytes = (kNodeCostBytes * nodes_) +
                              ((kCatalogCopyCostBytes + (kReportLineBytes * nodes_)) * catalog_copies_) +
                              (kSplitListCopies * source_set.split_list_bytes);
  fixed_bytes_ = static_cast<int64_t>(kAllowanceBytes * nodes_) - static_cast<int64_t>(cost_bytes);
  const uint64_t taken_bytes = cost_bytes + debt_bytes_ + (kNodeFundBytes * nodes_) + cluster.spent_bytes;
  const uint64_t income_bytes = (kAllowanceBytes * nodes_) + (source_set.prefix_credit / 8);
  bytes_ = income_bytes - std::min(income_bytes, taken_bytes);
}

// Connections stay open, so an owner dials an origin once.
uint64_t PlanBudget::handshakes_bytes(uint64_t slices) const {
  const uint64_t needed_bytes = std::min(slices, nodes_ * std::min(nodes_, sources_)) * kHandshakeBytes;
  return std::min(needed_bytes + early_bytes_, nodes_ * nodes_ * kHandshakeBytes);
}

uint64_t PlanBudget::ranges_cost_bytes(uint64_t ranges, uint64_t slices) const {
  return (ranges * range_cost_bytes_) + (slices * kSliceCostBytes) + handshakes_bytes(slices);
}

}  // namespace prefixsort
