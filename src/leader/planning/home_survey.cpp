#include "leader/planning/home_survey.h"

#include "exchange/planning/heavy_ranges.h"
#include "protocol/timing.h"

namespace prefixsort {

HomeSurvey::HomeSurvey(RunningJob& job, const SourceSet& source_set, const pb::Plan& plan)
    : job_(job),
      splitters_(plan.splitters()),
      claims_(plan.weights_size()),
      bytes_(source_set.front_coded_bytes) {
  for (const uint64_t source : source_set.sources) unasked_[origin_of(source)].push_back(source);
  job.awaits_homes = !unasked_.empty();
}

void HomeSurvey::begin() {
  constexpr uint64_t kKeysPerRange = 16;
  constexpr uint64_t kBytesPerKey = 64;
  if (unasked_.empty()) return;
  const std::map<NodeId, Ids> origins = std::exchange(unasked_, {});
  pb::Request request;
  pb::TakeSample& take = *request.mutable_take_sample();
  take.set_bytes_per_key(bytes_ / (kKeysPerRange * claims_.size()));
  take.set_max_keys(16 + (2 * kKeysPerRange * claims_.size() / job_.record.nodes()));
  take.set_max_bytes(std::min(kBytesPerKey * take.max_keys(), job_.memory_bytes / 256));
  const uint64_t price_bytes = origins.size() * (take.max_bytes() + PlanBudget::kTaskBytes);
  job_.awaits_homes = job_.budget.can_spare(price_bytes) && job_.budget.pay(price_bytes);
  if (!job_.awaits_homes) return;
  open_calls_ = origins.size();
  for (const auto& [origin, sources] : origins) {
    *take.mutable_sources() = to_id_set(sources);
    job_.call(origin, request, overdue_limit_ms(job_.nodes()),
              std::bind_front(&HomeSurvey::take, this, origin));
  }
}

void HomeSurvey::take(NodeId origin, const Reply& reply) {
  const KeyList sample(reply.error ? "" : parse<pb::Sample>(reply.body).keys());
  const std::vector<RangeLoad> loads = loads_of(splitters_, sample);
  for (size_t range = 0; range < loads.size(); ++range) {
    Claim& claim = claims_[range];
    claim.all_weight += loads[range].weight;
    if (loads[range].samples > 1 && loads[range].weight > claim.its_weight)
      claim = {origin, loads[range].weight, claim.all_weight};
  }
  if (--open_calls_ > 0) return;
  for (const Claim& claim : claims_)
    job_.homes.push_back(2 * claim.its_weight > claim.all_weight ? claim.node : kNoNode);
  // A small range may have had too few samples.
  std::vector<NodeId>& homes = job_.homes;
  for (size_t range = 1; range + 1 < homes.size(); ++range) {
    if (homes[range] == kNoNode && homes[range - 1] == homes[range + 1]) homes[range] = homes[range - 1];
  }
  job_.awaits_homes = false;
}

}  // namespace prefixsort
