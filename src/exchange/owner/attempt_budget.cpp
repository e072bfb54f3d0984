#include "exchange/owner/attempt_budget.h"

#include <algorithm>
#include <utility>

#include "exchange/slice_budget.h"

namespace prefixsort {

pb::Funds AttemptBudget::unlimited() {
  pb::Funds funds;
  funds.set_allowance_bytes(kNoLimitBytes);
  return funds;
}

AttemptBudget::AttemptBudget(const pb::Funds& funds, uint64_t slices)
    : funds_(funds),
      allowance_bytes_(funds.allowance_bytes()),
      granted_bytes_(funds.allowance_bytes() % kNoLimitBytes) {
  set_slices(slices);
}

void AttemptBudget::set_slices(uint64_t slices) {
  if (prepaid() || slices <= most_slices_) return;
  allowance_bytes_ += (slices - std::exchange(most_slices_, slices)) * kRoundsCostBytes;
}

void AttemptBudget::drop(uint64_t seen_bytes, uint64_t unpaid_bytes) {
  spending_.set_dropped_bytes(spending_.dropped_bytes() + seen_bytes);
  owed_bytes_ += unpaid_bytes;
}

std::optional<AttemptBudget::Ticket> AttemptBudget::draw(const Need& need) {
  if (need.replaces) {
    if (owed_bytes_ > allowance_bytes_) return std::nullopt;
    allowance_bytes_ -= std::exchange(owed_bytes_, 0);
  }
  if (need.fee_bytes > allowance_bytes_) return std::nullopt;
  const uint64_t left_bytes = allowance_bytes_ - need.fee_bytes;
  Ticket ticket{need.counter, need.most_reply_bytes, 0, need.relayed ? 2U : 1U};
  if (need.counter == Counter::kSort && (need.repeat || need.relayed || prepaid())) {
    constexpr uint64_t kLeastReplyBytes = 512;
    const auto price = [&](uint64_t reply_bytes) {
      return ticket.hops * (call_cost_bytes(need.request_bytes + reply_bytes) + kHandshakeBytes);
    };
    // Many calls are open at once, so none takes all that there is.
    uint64_t reply_bytes = std::clamp<uint64_t>(std::min(left_bytes / 8, need.likely_reply_bytes),
                                                8 * kLeastReplyBytes, 2 * kMaxPacketBytes);
    if (need.most_reply_bytes != 0) reply_bytes = std::min(reply_bytes, need.most_reply_bytes);
    while (reply_bytes > kLeastReplyBytes && price(reply_bytes) > left_bytes) reply_bytes /= 2;
    if (price(reply_bytes) > left_bytes) return std::nullopt;
    ticket = {need.counter, reply_bytes, price(reply_bytes), ticket.hops};
  }
  allowance_bytes_ = left_bytes - ticket.paid_bytes;
  return ticket;
}

void AttemptBudget::settle(const Ticket& ticket, uint64_t seen_bytes, uint64_t unseen_bytes) {
  const uint64_t spent_bytes = ticket.hops * (seen_bytes + unseen_bytes);
  allowance_bytes_ += ticket.paid_bytes - std::min(ticket.paid_bytes, spent_bytes);
  if (ticket.counter != Counter::kSort) {
    seen_copy_bytes_ += seen_bytes;
    // Tails that never came may have been sent, so the next attempt repeats them too.
    return spending_.set_copy_bytes(spending_.copy_bytes() + seen_bytes + unseen_bytes);
  }
  count(spent_bytes);
  spending_.set_certain_bytes(certain_bytes_ += seen_bytes);
}

uint64_t AttemptBudget::wanted_bytes() const {
  constexpr uint64_t kLeastBytes = 16 << 10;
  return owed_bytes_ > allowance_bytes_ ? owed_bytes_ + kLeastBytes
                                        : std::max(kLeastBytes, certain_bytes_ / 2);
}

void AttemptBudget::add(uint64_t bytes) {
  allowance_bytes_ += bytes;
  granted_bytes_ += bytes;
}

bool AttemptBudget::repeats(Counter counter) const {
  return counter == Counter::kSort ? spending_.certain_bytes() < funds_.earlier().certain_bytes()
                                   : seen_copy_bytes_ < funds_.earlier().copy_bytes();
}

pb::RunningAttempt AttemptBudget::so_far() const {
  pb::RunningAttempt running;
  running.set_prepaid(prepaid());
  running.set_moves_base(funds_.moves_base());
  running.set_granted_bytes(granted_bytes_);
  running.set_certain_bytes(certain_bytes_);
  return running;
}

}  // namespace prefixsort
