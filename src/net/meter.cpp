#include "net/meter.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "net/second_hop.h"

namespace prefixsort {

Charge Charge::of_tag(uint64_t job, uint64_t tag) {
  if (tag >= 8 * kCounters) fail(Fault::kCorrupt, "a message names the unknown counter {}", tag);
  const uint64_t flags = tag / kCounters;
  return {job, static_cast<Counter>(tag % kCounters), (flags & 1) != 0, (flags & 2) != 0, (flags & 4) != 0};
}

Traffic& Meter::traffic_of(Charge charge, NodeId peer) {
  if (!charge.bookkeeping) return jobs_[charge.job];
  constexpr size_t kJobsKept = 256;
  if (!bookkeeping_.contains(charge.job)) bookkept_jobs_.push_back(charge.job);
  for (; bookkept_jobs_.size() > kJobsKept; bookkept_jobs_.pop_front())
    bookkeeping_.erase(bookkept_jobs_.front());
  return bookkeeping_[charge.job][peer];
}

void Meter::count_sent(Charge charge, uint64_t bytes, NodeId to) {
  const auto lock = hold();
  if (!is_second_hop(to)) total_.sent[index_of(charge.counter)] += bytes;
  Traffic& traffic = traffic_of(charge, to);
  traffic.sent[index_of(charge.counter)] += bytes;
  if (charge.repeated) traffic.repeated += bytes;
}

void Meter::count_sent_to_etcd(Charge charge, uint64_t bytes) {
  const auto lock = hold();
  count_sent(charge, bytes);
  (charge.counter == Counter::kUpkeep ? upkeep_to_etcd_ : traffic_of(charge, kNoNode).to_etcd) += bytes;
}

void Meter::count_unsent(Charge charge, uint64_t bytes, NodeId to) {
  const auto lock = hold();
  Traffic& traffic = traffic_of(charge, to);
  const auto lower = [&](uint64_t& count) { count -= std::min(count, bytes); };  // it may have been forgotten
  lower(traffic.sent[index_of(charge.counter)]);
  if (charge.repeated) lower(traffic.repeated);
}

void Meter::count_received(Charge charge, Peer from, uint64_t bytes) {
  const auto lock = hold();
  if (!is_second_hop(from.node)) total_.received[index_of(charge.counter)] += bytes;
  traffic_of(charge, from.node).received[index_of(charge.counter)] += bytes;
  if (!charge.bookkeeping) senders_[charge.job][from][index_of(charge.counter)] += bytes;
}

Traffic Meter::total() const {
  const auto lock = hold();
  return total_;
}

uint64_t Meter::upkeep_to_nodes() const {
  const auto lock = hold();
  return total_.sent[index_of(Counter::kUpkeep)] - upkeep_to_etcd_;
}

template <typename Value>
Value Meter::copy_of(const std::map<uint64_t, Value>& by_job, uint64_t job) const {
  const auto lock = hold();
  return by_job.contains(job) ? by_job.at(job) : Value();
}

Traffic Meter::of_job(uint64_t job) const { return copy_of(jobs_, job); }

Meter::Senders Meter::senders(uint64_t job) const { return copy_of(senders_, job); }

std::map<NodeId, Traffic> Meter::bookkeeping(uint64_t job) const { return copy_of(bookkeeping_, job); }

void Meter::forget(uint64_t job) {
  const auto lock = hold();
  jobs_.erase(job);
  senders_.erase(job);
}

std::map<NodeId, Traffic> Meter::take_bookkeeping(uint64_t job) {
  const auto lock = hold();
  const auto found = bookkeeping_.find(job);
  return found == bookkeeping_.end() ? std::map<NodeId, Traffic>() : std::exchange(found->second, {});
}

bool Meter::take_bookkeeping_if(uint64_t job, const std::map<NodeId, Traffic>& expected) {
  const auto lock = hold();
  const auto found = bookkeeping_.find(job);
  if (found == bookkeeping_.end() || found->second != expected) return false;
  found->second.clear();
  return true;
}

void Meter::forget_bookkeeping() {
  const auto lock = hold();
  bookkeeping_.clear();
  bookkept_jobs_.clear();
}

}  // namespace prefixsort
