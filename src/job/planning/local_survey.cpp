#include "job/planning/local_survey.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.h"

namespace prefixsort {

LocalSurvey::LocalSurvey(pb::ListInput request, std::vector<NodeId> nodes)
    : request_(std::move(request)), nodes_(std::move(nodes)), must_list_again_(nodes_.size() > 1) {
  list();
}

void LocalSurvey::take(NodeId node, pb::ListedInput answer) {
  invariant(wanted_.erase(node) == 1, "a request has one answer");
  if (!answer.unrest().empty()) {
    unrest_ = answer.unrest();
    must_list_again_ = true;
  }
  if (answer.needs_ends() && !request_.with_ends() && nodes_.size() > 1) {
    request_.set_with_ends(true);
    must_list_again_ = true;
  }
  needless_.insert(needless_.end(), answer.needless().begin(), answer.needless().end());
  if (!is_comparing_) listings_[node] = std::move(answer);
  if (wanted_.empty()) end_round();
}

void LocalSurvey::end_round() {
  ++round_;
  const auto has_matched = [](const pb::ListedInput& listed) { return listed.unmatched().empty(); };
  if (!std::ranges::all_of(listings_ | std::views::values, has_matched)) return;
  if (must_list_again_ && is_comparing_) std::ranges::rotate(nodes_, nodes_.begin() + 1);
  if (std::exchange(must_list_again_, false))
    list();
  else if (is_comparing_)
    finish();
  else if (nodes_.size() > 1)
    compare();
}

void LocalSurvey::list() {
  is_comparing_ = false;
  needless_.clear();
  for (const NodeId node : nodes_) {
    wanted_[node] = request_;
    if (listings_.contains(node)) *wanted_[node].mutable_earlier() = listings_[node].listing();
  }
}

void LocalSurvey::compare() {
  is_comparing_ = true;
  for (auto& [node, listed] : listings_) {
    pb::FileListing listing = listed.listing();
    listing.clear_names();
    if (!request_.secret().empty()) {
      *wanted_[node].mutable_confirm() = listing;
      *wanted_[node].mutable_patterns() = request_.patterns();
    }
    *wanted_[nodes_[0]].add_lists() = listing;
    if (node == nodes_[0]) *wanted_[nodes_[1]].add_lists() = listing;
    listed.mutable_listing()->add_holders(nodes_[node == nodes_[0] ? 1 : 0]);
  }
  for (auto& [node, request] : wanted_) request.set_local(true);
}

void LocalSurvey::finish() {
  for (const NodeId node : needless_) {
    pb::ListedInput none;
    none.mutable_listing()->set_node(node);
    none.mutable_listing()->set_kept_keys(listings_.at(node).listing().kept_keys());
    listings_[node] = std::move(none);
  }
}

}  // namespace prefixsort
