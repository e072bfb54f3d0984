#include "leader/listing_witnesses.h"

#include <algorithm>
#include <ranges>

#include "input/path_list.h"
#include "protocol/names.h"
#include "s3/url.h"

namespace prefixsort {
namespace {

constexpr size_t kWitnesses = 2;

}  // namespace

ListingWitnesses::ListingWitnesses(RunningJob& job, NodeId lister, const std::vector<NodeId>& candidates)
    : job_(job), lister_(lister) {
  const auto needs_no_mount = [](const std::string& pattern) {
    return is_s3_url(pattern.substr(pattern.starts_with(kPathListMark) ? 1 : 0));
  };
  if (std::ranges::all_of(inputs_of(job.record.spec()), needs_no_mount)) return;
  std::set<uint32_t> machines = {job.world.machine(lister)};
  std::vector<NodeId> chosen;
  for (const NodeId node : candidates) {
    if (job.world.nodes[node].can_list() && machines.insert(job.world.machine(node)).second)
      chosen.push_back(node);
  }
  if (chosen.size() < kWitnesses) return;
  for (const NodeId node : chosen | std::views::take(kWitnesses)) ask(node);
}

void ListingWitnesses::ask(NodeId node) {
  pb::Request request;
  for (const std::string& pattern : inputs_of(job_.record.spec()))
    request.mutable_list_input()->add_patterns(pattern);
  request.mutable_list_input()->set_as_witness(true);
  job_.budget.charge(request.ByteSizeLong() + PlanBudget::kTaskBytes);
  answers_[node] = {};
  job_.call(node, request, 0, [=, this](const Reply& reply) {
    answers_[node].is_in = true;
    if (reply.error) return;
    const auto listed = parse<pb::ListedInput>(reply.body);
    if (listed.unmatched().empty()) answers_[node].fingerprint = listed.listing().fingerprint();
  });
}

ListingWitnesses::Verdict ListingWitnesses::judge(const pb::FileListing& listing) {
  const auto clears_it = [&](const auto& entry) {
    const auto& [node, answer] = entry;
    if (!answer.is_in) return !job_.world.up(node) || !job_.world.nodes[node].can_list();
    return !answer.fingerprint || (answer.fingerprint == listing.fingerprint()) == (node != lister_);
  };
  if (listing.node() != lister_ || answers_.empty() || std::ranges::any_of(answers_, clears_it))
    return Verdict::kStands;
  if (!std::ranges::all_of(answers_ | std::views::values, &Answer::is_in)) return Verdict::kOpen;
  if (answers_.contains(lister_)) return Verdict::kStale;
  ask(lister_);
  return Verdict::kOpen;
}

}  // namespace prefixsort
