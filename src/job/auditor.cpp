#include "job/auditor.h"

#include <algorithm>

#include "exchange/packets.h"
#include "protocol/timing.h"

namespace prefixsort {

void Auditor::advance() {
  // The origins refuse a node that was down at the last audit, and the budget knows nothing of its attempts.
  due_ |= std::exchange(job_.lost_track, false) ||
          std::ranges::any_of(down_, [&](uint64_t node) { return job_.world.up(static_cast<NodeId>(node)); });
  due_ |= tasks_.empty() && job_.budget.needs_recount();
  if (job_.now_ms - concluded_ms_ > heartbeat_ms(job_.world.nodes.size())) job_.budget.forget_begun();
  const bool shortage = std::exchange(job_.short_of_bytes, false) && job_.now_ms >= next_shortage_ms_;
  if (!tasks_.empty() || !(due_ || shortage || !job_.budget.audited())) return;
  // With nobody to ask it would never conclude, and would use up those that are free.
  if (std::ranges::none_of(job_.world.nodes, &NodeView::up)) return;

  // Two rounds, each with an inventory. The nodes' fixed costs have room for a few audits.
  constexpr uint64_t kNodeBytes = 4 * call_cost_bytes(50);
  constexpr unsigned kMostUnpaid = 8;
  const uint64_t price_bytes = kNodeBytes * job_.world.nodes.size();
  // Spending beyond the surplus would forfeit the attempts of nodes that are away.
  const bool is_free =
      unpaid_audits_ < kMostUnpaid && std::cmp_less(job_.budget.surplus_bytes(), price_bytes);
  if (is_free || !job_.budget.pay(price_bytes)) {
    if (unpaid_audits_ >= (due_ || !job_.budget.audited() ? 2 * kMostUnpaid : kMostUnpaid)) return;
    ++unpaid_audits_;
  }
  urgent_ = std::exchange(due_, false);
  next_shortage_ms_ = job_.now_ms + (heartbeat_ms(job_.world.nodes.size()) << std::min(++audits_, 6U));
  down_.clear();
  for (NodeId node = 0; node < job_.world.nodes.size(); ++node) {
    if (!job_.world.up(node)) down_.push_back(node);
  }
  failed_ = false;
  running_.clear();
  owners_.clear();
  sent_bytes_ = plan_holders_ = 0;
  job_.budget.begin_audit();
  ask(false);
}

void Auditor::ask(bool counts) {
  counting_ = counts;
  NodeCommand command{.node = 0};
  *command.request.mutable_audit()->mutable_down() = to_id_set(down_);
  command.request.mutable_audit()->set_counts(counts);
  for (; command.node < job_.world.nodes.size(); ++command.node) {
    if (!std::ranges::binary_search(down_, command.node)) tasks_[job_.issue(command)] = command.node;
  }
}

bool Auditor::settle(const Outcome& outcome) {
  const auto task = tasks_.extract(outcome.task);
  if (!task) return false;
  failed_ |= outcome.error.has_value();
  for (const pb::RunningAttempt& attempt : outcome.audit.running()) {
    running_.push_back(attempt);
    owners_[attempt.attempt()] = task.mapped();
  }
  sent_bytes_ += outcome.audit.sort_bytes();
  plan_bytes_ = std::max(plan_bytes_, outcome.audit.plan_bytes());
  plan_holders_ += outcome.audit.plan_bytes() > 0 ? 1 : 0;
  if (!tasks_.empty()) return true;
  if (failed_) {
    due_ |= urgent_;
  } else if (counting_) {
    conclude();
  } else {
    ask(true);
  }
  return true;
}

void Auditor::conclude() {
  concluded_ms_ = job_.now_ms;
  // Those of a node that has gone since are found again when it returns.
  std::erase_if(running_, [&](const auto& one) { return !job_.world.up(owners_.at(one.attempt())); });
  const uint64_t plans_due_bytes = plan_bytes_ * (job_.world.nodes.size() - plan_holders_);
  const Ids resumed = job_.budget.end_audit(sent_bytes_ + plans_due_bytes, running_, urgent_);
  const std::set<uint64_t> taken(resumed.begin(), resumed.end());
  for (const pb::RunningAttempt& attempt : running_) {
    const NodeId node = owners_.at(attempt.attempt());
    if (taken.contains(attempt.attempt())) {
      found_.push_back({node, attempt.attempt(), attempt.range()});
    } else if (!job_.budget.knows(attempt.attempt())) {
      job_.call_off(node, attempt.attempt());
    }
  }
}

}  // namespace prefixsort
