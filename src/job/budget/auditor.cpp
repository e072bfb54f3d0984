#include "job/budget/auditor.h"

#include <algorithm>

#include "exchange/packets.h"
#include "protocol/timing.h"

namespace prefixsort {

void Auditor::advance() {
  // The origins refuse a node that was down at the last audit, and the budget knows nothing of its attempts.
  due_ |= std::exchange(job_.lost_track, false) ||
          std::ranges::any_of(down_, [&](uint64_t node) { return job_.world.up(static_cast<NodeId>(node)); });
  due_ |= !audit_ && (!job_.budget.audited() || job_.budget.needs_recount());
  if (job_.now_ms() - concluded_ms_ > heartbeat_ms(job_.nodes())) job_.budget.forget_begun();
  const bool shortage = std::exchange(job_.short_of_bytes, false) && job_.now_ms() >= next_shortage_ms_;
  // With nobody to ask it would never conclude, and would use up those that are free.
  if (audit_ || !(due_ || shortage) || std::ranges::none_of(job_.world.nodes, &NodeView::up) || !pay())
    return;
  next_shortage_ms_ = job_.now_ms() + (heartbeat_ms(job_.nodes()) << std::min(++audits_, 6U));
  down_.clear();
  for (NodeId node = 0; node < job_.nodes(); ++node) {
    if (!job_.world.up(node)) down_.push_back(node);
  }
  job_.budget.begin_audit();
  ask(audit_.emplace(Audit{std::exchange(due_, false)}), false);
}

// Two rounds, each with an inventory. The nodes' fixed costs have room for a few audits.
bool Auditor::pay() {
  constexpr unsigned kMostUnpaid = 8;
  constexpr uint64_t kNodeBytes = 4 * call_cost_bytes(50);
  const uint64_t price_bytes = kNodeBytes * job_.nodes();
  if (std::cmp_greater_equal(job_.budget.surplus_bytes(), price_bytes)) return job_.budget.pay(price_bytes);
  if (!beyond_surplus_.is_due(job_)) return false;
  // Spending beyond the surplus would forfeit the attempts of nodes that are away.
  if (unpaid_audits_ < kMostUnpaid || !job_.budget.pay(price_bytes)) {
    if (unpaid_audits_ >= (due_ ? 2 * kMostUnpaid : kMostUnpaid)) return false;
    ++unpaid_audits_;
  }
  beyond_surplus_.note_try(job_);
  return true;
}

void Auditor::ask(Audit& audit, bool counts) {
  pb::Request request;
  *request.mutable_audit()->mutable_down() = to_id_set(down_);
  request.mutable_audit()->set_counts(counts);
  // Only the last leader knew how far the attempts got that it stopped.
  request.mutable_audit()->set_any_owner(!counts && !job_.budget.audited());
  for (NodeId node = 0; node < job_.nodes(); ++node) {
    if (std::ranges::binary_search(down_, node)) continue;
    ++audit.open_calls;
    job_.commands.emplace_back(node, request).settled = [this, &audit, node, counts](const Outcome& outcome) {
      take(audit, node, outcome);
      if (--audit.open_calls > 0) return;
      if (!audit.failed && !counts) return ask(audit, true);
      if (!audit.failed) conclude(audit);
      due_ |= audit.failed && audit.was_due;
      audit_.reset();
    };
  }
}

void Auditor::take(Audit& audit, NodeId node, const Outcome& outcome) {
  audit.failed |= outcome.error.has_value();
  for (const pb::RunningAttempt& attempt : outcome.audit.running()) {
    audit.running.push_back(attempt);
    audit.owners[attempt.attempt()] = node;
  }
  for (const uint64_t range : to_ids(outcome.audit.ranges_begun())) job_.begun_ranges.insert(range);
  audit.sent_bytes += outcome.audit.sort_bytes();
  audit.plan_holders += outcome.audit.plan_bytes() > 0 ? 1 : 0;
  plan_bytes_ = std::max(plan_bytes_, outcome.audit.plan_bytes());
}

void Auditor::conclude(Audit& audit) {
  concluded_ms_ = job_.now_ms();
  // Those of a node that has gone since are found again when it returns.
  std::erase_if(audit.running,
                [&](const auto& one) { return !job_.world.up(audit.owners.at(one.attempt())); });
  // The number of such a range is that of before some were split.
  const uint64_t least_epoch = job_.plan ? job_.plan->least_epoch() : 0;
  std::erase_if(audit.running, [&](const pb::RunningAttempt& one) {
    if (one.plan_epoch() >= least_epoch || job_.budget.knows(one.attempt())) return false;
    job_.call_off(audit.owners.at(one.attempt()), one.attempt());
    return true;
  });
  const uint64_t plans_due_bytes = plan_bytes_ * (job_.nodes() - audit.plan_holders);
  const std::set<uint64_t> resumed =
      job_.budget.end_audit(audit.sent_bytes + plans_due_bytes, audit.running, audit.was_due);
  // The counts hold the earlier audits, so those are paid now.
  if (audit.was_due && job_.budget.spendable_bytes() >= 0) unpaid_audits_ = std::min(unpaid_audits_, 1U);
  for (const pb::RunningAttempt& attempt : audit.running) {
    const NodeId owner = audit.owners.at(attempt.attempt());
    if (resumed.contains(attempt.attempt())) found_({owner, attempt.attempt(), attempt.range()});
    if (job_.budget.knows(attempt.attempt())) continue;
    job_.call_off(owner, attempt.attempt());
    job_.begun_ranges.insert(attempt.range());
  }
}

}  // namespace prefixsort
