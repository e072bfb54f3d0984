#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "job/sourcing.h"

namespace prefixsort {

// Pays for a job's repeated work on ranges from its budget, and fills the budget as ranges finish.
//
// A range's keys and its share of the plan pay for one attempt, its *own*. If that fails, what it spent is
// paid back from the budget, and the next attempt is the range's own again. A race runs beside it, so all
// that the race may spend is taken beforehand. The functions named `pay` take nothing if they fail.
class RangeAccounts {
 public:
  RangeAccounts(JobSetting& job, const pb::Plan& plan);

  // For the slices of sources that the plan did not know.
  bool pay_for_source_set(const SourceSet& source_set, size_t open_ranges);
  // For the range's earlier attempts, if any. Must succeed before `open`.
  bool pay_for_attempt(uint32_t range);
  pb::Funds open(uint32_t range);
  std::optional<pb::Funds> pay_for_race(uint32_t range, uint64_t weight, const SourceSet& source_set);
  // `metadata` is that of the attempt's segment, if it has made one.
  void close(uint32_t range, uint64_t weight, const pb::Funds& funds, const pb::Spending& spending,
             const pb::SegmentMetadata* metadata);

  // Both set the command's counter and cap.
  bool pay_for_recovery(uint32_t range, const pb::SegmentMetadata& metadata, NodeCommand& command);
  bool pay_for_precaution(uint64_t cap_bytes, NodeCommand& command);
  // A recovery file cannot resume, so each failure is followed by a longer rest.
  bool recovery_rests(uint32_t range) const {
    return !job_.crashed && job_.now_ms < accounts_[range].recovery_due_ms;
  }
  void note_failed_recovery(uint32_t range, const Error& error);
  bool pay_for_rebuild(const pb::SegmentMetadata& metadata);

  // Before the job chooses to do work again, these set its likely price aside, so that the choice cannot end
  // in a loss. The first fails unless `also_bytes` are left.
  bool reserve_for_source_set(size_t new_sources, size_t open_ranges, uint64_t also_bytes);
  bool reserve_for_attempts(const std::map<uint32_t, uint64_t>& bytes_by_range);
  uint64_t repeat_price_bytes(uint64_t weight, const SourceSet& source_set) const;
  bool has_reserve(uint32_t range) const { return accounts_[range].reserved_bytes > 0; }
  // The range is safe, so the rest of its reserve goes back.
  void release(uint32_t range) { job_.budget.add(std::exchange(accounts_[range].reserved_bytes, 0)); }

 private:
  struct Account {
    uint64_t due_bytes = 0;   // before its next attempt
    uint64_t tail_bytes = 0;  // that its attempts have moved as replication, recovery files included
    uint64_t reserved_bytes = 0;
    uint64_t recovery_bytes = 0;
    bool recovery_repeats = false;
    unsigned failed_spares = 0;
    int64_t recovery_due_ms = 0;
    size_t added_sources = 0;  // how many of them it has paid for
  };

  uint64_t source_price_bytes(size_t open_ranges) const;
  uint64_t ample_bytes(uint64_t weight, const SourceSet& source_set) const;
  bool pay(Account& account, uint64_t bytes);
  bool speculate(uint64_t bytes);
  bool reserve(uint64_t bytes, uint64_t also_bytes);

  JobSetting& job_;
  std::vector<Account> accounts_;
  uint64_t total_weight_;
  uint64_t command_bytes_ = 0;  // the most that an attempt's command and metadata cost
  size_t added_sources_ = 0;
  uint64_t source_set_reserve_bytes_ = 0;

  // Of the attempts that finished.
  uint64_t measured_weight_ = 0;
  uint64_t measured_bytes_ = 0;
};

}  // namespace prefixsort
