#include "leader/planning/listing_witnesses.h"

#include <algorithm>
#include <utility>

#include "input/listing/path_list.h"
#include "protocol/names.h"
#include "s3/url.h"

namespace prefixsort {
namespace {

// How long the first vote waits for the others, once most machines have answered and disagree.
constexpr int64_t kGraceMs = 3000;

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
  if (cutoff_) *request.mutable_list_input()->mutable_must_find() = *cutoff_;
  job_.budget.charge(request.ByteSizeLong() + PlanBudget::kTaskBytes);
  answers_[node] = {};
  job_.call(node, request, 0, [=, this, is_second = cutoff_.has_value()](const Reply& reply) {
    if (is_second != cutoff_.has_value()) return;
    answers_[node].is_in = true;
    if (reply.error) return;
    const auto listed = parse<pb::ListedInput>(reply.body);
    if (listed.unmatched().empty()) answers_[node].view = view_of(listed.listing());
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
  if (cutoff_ && is_awaited(lister_)) return Verdict::kOpen;
  const View own = cutoff_ ? answers_[lister_].view.value_or(view_of(listing)) : view_of(listing);
  std::vector<View> views = {own};
  size_t voters = 1;
  for (const auto& [node, answer] : answers_) {
    if (node == lister_) continue;
    if (answer.view) views.push_back(*answer.view);
    if (answer.view || is_awaited(node)) ++voters;
  }
  std::map<uint64_t, size_t> votes;
  for (const View& view : views) ++votes[view.fingerprint];
  likeliest_ = std::ranges::max_element(votes, {}, [](const auto& one) { return one.second; })->first;
  if (2 * votes[likeliest_] <= voters) {
    if (2 * views.size() > voters && !most_answered_ms_) most_answered_ms_ = job_.world.now_ms;
    const bool is_overdue =
        !cutoff_ && most_answered_ms_ && job_.world.now_ms >= *most_answered_ms_ + kGraceMs;
    if (views.size() < voters && !is_overdue) return Verdict::kOpen;
    const View fullest = std::ranges::max(
        views, {}, [](const View& view) { return std::pair(view.newest_object_ns, view.files); });
    if (!cutoff_) {
      ask_for_older(listing.began_ns(), fullest.newest_object_ns);
      return Verdict::kOpen;
    }
    // A sort may take what a listing lacks for late arrivals, but it never confirms what it cannot see.
    likeliest_ = fullest.fingerprint;
  }
  // The lister's cache may have expired since its listing, which its second view then says nothing about.
  return likeliest_ == own.fingerprint && own.fingerprint == listing.fingerprint() ? Verdict::kStands
                                                                                   : Verdict::kStale;
}

void ListingWitnesses::ask_for_older(uint64_t files_ns, uint64_t objects_ns) {
  cutoff_.emplace().set_listed_ns(files_ns);
  cutoff_->set_newest_object_ns(objects_ns);
  for (const auto& [node, answer] : std::exchange(answers_, {})) {
    if (answer.view || !answer.is_in) ask(node);
  }
  ask(lister_);
}

ListingWitnesses::View ListingWitnesses::view_of(const pb::FileListing& listing) {
  return {listing.fingerprint(), listing.newest_object_ns(), listing.files()};
}

int ListingWitnesses::doubt(NodeId node) const {
  const auto answer = answers_.find(node);
  const std::optional<View> view = answer == answers_.end() ? std::nullopt : answer->second.view;
  const bool agrees = view && view->fingerprint == likeliest_;
  if (job_.world.machine(node) == job_.world.machine(lister_)) return agrees ? 1 : 4;
  if (agrees) return 0;
  return view ? 3 : 2;
}

}  // namespace prefixsort
