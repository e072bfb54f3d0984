#include "leader/listing_witnesses.h"

#include <algorithm>
#include <ranges>

#include "input/path_list.h"
#include "protocol/names.h"
#include "s3/url.h"

namespace prefixsort {
namespace {

constexpr size_t kWitnessesOfFiles = 2;

bool names_objects(const std::string& pattern) {
  return is_s3_url(pattern.substr(pattern.starts_with(kPathListMark) ? 1 : 0));
}

}  // namespace

ListingWitnesses::ListingWitnesses(RunningJob& job, NodeId lister, const std::vector<NodeId>& candidates)
    : job_(job),
      lister_(lister),
      candidates_(candidates),
      has_objects_(std::ranges::any_of(inputs_of(job.record.spec()), names_objects)) {
  // A mount may hang, and that wait should not come after the lister's.
  if (!std::ranges::all_of(inputs_of(job.record.spec()), names_objects)) ask_witnesses();
}

void ListingWitnesses::ask_witnesses() {
  has_asked_ = true;
  std::set<uint32_t> machines = {job_.world.machine(lister_)};
  std::vector<NodeId> chosen;
  for (const NodeId node : candidates_) {
    if (job_.world.up(node) && job_.world.nodes[node].can_list() &&
        machines.insert(job_.world.machine(node)).second)
      chosen.push_back(node);
  }
  if (!has_objects_) chosen.resize(chosen.size() < kWitnessesOfFiles ? 0 : kWitnessesOfFiles);
  for (const NodeId node : chosen) ask(node);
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
    if (listed.unmatched().empty())
      answers_[node].view = View{listed.listing().fingerprint(), listed.listing().newest_object_ns()};
  });
}

bool ListingWitnesses::is_awaited(NodeId node) const {
  return !answers_.at(node).is_in && job_.world.up(node) && job_.world.nodes[node].can_list();
}

ListingWitnesses::Verdict ListingWitnesses::judge(const pb::FileListing& listing) {
  if (!has_asked_) {
    lister_ = listing.node();
    ask_witnesses();
  }
  if (listing.node() != lister_) return Verdict::kStands;
  if (answers_.contains(lister_)) {
    if (is_awaited(lister_)) return Verdict::kOpen;
    const std::optional<View>& again = answers_[lister_].view;
    return again && again->fingerprint == listing.fingerprint() ? Verdict::kStale : Verdict::kStands;
  }
  using Weight = std::pair<size_t, uint64_t>;  // votes, and the time of the newest object
  Weight own(1, listing.newest_object_ns());
  std::map<uint64_t, Weight> others;
  size_t awaited = 0;
  size_t dissenters = 0;
  for (const auto& [node, answer] : answers_) {
    if (is_awaited(node)) ++awaited;
    if (!answer.view) continue;
    if (answer.view->fingerprint == listing.fingerprint()) {
      ++own.first;
    } else {
      Weight& weight = others[answer.view->fingerprint];
      weight = {weight.first + 1, answer.view->newest_object_ns};
      ++dissenters;
    }
  }
  // One witness of files cannot overrule.
  if (own.first + (has_objects_ ? 0 : 1) > dissenters + awaited) return Verdict::kStands;
  const auto best = std::ranges::max_element(others, {}, [](const auto& other) { return other.second; });
  const bool is_outvoted = best != others.end() && best->second.first > own.first + awaited;
  if (awaited > 0 && !is_outvoted) return Verdict::kOpen;
  likeliest_ = best->first;
  if (best->second > own) return Verdict::kStale;
  if (own.first > 1 || dissenters < 2) return Verdict::kStands;
  ask(lister_);
  return Verdict::kOpen;
}

int ListingWitnesses::doubt(NodeId node) const {
  if (job_.world.machine(node) == job_.world.machine(lister_)) return 3;
  const auto answer = answers_.find(node);
  if (answer == answers_.end() || !answer->second.view) return 1;
  return answer->second.view->fingerprint == likeliest_ ? 0 : 2;
}

}  // namespace prefixsort
