#include "catalog/keepers/keeper_watch.h"

#include <algorithm>

namespace prefixsort {
namespace {

// A little less than the others wait, in case their clocks run faster.
constexpr int64_t kTrustedMs = KeeperWatch::kLeaseMs - 100;
constexpr int64_t kPollGapMs = 400;

// The keepers of each rule in which two majorities may share only one.
std::set<NodeSet> odd_groups(const keeper::Config& config) {
  std::set<NodeSet> groups;
  for (const keeper::Rule& rule : config.rules())
    if (rule.keepers_size() > 1 && rule.keepers_size() % 2 == 1)
      groups.emplace(rule.keepers().begin(), rule.keepers().end());
  return groups;
}

bool is_most(const NodeSet& group, const auto& holds) {
  return 2 * static_cast<size_t>(std::ranges::count_if(group, holds)) > group.size();
}

}  // namespace

void KeeperWatch::follow(Founding founding, Stamp stamp, const keeper::Config& config, int64_t now_ms) {
  const std::scoped_lock lock(mutex_);
  check(now_ms);
  founding_ = founding;
  if (std::exchange(stamp_, stamp) != stamp)
    for (auto& [keeper, poller] : pollers_) poller.misled_ms = poller.polled_ms;
  state_.heard = std::max(state_.heard, stamp);
  std::set<NodeSet> groups = odd_groups(config);
  std::erase_if(groups, [&](const NodeSet& group) { return !group.contains(self_); });
  if (!std::ranges::includes(watched_, groups)) {
    state_.is_unbroken = false;
    next_round_ms_ = now_ms;
  }
  watched_ = std::move(groups);
}

// Call before and after each change, so that no break goes unseen.
void KeeperWatch::check(int64_t now_ms) {
  const auto is_heard = [&](NodeId keeper) {
    return keeper == self_ || (answered_ms_.contains(keeper) && now_ms - answered_ms_[keeper] < kTrustedMs);
  };
  const bool holds =
      std::ranges::all_of(watched_, [&](const NodeSet& group) { return is_most(group, is_heard); });
  if (!std::exchange(state_.is_unbroken, holds) && holds) {
    ++state_.spell;
    state_.has_heard_all = false;
  }
  const auto is_whole = [&](const NodeSet& group) { return std::ranges::all_of(group, is_heard); };
  state_.has_heard_all |= !watched_.empty() && std::ranges::all_of(watched_, is_whole);
}

KeeperWatch::State KeeperWatch::state(int64_t now_ms) {
  const std::scoped_lock lock(mutex_);
  check(now_ms);
  return state_;
}

KeeperWatch::Round KeeperWatch::next_round(int64_t now_ms) {
  const std::scoped_lock lock(mutex_);
  Round round;
  if (now_ms < next_round_ms_) return round;
  next_round_ms_ = now_ms + kPollGapMs;
  for (const NodeSet& group : watched_) round.keepers.insert(group.begin(), group.end());
  round.keepers.erase(self_);
  round.request.set_founding(founding_);
  round.request.mutable_poll()->set_keeper(self_);
  set_stamp(round.request.mutable_poll()->mutable_heard(), state_.heard);
  return round;
}

void KeeperWatch::note_answer(NodeId keeper, const keeper::Answer& answer, int64_t sent_ms, int64_t now_ms) {
  if (!answer.accepted() || !answer.has_stamp()) return;
  const std::scoped_lock lock(mutex_);
  check(now_ms);
  state_.heard = std::max(state_.heard, to_stamp(answer.stamp()));
  answered_ms_[keeper] = std::max(answered_ms_.try_emplace(keeper, sent_ms).first->second, sent_ms);
}

keeper::Answer KeeperWatch::serve(const keeper::Request& request, int64_t now_ms) {
  const std::scoped_lock lock(mutex_);
  keeper::Answer answer;
  if (!may_join(founding_, request.founding())) return answer;
  answer.set_accepted(true);
  const Stamp heard = to_stamp(request.poll().heard());
  if (!request.poll().has_keeper()) state_.heard = std::max(state_.heard, heard);
  if (stamp_ == Stamp{}) return answer;  // it is empty, or has yet to read its disk
  set_stamp(answer.mutable_stamp(), stamp_);
  // It may have answered anyone just before it started.
  const auto poller_of = [&](NodeId keeper) -> Poller& {
    return pollers_.try_emplace(keeper, Poller{started_ms_, started_ms_}).first->second;
  };
  if (request.poll().has_keeper()) {
    Poller& poller = poller_of(request.poll().keeper());
    poller.polled_ms = now_ms;
    poller.heard = heard;
    return answer;
  }
  for (const NodeId keeper : request.poll().about()) {
    const Poller& poller = poller_of(keeper);
    if (poller.heard >= heard || now_ms - poller.misled_ms >= kLeaseMs) answer.add_warned(keeper);
  }
  return answer;
}

bool is_known_widely(keeper::Config config, Stamp write, const NodeSet& level, const KeeperAnswers& polls) {
  // If a minority stands in for a majority, the rest were given up.
  for (keeper::Rule& rule : *config.mutable_rules())
    if (rule.required_size() > 0 && 2 * rule.required_size() < rule.keepers_size()) rule.Clear();
  return std::ranges::all_of(odd_groups(config), [&](const NodeSet& group) {
    const auto is_aware = [&](NodeId keeper) {
      if (level.contains(keeper) || (polls.contains(keeper) && polls.at(keeper).accepted())) return true;
      return is_most(group, [&](NodeId other) {
        return polls.contains(other) && to_stamp(polls.at(other).stamp()) >= write &&
               std::ranges::count(polls.at(other).warned(), keeper) > 0;
      });
    };
    return static_cast<size_t>(std::ranges::count_if(group, is_aware)) > (group.size() / 2) + 1;
  });
}

void doubt_watchers(KeeperAnswers& answers, const keeper::Config& config, Stamp in_etcd) {
  Stamp newest = in_etcd;
  for (const auto& [node, answer] : answers) newest = std::max(newest, to_stamp(answer.stamp()));
  for (auto& [node, answer] : answers) {
    const std::set<NodeSet> watched = odd_groups(parse_config(answer.config()));
    const auto is_unwatched = [&](const NodeSet& group) {
      return group.contains(node) && !watched.contains(group);
    };
    if (to_stamp(answer.heard()) > newest || std::ranges::any_of(odd_groups(config), is_unwatched))
      answer.clear_verified();
  }
}

}  // namespace prefixsort
