#include "exchange/attempt_budget.h"

#include <algorithm>

#include "base/error.h"
#include "exchange/slice_budget.h"

namespace prefixsort {
namespace {

constexpr uint64_t kLeastReplyBytes = 512;

// Many calls are open at once, so none takes all that there is.
std::optional<AttemptBudget::Ticket> take(uint64_t& left_bytes, const AttemptBudget::Need& need,
                                          AttemptBudget::Pocket pocket, Counter counter) {
  const auto price = [&](uint64_t reply_bytes) {
    return call_cost_bytes(need.request_bytes + reply_bytes) + kHandshakeBytes;
  };
  uint64_t reply_bytes = std::clamp<uint64_t>(left_bytes / 8, 8 * kLeastReplyBytes, 2 * kMaxPacketBytes);
  if (need.most_reply_bytes != 0) reply_bytes = std::min(reply_bytes, need.most_reply_bytes);
  while (reply_bytes > kLeastReplyBytes && price(reply_bytes) > left_bytes) reply_bytes /= 2;
  if (price(reply_bytes) > left_bytes) return std::nullopt;
  left_bytes -= price(reply_bytes);
  return AttemptBudget::Ticket{pocket, counter, reply_bytes, price(reply_bytes)};
}

}  // namespace

pb::Funds unlimited_funds() {
  pb::Funds funds;
  funds.set_allowance_bytes(kNoLimitBytes);
  return funds;
}

AttemptBudget::AttemptBudget(const pb::Funds& funds, uint64_t slices)
    : race_(funds.race()),
      recovery_repeats_(funds.race() || funds.recovery_repeats()),
      allowance_bytes_(funds.allowance_bytes() + (race_ ? 0 : slices * kRoundsCostBytes)),
      owed_bytes_(funds.owed_bytes()) {}

std::optional<AttemptBudget::Ticket> AttemptBudget::draw(const Need& need) {
  if (need.fee_bytes > allowance_bytes_) return std::nullopt;
  allowance_bytes_ -= need.fee_bytes;
  const bool copies = need.counter == Counter::kReplication;
  std::optional<Ticket> ticket = Ticket{Pocket::kNone, need.counter, need.most_reply_bytes};
  if (need.repeat || race_) {
    ticket = take(allowance_bytes_, need, Pocket::kAllowance, copies ? Counter::kSort : need.counter);
  } else if (copies) {
    const std::optional<Ticket> owed = take(owed_bytes_, need, Pocket::kOwed, Counter::kSort);
    if (owed || owed_tickets_ > 0) ticket = owed;
    owed_tickets_ += owed ? 1 : 0;
  }
  if (!ticket) allowance_bytes_ += need.fee_bytes;
  return ticket;
}

void AttemptBudget::settle(const Ticket& ticket, uint64_t spent_bytes) {
  count(ticket.counter, spent_bytes);
  const uint64_t change_bytes = ticket.paid_bytes - std::min(ticket.paid_bytes, spent_bytes);
  (ticket.pocket == Pocket::kOwed ? owed_bytes_ : allowance_bytes_) += change_bytes;
  owed_tickets_ -= ticket.pocket == Pocket::kOwed ? 1 : 0;
}

void AttemptBudget::add(uint64_t bytes) {
  allowance_bytes_ += bytes;
  spending_.set_added_bytes(spending_.added_bytes() + bytes);
}

void AttemptBudget::count(Counter counter, uint64_t bytes) {
  if (counter == Counter::kSort) spending_.set_sort_bytes(spending_.sort_bytes() + bytes);
  if (counter == Counter::kReplication) spending_.set_tail_bytes(spending_.tail_bytes() + bytes);
}

void AttemptBudget::uncount(Counter counter, uint64_t bytes) { count(counter, -bytes); }

Counter AttemptBudget::pay_for_recovery(uint64_t file_bytes) {
  spending_.set_recovery_bytes(file_bytes);
  // If much is still owed, an earlier owner had this one's own keys as tails, and they cross again here.
  // A little is left by chance, as origins' shares of a range differ.
  const bool keys_repeat = owed_bytes_ > (file_bytes / 8) + (8 * kLeastReplyBytes);
  if (!recovery_repeats_ && !keys_repeat) return Counter::kReplication;
  const uint64_t price_bytes = upload_cost_bytes(file_bytes);
  if (price_bytes > owed_bytes_ + allowance_bytes_)
    fail(Fault::kCancelled, "the attempt has too little left to pay for it");
  const uint64_t owed_share_bytes = std::min(price_bytes, owed_bytes_);
  owed_bytes_ -= owed_share_bytes;
  allowance_bytes_ -= price_bytes - owed_share_bytes;
  count(Counter::kSort, price_bytes);
  return Counter::kSort;
}

}  // namespace prefixsort
