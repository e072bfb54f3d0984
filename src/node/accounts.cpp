#include "node/accounts.h"

#include <algorithm>

#include "base/log.h"
#include "base/usage.h"

namespace prefixsort {
namespace {

pb::NodeCounts counts_of(Peer peer, const ByteCounts& sent) {
  pb::NodeCounts counts;
  counts.set_node(peer.node);
  counts.set_incarnation(peer.incarnation);
  counts.mutable_sent()->Assign(sent.begin(), sent.end());
  return counts;
}

}  // namespace

Accounts::Gauges Accounts::read_gauges() {
  const Traffic total = network_.meter().total();
  return {network_.meter().upkeep_to_nodes(), total.received[index_of(Counter::kUpkeep)], process_cpu_ms(),
          network_.statistics().messages_sent};
}

Traffic Accounts::traffic_of(uint64_t job, const Account& account) {
  Traffic traffic = network_.meter().of_job(job);
  std::ranges::transform(traffic.sent, account.carried.sent, traffic.sent.begin(), std::plus());
  std::ranges::transform(traffic.received, account.carried.received, traffic.received.begin(), std::plus());
  traffic.repeated += account.carried.repeated;
  traffic.to_etcd += account.carried.to_etcd;
  return traffic;
}

void Accounts::open(uint64_t job) {
  const std::lock_guard lock(mutex_);
  if (job != 0 && !accounts_.contains(job)) accounts_[job].start = read_gauges();
}

void Accounts::count_samples(uint64_t job, uint64_t bytes) {
  open(job);
  const std::lock_guard lock(mutex_);
  accounts_[job].sample_bytes += bytes;
}

UsageLog::Work Accounts::begin_range(uint64_t job, uint64_t range) {
  open(job);
  const std::lock_guard lock(mutex_);
  std::vector<bool>& begun = accounts_[job].ranges;
  if (range >= begun.size()) begun.resize(range + 1);
  begun[range] = true;
  return usage_.begin(job, WorkPhase::kRanges);
}

Ids Accounts::ranges_begun_earlier(uint64_t job) const {
  std::set<uint64_t> ranges;
  for (const auto& [incarnation, life] : saved_.earlier(job)) {
    for (const uint64_t range : to_ids(life.own().ranges_begun())) ranges.insert(range);
  }
  return {ranges.begin(), ranges.end()};
}

uint64_t Accounts::sort_bytes(uint64_t job, const Ids& senders) {
  uint64_t bytes = network_.meter().of_job(job).sent[index_of(Counter::kSort)];
  for (const auto& [peer, received] : network_.meter().senders(job)) {
    if (std::ranges::binary_search(senders, peer.node)) bytes += received[index_of(Counter::kSort)];
  }
  return bytes;
}

pb::Counts Accounts::read_counts(uint64_t job, const Account& account,
                                 const std::function<bool(NodeId)>& lists_sender) {
  const Gauges end = account.end.value_or(read_gauges());
  Traffic traffic = traffic_of(job, account);
  traffic.sent[index_of(Counter::kUpkeep)] = end.upkeep_sent - account.start.upkeep_sent;
  traffic.received[index_of(Counter::kUpkeep)] = end.upkeep_received - account.start.upkeep_received;

  pb::Counts counts;
  pb::NodeCounts& own = *counts.mutable_own() = counts_of(self_, traffic.sent);
  own.mutable_received()->Assign(traffic.received.begin(), traffic.received.end());
  own.set_peak_memory_bytes(peak_resident_bytes());
  own.set_cpu_ms(end.cpu_ms - account.start.cpu_ms);
  own.set_messages(end.messages - account.start.messages);
  own.set_repeated_bytes(traffic.repeated);
  own.set_etcd_bytes(traffic.to_etcd);
  own.set_sample_bytes(account.sample_bytes);
  for (const auto& [peer, bytes] : network_.meter().senders(job)) {
    if (lists_sender(peer.node)) *counts.add_senders() = counts_of(peer, bytes);
  }
  return counts;
}

void Accounts::save(uint64_t job, std::optional<Counter> only_if_sent) {
  const std::lock_guard saving(saving_);
  std::unique_lock lock(mutex_);
  const auto found = accounts_.find(job);
  if (found == accounts_.end()) return;
  const Traffic traffic = traffic_of(job, found->second);
  Traffic& saved = found->second.saved;
  if (only_if_sent && saved.sent[index_of(*only_if_sent)] == traffic.sent[index_of(*only_if_sent)]) return;
  if (std::exchange(saved, traffic) == traffic) return;
  // The network's thread takes this lock for each request. A thread of low priority often loses its core in
  // the system calls that read the gauges, so it must not hold the lock there.
  const Account account = found->second;
  lock.unlock();
  pb::Counts counts = read_counts(job, account, [](NodeId) { return true; });
  Ids begun;
  for (size_t range = 0; range < account.ranges.size(); ++range) {
    if (account.ranges[range]) begun.push_back(range);
  }
  *counts.mutable_own()->mutable_ranges_begun() = to_id_set(begun);
  try {
    saved_.save(job, counts, [this](uint64_t other) {
      const std::lock_guard looking(mutex_);
      return accounts_.contains(other) && !accounts_.at(other).end;
    });
  } catch (const Error& error) {
    log("counts_not_saved", "{}", error.what());
  }
}

void Accounts::save_all() {
  std::unique_lock lock(mutex_);
  Ids jobs;
  for (const auto& [job, account] : accounts_) jobs.push_back(job);
  lock.unlock();
  for (const uint64_t job : jobs) save(job);
}

pb::Counts Accounts::counts(const pb::GetCounts& request) {
  open(request.job());
  const std::lock_guard lock(mutex_);
  Account& account = accounts_[request.job()];
  const Ids lost = to_ids(request.lost_nodes());
  const auto is_lost = [&](NodeId node) { return std::ranges::binary_search(lost, node); };
  pb::Counts counts = read_counts(request.job(), account, is_lost);
  for (const auto& [incarnation, life] : saved_.earlier(request.job())) {
    (*counts.add_earlier() = life.own()).clear_ranges_begun();
    for (const pb::NodeCounts& sender : life.senders()) {
      if (is_lost(sender.node())) *counts.add_senders() = sender;
    }
  }

  if (request.job_over() && !account.end) {
    account.end = read_gauges();
    ended_.push_back(request.job());
  }
  return counts;
}

void Accounts::forget_old(const std::function<bool(uint64_t)>& has_files) {
  std::unique_lock lock(mutex_);
  for (; ended_.size() > SavedCounts::kJobsKept; ended_.pop_front()) {
    const uint64_t job = old_.emplace_back(ended_.front());
    Account& account = accounts_.at(job);
    account.carried = traffic_of(job, account);
    account.ranges = std::vector<bool>();
    network_.meter().forget(job);
  }
  // Each call follows the end of one job at most, so a few looks keep up.
  constexpr size_t kLooks = 4;
  for (size_t looks = 0; looks < kLooks && !old_.empty(); ++looks) {
    const uint64_t job = old_.front();
    old_.pop_front();
    lock.unlock();
    const bool stays = has_files(job);
    lock.lock();
    if (stays) {
      old_.push_back(job);
    } else {
      accounts_.erase(job);
      network_.meter().forget(job);
    }
  }
}

}  // namespace prefixsort
