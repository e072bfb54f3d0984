#include "job/range_accounts.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "exchange/attempt_budget.h"
#include "exchange/slice_budget.h"
#include "job/plan_budget.h"

namespace prefixsort {
namespace {

// A source's place in an attempt's command and metadata, and its slice.
constexpr uint64_t kAddedSliceBytes = kSliceCostBytes + 64;

}  // namespace

RangeAccounts::RangeAccounts(JobSetting& job, const pb::Plan& plan)
    : job_(job),
      accounts_(plan.weights_size()),
      total_weight_(std::reduce(plan.weights().begin(), plan.weights().end())) {}

uint64_t RangeAccounts::source_price_bytes(size_t open_ranges) const {
  return PlanBudget::kSourceDebtBytes + (open_ranges * kAddedSliceBytes) +
         (std::min(open_ranges, job_.world.nodes.size()) * kHandshakeBytes);
}

bool RangeAccounts::pay_for_source_set(const SourceSet& source_set, size_t open_ranges) {
  if (job_.crashed) return true;
  command_bytes_ = range_cost_bytes(source_set);
  if (source_set.sources == job_.paid_sources) return true;
  const size_t added = std::ranges::count_if(source_set.sources, [&](uint64_t source) {
    return !std::ranges::binary_search(job_.paid_sources, source);
  });
  job_.budget.add(std::exchange(source_set_reserve_bytes_, 0));
  if (!job_.pay(added * source_price_bytes(open_ranges))) return false;
  job_.paid_sources = source_set.sources;
  added_sources_ += added;
  return true;
}

// From the range's reserve first.
bool RangeAccounts::pay(Account& account, uint64_t bytes) {
  const uint64_t reserved_bytes = std::min(bytes, account.reserved_bytes);
  if (!job_.pay(bytes - reserved_bytes)) return false;
  account.reserved_bytes -= reserved_bytes;
  return true;
}

bool RangeAccounts::pay_for_attempt(uint32_t range) {
  Account& account = accounts_[range];
  if (account.due_bytes == 0) return true;
  // A range that was finished when sources were added has not paid for their slices.
  const uint64_t slices_bytes = (added_sources_ - account.added_sources) * kAddedSliceBytes;
  if (!pay(account, account.due_bytes + account.tail_bytes + slices_bytes)) return false;
  account.due_bytes = 0;
  return true;
}

pb::Funds RangeAccounts::open(uint32_t range) {
  Account& account = accounts_[range];
  account.added_sources = added_sources_;
  pb::Funds funds = job_.crashed ? unlimited_funds() : pb::Funds();
  funds.set_owed_bytes(account.tail_bytes);
  funds.set_recovery_repeats(account.recovery_repeats);
  return funds;
}

// Work that may prove needless leaves as much again for work that must be done.
bool RangeAccounts::speculate(uint64_t bytes) {
  return job_.crashed || (2 * bytes <= job_.budget.bytes() && job_.pay(bytes));
}

std::optional<pb::Funds> RangeAccounts::pay_for_race(uint32_t range, uint64_t weight,
                                                     const SourceSet& source_set) {
  pb::Funds funds = unlimited_funds();
  if (!job_.crashed) {
    if (measured_weight_ == 0) return std::nullopt;
    funds.set_allowance_bytes(ample_bytes(weight, source_set));
    // Closing its slices needs no ticket.
    const uint64_t closing_bytes = source_set.sources.size() * call_cost_bytes(0);
    if (!speculate(funds.allowance_bytes() + closing_bytes + command_bytes_)) return std::nullopt;
  }
  funds.set_race(true);
  accounts_[range].recovery_repeats = true;
  return funds;
}

void RangeAccounts::close(uint32_t range, uint64_t weight, const pb::Funds& funds,
                          const pb::Spending& spending, const pb::SegmentMetadata* metadata) {
  Account& account = accounts_[range];
  account.tail_bytes += spending.tail_bytes();
  // The next owner may get the keys of this recovery file as tails.
  if (!funds.race() && !funds.recovery_repeats()) account.tail_bytes += spending.recovery_bytes();
  account.recovery_bytes = std::max(account.recovery_bytes, spending.recovery_bytes());
  account.recovery_repeats |= spending.recovery_bytes() > 0;
  if (job_.crashed) return;

  uint64_t income_bytes = funds.allowance_bytes() + funds.owed_bytes() + spending.added_bytes();
  // Each of its two tries may have lost the plan.
  const uint64_t spent_bytes = spending.sort_bytes() + (spending.lacked_plan() ? 2 * job_.plan_bytes : 0);
  if (!funds.race()) account.due_bytes += command_bytes_;
  if (!funds.race() && metadata != nullptr) {
    // The last eighth of the prefixes is the planner's.
    const uint64_t earned_bytes =
        (metadata->prefix_sum() / 8 * 15) + (to_ids(metadata->source_set()).size() * kSliceCostBytes);
    income_bytes += earned_bytes;
    account.due_bytes += earned_bytes;
    measured_weight_ += weight;
    measured_bytes_ += spending.sort_bytes() + spending.tail_bytes() + spending.recovery_bytes();
  }
  job_.budget.add(income_bytes - std::min(income_bytes, spent_bytes));
  if (!funds.race()) account.due_bytes += spent_bytes - std::min(income_bytes, spent_bytes);
}

bool RangeAccounts::pay_for_recovery(uint32_t range, const pb::SegmentMetadata& metadata,
                                     NodeCommand& command) {
  Account& account = accounts_[range];
  pb::Protect& protect = *command.request.mutable_protect();
  if (job_.crashed) return true;
  // One that adds other keys to a recovery file that stands is no repeat.
  const bool adds = protect.parcel().without_order() && account.failed_spares == 0;
  if (adds || !account.recovery_repeats) {
    if (!pay(account, command_bytes_)) return false;
    account.recovery_repeats = true;
    return true;
  }
  if (account.recovery_bytes == 0) account.recovery_bytes = metadata.read().bytes() / job_.world.nodes.size();
  const uint64_t cap_bytes = (account.recovery_bytes / 8 * 9) + kSliceCostBytes;
  if (!pay(account, upload_cost_bytes(cap_bytes) + command_bytes_)) return false;
  protect.set_cap_bytes(cap_bytes);
  command.counter = Counter::kSort;
  return true;
}

void RangeAccounts::note_failed_recovery(uint32_t range, const Error& error) {
  Account& account = accounts_[range];
  ++account.failed_spares;
  if (error.fault() == Fault::kCancelled) {
    account.recovery_bytes = (2 * account.recovery_bytes) + kSliceCostBytes;  // it was over its cap
  } else {
    account.recovery_due_ms = job_.now_ms + (int64_t{1000} << std::min(account.failed_spares, 4U));
  }
}

bool RangeAccounts::pay_for_precaution(uint64_t cap_bytes, NodeCommand& command) {
  command.request.mutable_protect()->set_cap_bytes(cap_bytes);
  return speculate(upload_cost_bytes(cap_bytes) + command_bytes_);
}

// A rebuild has no cap, so it pays as if nothing could be packed.
bool RangeAccounts::pay_for_rebuild(const pb::SegmentMetadata& metadata) {
  constexpr uint64_t kRecordBytes = 5;
  const uint64_t raw_bytes = metadata.read().bytes() + (kRecordBytes * metadata.read().keys());
  const uint64_t slice_bytes =
      kSliceCostBytes + kHandshakeBytes + (2 * (metadata.first().length() + metadata.last().length()));
  return job_.pay(upload_cost_bytes(raw_bytes) + (to_ids(metadata.source_set()).size() * slice_bytes) +
                  command_bytes_);
}

// Twice what an attempt usually moves.
uint64_t RangeAccounts::ample_bytes(uint64_t weight, const SourceSet& source_set) const {
  const bool measured = measured_weight_ > 0;
  const double usual_bytes = static_cast<double>(measured ? measured_bytes_ : source_set.front_coded_bytes) /
                             static_cast<double>(measured ? measured_weight_ : total_weight_);
  return static_cast<uint64_t>(2 * usual_bytes * static_cast<double>(weight)) +
         (source_set.sources.size() * kSliceCostBytes);
}

// Leaves enough for the commands of one more sort on each node.
bool RangeAccounts::reserve(uint64_t bytes, uint64_t also_bytes) {
  const uint64_t sorts_bytes = 2 * PlanBudget::kNodeFundBytes * job_.world.nodes.size();
  return job_.crashed || (bytes + also_bytes + sorts_bytes <= job_.budget.bytes() && job_.pay(bytes));
}

bool RangeAccounts::reserve_for_source_set(size_t new_sources, size_t open_ranges, uint64_t also_bytes) {
  const uint64_t price_bytes = new_sources * source_price_bytes(open_ranges);
  if (!reserve(price_bytes, also_bytes)) return false;
  source_set_reserve_bytes_ += price_bytes;
  return true;
}

// A small range's weight rests on a few samples, and may be far too low.
uint64_t RangeAccounts::repeat_price_bytes(uint64_t weight, const SourceSet& source_set) const {
  return ample_bytes(std::max(weight, total_weight_ / accounts_.size()), source_set);
}

bool RangeAccounts::reserve_for_attempts(const std::map<uint32_t, uint64_t>& bytes_by_range) {
  uint64_t sum_bytes = 0;
  for (const auto& [range, bytes] : bytes_by_range) sum_bytes += bytes;
  if (!reserve(sum_bytes, 0)) return false;
  for (const auto& [range, bytes] : bytes_by_range) accounts_[range].reserved_bytes += bytes;
  return true;
}

}  // namespace prefixsort
