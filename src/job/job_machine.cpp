#include "job/job_machine.h"

#include <algorithm>
#include <numeric>

#include "job/plan_budget.h"
#include "protocol/timing.h"

namespace prefixsort {

JobMachine::JobMachine(JobSetting setting) : job_(std::move(setting)), sourcing_(job_) {
  job_.budget.add(PlanBudget::kNodeFundBytes * job_.record.nodes());
}

void JobMachine::plan_is_priced(const Ids& sources, uint64_t unspent_bytes, uint64_t plan_bytes) {
  job_.paid_sources = sources;
  job_.budget.add(unspent_bytes);
  job_.plan_bytes = plan_bytes;
}

void JobMachine::task_returned(uint64_t task) {
  if (scheduler_) scheduler_->free_slot(task);
}

void JobMachine::task_settled(const Outcome& outcome, int64_t now_ms) {
  job_.now_ms = now_ms;
  job_.picker.update(now_ms);
  if (!sourcing_.settle(outcome) && scheduler_) scheduler_->settle(outcome);
}

std::vector<NodeCommand> JobMachine::advance(int64_t now_ms) {
  job_.now_ms = now_ms;
  job_.picker.update(now_ms);
  job_.picker.distrust_absent_nodes();
  if (now_ms >= next_poll_ms_) {
    next_poll_ms_ = now_ms + 200;
    count_votes();
    find_straggler();
    if (scheduler_) scheduler_->note_holdup(suspect_);
    watch_patience();
  }
  sourcing_.advance(!scheduler_ || scheduler_->needs_source_set());
  if (scheduler_ && job_.failure.empty())
    scheduler_->advance(job_.plan_epoch != 0 && source_set() ? &*source_set() : nullptr);
  if (const auto& present = sourcing_.present(); present && goes_ahead()) {
    job_.crashed = true;
    if (scheduler_ && job_.plan_epoch != 0 && job_.failure.empty()) scheduler_->gather(*present);
  }
  return std::exchange(job_.commands, {});
}

// A node that was away when the job began gets as long as any other before it counts as lost.
bool JobMachine::goes_ahead() const {
  const int64_t wait_ms = silence_limit_ms(job_.world.nodes.size()) / (job_.crashed ? 8 : 1);
  return sourcing_.present() && waiting() && job_.now_ms - waiting_since_ms_ >= wait_ms;
}

// The suspect is the origin that half of the owners wait on.
void JobMachine::count_votes() {
  const size_t nodes = scheduler_ ? job_.world.nodes.size() : 0;
  std::map<NodeId, size_t> votes;
  size_t voters = 0;
  for (NodeId node = 0; node < nodes; ++node) {
    if (!scheduler_->busy(node)) continue;
    ++voters;
    if (job_.world.up(job_.world.nodes[node].waiting_on)) ++votes[job_.world.nodes[node].waiting_on];
  }
  const auto most = std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; });
  const NodeId named =
      most != votes.end() && most->second >= std::max<size_t>(2, voters / 2) ? most->first : kNoNode;
  if (std::exchange(suspect_, named) != named) suspect_since_ms_ = job_.now_ms;
}

// One slow origin holds up every range, so racing ranges cannot help. Its input must go elsewhere.
void JobMachine::find_straggler() {
  const size_t nodes = job_.world.nodes.size();
  const auto& current = source_set();
  const NodeId named = suspect_;
  if (!scheduler_ || !current || current->sources.size() < 4 || stragglers_.size() > nodes / 16) return;
  if (named == kNoNode || job_.now_ms - suspect_since_ms_ < silence_limit_ms(nodes) * 3 / 4) return;

  // An origin with far more than its share is busy, not slow.
  uint64_t its_bytes = 0;
  size_t its_splits = 0;
  for (const uint64_t source : current->sources) {
    const auto metadata = job_.files.sources.find(source);
    if (origin_of(source) != named || metadata == job_.files.sources.end()) continue;
    its_bytes += metadata->second.front_coded_bytes();
    its_splits += to_ids(metadata->second.splits()).size();
  }
  if (its_bytes > 3 * current->front_coded_bytes / nodes || job_.picker.slow(named) ||
      !sourcing_.can_do_without(named)) {
    return;
  }
  // The bound comes before speed: while the budget cannot pay, the job goes at the straggler's pace.
  const bool paid = scheduler_->do_without(named, std::min(its_splits, nodes), *current);
  if (!paid && !job_.out_of_patience(suspect_since_ms_)) return;
  job_.picker.note_slow(named);
  sourcing_.look_again();
  job_.budget.note_straggler(named);
  stragglers_.push_back(named);
  if (!paid) job_.condemn();
}

void JobMachine::watch_patience() {
  std::vector<NodeId> everyone(job_.world.nodes.size());
  std::iota(everyone.begin(), everyone.end(), 0);
  std::string reason = job_.blocked;
  if (reason.empty() && machines_keeping(job_.world, everyone) < 2) {
    reason = "fewer than two machines are up, so there is nowhere to put a second copy";
  }
  if (waiting_for_.empty()) waiting_since_ms_ = job_.now_ms;
  waiting_for_ = reason;
  if (!reason.empty() && job_.out_of_patience(waiting_since_ms_) && job_.failure.empty()) {
    job_.failure = fmt::format("gave up after {} s: {}", (job_.now_ms - waiting_since_ms_) / 1000, reason);
  }
}

bool JobMachine::can_commit() const {
  if (!scheduler_ || !scheduler_->all_safe() || !job_.failure.empty()) return false;
  // A source on a node that is down is no copy in any case: recovery files stand in for it.
  return std::ranges::all_of(job_.files.sources, [&](const auto& source) {
    return source.second.durable() || !job_.world.up(origin_of(source.first));
  });
}

void JobMachine::describe_progress(pb::JobView& view) const {
  const auto& current = source_set();
  view.mutable_stragglers()->Assign(stragglers_.begin(), stragglers_.end());
  if (current) view.set_input_bytes(current->input.totals().bytes());
  if (scheduler_ && current) {
    view.set_phase(scheduler_->all_safe() ? "committing" : "exchanging");
    view.set_total(view.input_bytes());
    view.set_done(static_cast<uint64_t>(scheduler_->share_done() * static_cast<double>(view.total())));
  } else {
    view.set_phase(current ? "planning" : "sorting");
    view.set_total(sourcing_.splits());
    view.set_done(sourcing_.splits_sorted());
  }
  if (!waiting_for_.empty()) view.set_phase("waiting: " + waiting_for_);
}

}  // namespace prefixsort
