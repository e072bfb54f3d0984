#include "leader/listing_witnesses.h"

#include <algorithm>

#include "input/path_list.h"
#include "protocol/names.h"
#include "s3/url.h"

namespace prefixsort {
namespace {

bool names_objects(const std::string& pattern) {
  return is_s3_url(pattern.substr(pattern.starts_with(kPathListMark) ? 1 : 0));
}

}  // namespace

ListingWitnesses::ListingWitnesses(RunningJob& job, NodeId lister, const std::vector<NodeId>& candidates)
    : job_(job), lister_(lister), candidates_(candidates) {
  // A mount may hang, and that wait should not come after the lister's.
  if (!std::ranges::all_of(inputs_of(job.record.spec()), names_objects)) ask_witnesses();
}

void ListingWitnesses::ask_witnesses() {
  has_asked_ = true;
  std::set<uint32_t> machines = {job_.world.machine(lister_)};
  for (const NodeId node : candidates_) {
    if (job_.world.up(node) && job_.world.nodes[node].can_list() &&
        machines.insert(job_.world.machine(node)).second)
      ask(node);
  }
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
  std::vector<View> views = {{listing.fingerprint(), listing.newest_object_ns()}};
  size_t voters = 1;
  for (const auto& [node, answer] : answers_) {
    if (answer.view) views.push_back(*answer.view);
    if (answer.view || is_awaited(node)) ++voters;
  }
  std::map<uint64_t, size_t> votes;
  for (const View& view : views) ++votes[view.fingerprint];
  const size_t own_votes = votes.extract(listing.fingerprint()).mapped();
  if (2 * own_votes > voters) return Verdict::kStands;
  if (votes.empty()) return Verdict::kOpen;
  likeliest_ = std::ranges::max_element(votes, {}, [](const auto& one) { return one.second; })->first;
  if (2 * votes[likeliest_] > voters) return Verdict::kStale;
  if (views.size() < voters) return Verdict::kOpen;
  // Sound machines differ while input arrives, and stale ones do not, so only a majority counts.
  if (const View newest = std::ranges::max(views, {}, &View::newest_object_ns);
      newest.newest_object_ns > listing.newest_object_ns()) {
    likeliest_ = newest.fingerprint;
    return Verdict::kStale;
  }
  if (2 * own_votes == voters) return Verdict::kStands;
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
