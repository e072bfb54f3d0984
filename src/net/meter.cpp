#include "net/meter.h"

namespace prefixsort {

void Meter::count_sent(Charge charge, uint64_t bytes) {
  const auto lock = hold();
  const auto counter = static_cast<size_t>(charge.counter);
  total_.sent[counter] += bytes;
  jobs_[charge.job].traffic.sent[counter] += bytes;
}

void Meter::count_received(Charge charge, Peer from, uint64_t bytes) {
  const auto lock = hold();
  const auto counter = static_cast<size_t>(charge.counter);
  Job& job = jobs_[charge.job];
  total_.received[counter] += bytes;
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

}  // namespace prefixsort
