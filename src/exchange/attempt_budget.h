#pragma once

#include <cstdint>
#include <optional>

#include "net/meter.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

constexpr uint64_t kNoLimitBytes = uint64_t{1} << 55;

// For a job that has lost a node, and for repairs after commit.
pb::Funds unlimited_funds();

// What one attempt at a range may spend on bytes that no budget covers, and what it has spent in all.
// Each such call is paid for before it goes, and names the longest reply that it has paid for.
class AttemptBudget {
 public:
  struct Need {
    Counter counter = Counter::kSort;  // if it is the first of its kind
    bool repeat = false;
    uint64_t request_bytes = 0;
    uint64_t most_reply_bytes = 0;  // 0 for a whole packet
    uint64_t fee_bytes = 0;         // from the allowance in any case, and never given back
  };
  enum class Pocket : uint8_t { kNone, kOwed, kAllowance };
  struct Ticket {
    Pocket pocket = Pocket::kNone;
    Counter counter = Counter::kSort;
    uint64_t most_reply_bytes = 0;
    uint64_t paid_bytes = 0;
  };

  // What the planner has set aside for the tie rounds of the `slices` joins the allowance, so each round
  // must then be paid as a fee.
  AttemptBudget(const pb::Funds& funds, uint64_t slices);

  // Nothing if there is too little, at least until other tickets are settled.
  std::optional<Ticket> draw(const Need& need);
  void settle(const Ticket& ticket, uint64_t spent_bytes);
  // A race makes do with what it has.
  bool may_ask_for_more() const { return !race_; }
  void add(uint64_t bytes);
  // For a call that needs no ticket.
  void count(Counter counter, uint64_t bytes);
  // Takes back a worst case, once the truth is known.
  void uncount(Counter counter, uint64_t bytes);
  // Throws kCancelled if the recovery file is a repeat that cannot be paid.
  Counter pay_for_recovery(uint64_t file_bytes);

  const pb::Spending& spending() const { return spending_; }

 private:
  bool race_;
  bool recovery_repeats_;
  uint64_t allowance_bytes_;
  uint64_t owed_bytes_;
  unsigned owed_tickets_ = 0;
  pb::Spending spending_;
};

}  // namespace prefixsort
