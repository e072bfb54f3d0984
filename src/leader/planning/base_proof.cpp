#include "leader/planning/base_proof.h"

#include "protocol/segment_names.h"

namespace prefixsort {

BaseProof::BaseProof(RunningJob& job, const Base& base, uint64_t wanted_bytes)
    : job_(job), base_(base), wanted_bytes_(wanted_bytes), credits_(base.version.splitters.size() + 1) {
  for (uint64_t range = 0; range < credits_.size(); ++range) {
    if (base.version.range(range).parts() > 0) unproven_[range] = kNoNode;
  }
  begin_round();
}

// At first each holder reads only twice its share. Later rounds are for uneven keys, and for failed calls.
void BaseProof::begin_round() {
  constexpr unsigned kMostRounds = 3;
  if (proven_bytes_ >= wanted_bytes_ || ++rounds_ > kMostRounds) return;
  std::map<NodeId, Ids> held;
  for (const auto& [range, failed] : unproven_)
    held[base_.first_holder(range, job_.world, failed)].push_back(range);
  held.erase(kNoNode);
  for (const auto& [holder, ranges] : held)
    ask(holder, ranges, rounds_ == 1 ? 1 + (2 * wanted_bytes_ / held.size()) : wanted_bytes_ - proven_bytes_);
}

void BaseProof::ask(NodeId holder, const Ids& ranges, uint64_t enough_bytes) {
  pb::Request request;
  pb::ProveBase& command = *request.mutable_prove_base();
  std::vector<pb::FileName> names;
  for (const uint64_t range : ranges) names.push_back(base_.version.file(range));
  *command.mutable_segments() = pack_names(names);
  command.set_has_removals(job_.removes_from_base());
  command.set_enough_bytes(enough_bytes);
  ++open_calls_;
  job_.call(holder, request, 0, [=, this, worst_bytes = 2 * request.ByteSizeLong()](const Reply& reply) {
    job_.budget.charge(reply.error ? PlanBudget::kTaskBytes + worst_bytes
                                   : reply.request_wire_bytes + reply.reply_wire_bytes);
    if (reply.error) job_.context.host.log("planning_degraded", "{}", reply.error->what());
    const auto proven = reply.error ? pb::BaseCredits() : parse<pb::BaseCredits>(reply.body);
    for (int at = 0; at < std::ssize(ranges); ++at) {
      if (at < proven.prefix_sums_size()) {
        proven_bytes_ += credits_[ranges[at]] = proven.prefix_sums(at);
        unproven_.erase(ranges[at]);
      } else if (reply.error) {
        unproven_[ranges[at]] = holder;
      }
    }
    if (--open_calls_ == 0) begin_round();
  });
}

}  // namespace prefixsort
