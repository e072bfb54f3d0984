#include "net/meter.h"

#include <utility>

#include "base/error.h"

namespace prefixsort {

Charge Charge::of_tag(uint64_t job, uint64_t tag) {
  if (tag >= 8 * kCounters) fail(Fault::kCorrupt, "a message names the unknown counter {}", tag);
  const uint64_t flags = tag / kCounters;
  return {job, static_cast<Counter>(tag % kCounters), (flags & 1) != 0, (flags & 2) != 0, (flags & 4) != 0};
}

Traffic& Meter::bookkeeping_with(uint64_t job, NodeId peer) {
  constexpr size_t kJobsKept = 256;
  if (!bookkeeping_.contains(job)) bookkept_jobs_.push_back(job);
  for (; bookkept_jobs_.size() > kJobsKept; bookkept_jobs_.pop_front()) {
    bookkeeping_.erase(bookkept_jobs_.front());
  }
  return bookkeeping_[job][peer];
}

void Meter::count_sent(Charge charge, uint64_t bytes, NodeId to) {
  const auto lock = hold();
  const auto counter = static_cast<size_t>(charge.counter);
  total_.sent[counter] += bytes;
  (charge.bookkeeping ? bookkeeping_with(charge.job, to) : jobs_[charge.job].traffic).sent[counter] += bytes;
  if (charge.repeated && !charge.bookkeeping) jobs_[charge.job].traffic.repeated += bytes;
}

void Meter::count_received(Charge charge, Peer from, uint64_t bytes) {
  const auto lock = hold();
  const auto counter = static_cast<size_t>(charge.counter);
  total_.received[counter] += bytes;
  if (charge.bookkeeping) {
    bookkeeping_with(charge.job, from.node).received[counter] += bytes;
    return;
  }
  Job& job = jobs_[charge.job];
  job.traffic.received[counter] += bytes;
  job.senders[from][counter] += bytes;
}

Traffic Meter::total() const {
  const auto lock = hold();
  return total_;
}

Traffic Meter::of_job(uint64_t job) const {
  const auto lock = hold();
  const auto found = jobs_.find(job);
  return found == jobs_.end() ? Traffic{} : found->second.traffic;
}

void Meter::for_each_sender(uint64_t job, const std::function<void(Peer, const ByteCounts&)>& visit) const {
  auto lock = hold();
  const auto found = jobs_.find(job);
  if (found == jobs_.end()) return;
  const auto senders = found->second.senders;
  lock.unlock();
  for (const auto& [peer, counts] : senders) visit(peer, counts);
}

void Meter::forget(uint64_t job) {
  const auto lock = hold();
  jobs_.erase(job);
}

std::map<NodeId, Traffic> Meter::bookkeeping(uint64_t job) const {
  const auto lock = hold();
  const auto found = bookkeeping_.find(job);
  return found == bookkeeping_.end() ? std::map<NodeId, Traffic>() : found->second;
}

std::map<NodeId, Traffic> Meter::take_bookkeeping(uint64_t job) {
  const auto lock = hold();
  const auto found = bookkeeping_.find(job);
  return found == bookkeeping_.end() ? std::map<NodeId, Traffic>() : std::exchange(found->second, {});
}

void Meter::forget_bookkeeping() {
  const auto lock = hold();
  bookkeeping_.clear();
  bookkept_jobs_.clear();
}

}  // namespace prefixsort
