#include "leader/tables/inherited_pins.h"

namespace prefixsort {

InheritedPins::InheritedPins(Records& records, Pins& pins) : records_(records), pins_(pins) {
  for (const std::string_view kind : {"manifest", "chunks"}) {
    for (const uint64_t job : records.jobs_with(kind)) earlier_steps_[job] = 0;
  }
  for (int64_t steps = 1; steps <= kMostSteps; ++steps) {
    for (const uint64_t job : stored(steps)) {
      if (earlier_steps_.contains(job)) earlier_steps_[job] = steps;
    }
  }
  for (const auto& [job, steps] : earlier_steps_) pins.renew_as_of(job, steps * step_ms());
}

Ids InheritedPins::stored(int64_t steps) const {
  return to_ids(records_.get<pb::IdSet>("unread", steps).value_or(pb::IdSet()));
}

void InheritedPins::save(const std::set<uint64_t>& needed) {
  std::erase_if(earlier_steps_,
                [&](const auto& job) { return needed.contains(job.first) || !pins_.holds(job.first); });
  saved_steps_ = own_steps();
  Records::Change change;
  for (int64_t steps = 1; steps <= kMostSteps; ++steps) {
    Ids jobs;
    for (const auto& [job, earlier] : earlier_steps_) {
      if (std::min(earlier + saved_steps_, kMostSteps) == steps) jobs.push_back(job);
    }
    if (jobs == stored(steps)) continue;
    jobs.empty() ? change.drop("unread", steps) : change.put("unread", steps, to_id_set(jobs));
  }
  if (!change.empty()) records_.write(change, {});
}

}  // namespace prefixsort
