#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "net/meter.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

constexpr uint64_t kNoLimitBytes = uint64_t{1} << 55;

// The owner's side of job/budget/job_budget.h: one attempt's allowance, and what it has spent in all. The
// allowance pays for every sorting call of a prepaid attempt, and for those that a self-funded one makes
// again or relays. Such a call is paid for before it goes, and names the longest reply that it has paid for.
class AttemptBudget {
 public:
  struct Need {
    Counter counter = Counter::kSort;
    bool repeat = false;
    uint64_t request_bytes = 0;
    uint64_t most_reply_bytes = 0;             // 0 for a whole packet
    uint64_t likely_reply_bytes = UINT64_MAX;  // no more is paid for, so that many calls can be open
    uint64_t fee_bytes = 0;                    // from the allowance in any case, and never given back
    bool relayed = false;                      // both hops are paid from the allowance
    bool replaces = false;                     // its source may have the keys of one that was dropped
  };
  struct Ticket {
    Counter counter = Counter::kSort;
    uint64_t most_reply_bytes = 0;
    uint64_t paid_bytes = 0;
    uint64_t hops = 1;
  };

  // What the planner has set aside for the tie rounds of the `slices` joins a self-funded attempt's
  // allowance, so each round must then be paid as a fee.
  AttemptBudget(const pb::Funds& funds, uint64_t slices);
  // For work that sends nothing for sorting.
  static pb::Funds unlimited();

  void set_slices(uint64_t slices);
  // A source has been taken away. Its keys pay only once, so the allowance must make good the `unpaid_bytes`
  // that they were to pay for, before another source sends them.
  void drop(uint64_t seen_bytes, uint64_t unpaid_bytes);

  // Nothing if there is too little, at least until other tickets are settled.
  std::optional<Ticket> draw(const Need& need);
  // `seen_bytes` crossed this node's socket. Up to `unseen_bytes` more were lost on the way.
  void settle(const Ticket& ticket, uint64_t seen_bytes, uint64_t unseen_bytes = 0);
  // How much to ask the leader for, when it has run out.
  uint64_t wanted_bytes() const;
  void add(uint64_t bytes);
  // Sorting bytes that need no ticket, at their worst; and what proves too much of a worst case.
  void count(uint64_t bytes) { spending_.set_sort_bytes(spending_.sort_bytes() + bytes); }
  void uncount(uint64_t bytes) { count(-bytes); }
  // Whether earlier attempts had got further with this kind of bytes.
  bool repeats(Counter counter) const;

  bool prepaid() const { return funds_.prepaid(); }
  bool ample() const { return funds_.ample(); }
  const pb::Spending& spending() const { return spending_; }
  pb::RunningAttempt so_far() const;  // from any thread

 private:
  const pb::Funds funds_;
  uint64_t allowance_bytes_;
  uint64_t most_slices_ = 0;
  uint64_t owed_bytes_ = 0;
  pb::Spending spending_;
  uint64_t seen_copy_bytes_ = 0;
  std::atomic<uint64_t> certain_bytes_ = 0;
  std::atomic<uint64_t> granted_bytes_;
};

}  // namespace prefixsort
