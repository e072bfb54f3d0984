#include "catalog/keepers/read_lease.h"

#include "base/checksum.h"
#include "base/error.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

constexpr uint32_t kAnyLife = 0;
// Longer than any lease. A recall from an abandoned history must not stand for ever.
constexpr int64_t kForgottenMs = 120'000;
// Beyond this many, the readers of a version share one note.
constexpr size_t kMostReaders = 2048;

bool is_quorum(const keeper::Config& config, const NodeSet& keepers) {
  return config.rules_size() > 0 && is_write_quorum(config, keepers);
}

}  // namespace

std::string brief_config(const std::string& config) {
  const keeper::Config whole = parse_config(config);
  keeper::Config brief;
  *brief.mutable_rules() = whole.rules();
  if (!whole.terms().empty()) *brief.add_terms() = *whole.terms().rbegin();
  return brief.SerializeAsString();
}

// ---- The node ----

ReadLease::ReadLease(NodeId self, uint32_t life) {
  invariant(life != kAnyLife, "a process has a life of its own");
  self_.set_node(self);
  self_.set_life(life);
}

// A later epoch than the keepers have may be of another history, as after a restore.
bool ReadLease::covers(Stamp stamp, int64_t now_ms, int64_t doubted_ms) {
  const std::scoped_lock lock(mutex_);
  wanted_until_ms_ = now_ms + kIdleMs;
  return asked_ms_ > doubted_ms && now_ms < end_ms_ && stamp.epoch <= epoch_ && stamp >= visible_;
}

KeeperWatch::Round ReadLease::next_round(std::span<const NodeId> keepers, size_t nodes, int64_t now_ms) {
  const std::scoped_lock lock(mutex_);
  if (now_ms < next_round_ms_ || now_ms >= wanted_until_ms_) return {};
  next_round_ms_ = now_ms + read_lease_gap_ms(nodes);
  KeeperWatch::Round round{members_};
  round.keepers.insert(keepers.begin(), keepers.end());
  keeper::Lessee& reader = *round.request.mutable_poll()->mutable_reader() = self_;
  reader.set_left_ms(static_cast<uint32_t>(read_lease_ms(nodes)));
  return round;
}

// Each promise stands by itself, so a quorum may mix rounds. That with the earliest writes is taken, since a
// write that only a few keepers have may never be confirmed.
void ReadLease::note_answer(NodeId keeper, const keeper::Answer& answer, int64_t sent_ms,
                            int64_t /*now_ms*/) {
  if (!answer.accepted() || answer.lessees().empty()) return;
  const int64_t lease_ms = answer.lessees(0).left_ms();
  const Promise latest{checksum(answer.config()), to_stamp(answer.visible()), sent_ms + trusted_ms(lease_ms)};
  const keeper::Config config = parse_config(answer.config());
  const std::scoped_lock lock(mutex_);
  if (latest.end_ms < std::max(end_ms_, promises_[keeper].end_ms)) return;
  promises_[keeper] = latest;
  members_ = members_of(config);
  std::multimap<Stamp, NodeId> alike;
  for (const auto& [node, promise] : promises_)
    if (promise.config == latest.config && promise.end_ms >= latest.end_ms)
      alike.emplace(promise.visible, node);
  for (NodeSet quorum; const auto& [visible, node] : alike) {
    quorum.insert(node);
    if (!is_quorum(config, quorum)) continue;
    asked_ms_ = sent_ms;
    end_ms_ = latest.end_ms;
    epoch_ = answer.stamp().epoch();
    visible_ = sent_ms < recalled_ms_ + lease_ms ? std::max(visible, recalled_) : visible;
    return;
  }
}

// It holds for the polls that are under way, too.
keeper::Answer ReadLease::recall(Stamp write, int64_t now_ms) {
  const std::scoped_lock lock(mutex_);
  recalled_ =
      now_ms - std::exchange(recalled_ms_, now_ms) < kForgottenMs ? std::max(recalled_, write) : write;
  visible_ = std::max(visible_, write);
  keeper::Answer answer;
  *answer.add_lessees() = self_;
  return answer;
}

// ---- The keeper ----

void LeaseGrants::follow(const keeper::Request& request, uint64_t watch_spell, keeper::Answer& answer,
                         int64_t now_ms, std::string log_head) {
  const std::scoped_lock lock(mutex_);
  log_head_ = std::move(log_head);
  if (request.has_fence()) {
    answer.set_led_ago_ms(static_cast<uint64_t>(now_ms - led_ms_.value_or(started_ms_)));
    answer.set_was_led(led_ms_.has_value());
  } else if (request.epoch() != 0 && request.epoch() >= answer.promised_epoch()) {
    led_ms_ = now_ms;
  }
  std::erase_if(barred_until_ms_, [&](const auto& bar) { return bar.second <= now_ms; });
  for (const keeper::Lessee& one : request.barred())
    barred_until_ms_[{one.node(), one.life()}] = now_ms + one.left_ms();
  verified_spell_ = answer.verified() ? std::optional(watch_spell) : std::nullopt;
  const Stamp before = std::exchange(stamp_, to_stamp(answer.stamp()));
  // Of writes that it has loaded, or been sent all together, it cannot tell.
  const bool is_next = request.has_append() && before == to_stamp(request.append().previous());
  if (stamp_ != before && (!is_next || request.append().is_visible())) {
    visible_ = stamp_;
    unsettled_since_ms_ = now_ms;
  }
  if (unsettled_since_ms_ && request.settled() != 0 &&
      Stamp{request.epoch(), request.settled()} >= visible_) {
    // The leader has a quorum's answers to that write, but may have heard nothing since.
    std::erase_if(opened_ms_, [&](const auto& opened) { return opened.second < *unsettled_since_ms_; });
    unsettled_since_ms_.reset();
  }
  const std::string config = brief_config(answer.config());
  // Under a new config, later writes may not come here, and the first answer may be lost.
  if (config != config_ && !config_.empty() &&
      members_of(parse_config(config)) != members_of(parse_config(config_)))
    new_rules_until_ms_ = now_ms + lease_ms_;
  if (std::exchange(config_, config) == config && !unsettled_since_ms_ && now_ms >= new_rules_until_ms_)
    return;
  set_stamp(answer.mutable_visible(), visible_);
  ends_ms_[{0, kAnyLife}] = started_ms_ + lease_ms_;  // it may have answered anyone just before it started
  std::erase_if(ends_ms_, [&](const auto& lease) { return lease.second <= now_ms; });
  for (const auto& [process, end_ms] : ends_ms_) {
    keeper::Lessee& lessee = *answer.add_lessees();
    lessee.set_node(process.first);
    lessee.set_life(process.second);
    lessee.set_left_ms(static_cast<uint32_t>(end_ms - now_ms));
  }
  forget_lapsed_pins(now_ms);
  for (const auto& [opening, at_ms] : opened_ms_) {
    keeper::Opened& one = *answer.add_opened();
    one.set_job(opening.job);
    one.set_reader(opening.reader);
    one.set_ago_ms(static_cast<uint32_t>(std::max<int64_t>(0, now_ms - at_ms)));
  }
}

void LeaseGrants::forget_lapsed_pins(int64_t now_ms) {
  std::erase_if(opened_ms_, [&](const auto& opened) { return now_ms - opened.second >= kPinMs; });
}

bool LeaseGrants::is_believed(const KeeperWatch::State& watch) const {
  const bool is_level_with_all = verified_spell_ && watch.has_heard_all && watch.heard <= stamp_;
  return watch.is_unbroken && (verified_spell_ == watch.spell || is_level_with_all);
}

keeper::Answer LeaseGrants::say_log_head(const KeeperWatch::State& watch) const {
  const std::scoped_lock lock(mutex_);
  keeper::Answer answer;
  if (!is_believed(watch) || watch.heard > stamp_) return answer;
  answer.set_accepted(true);
  answer.set_config(config_);
  set_stamp(answer.mutable_stamp(), stamp_);
  answer.set_log_head(log_head_);
  return answer;
}

keeper::Answer LeaseGrants::serve(const keeper::Lessee& reader, const KeeperWatch::State& watch,
                                  int64_t now_ms, const std::vector<Opening>& opened) {
  const std::scoped_lock lock(mutex_);
  keeper::Answer answer;
  if (!is_believed(watch)) return answer;
  answer.set_accepted(true);
  answer.set_config(config_);
  set_stamp(answer.mutable_stamp(), stamp_);
  set_stamp(answer.mutable_visible(), watch.heard > stamp_ ? watch.heard : visible_);
  answer.set_is_settled(!unsettled_since_ms_ || now_ms - *unsettled_since_ms_ > kUnsettledMs + lease_ms_);
  forget_lapsed_pins(now_ms);
  for (const Opening one : opened)
    opened_ms_[opened_ms_.size() < kMostReaders ? one : Opening{one.job}] = now_ms;
  const auto bar = barred_until_ms_.find({reader.node(), reader.life()});
  if (reader.life() == kAnyLife || (bar != barred_until_ms_.end() && now_ms < bar->second)) return answer;
  const int64_t lease_ms = std::min<int64_t>(reader.left_ms(), lease_ms_);
  int64_t& end_ms = ends_ms_[{reader.node(), reader.life()}];
  end_ms = std::max(end_ms, now_ms + lease_ms);
  answer.add_lessees()->set_left_ms(static_cast<uint32_t>(lease_ms));
  return answer;
}

Stamp LeaseGrants::visible() const {
  const std::scoped_lock lock(mutex_);
  return visible_;
}

bool LeaseGrants::shows(const KeeperSnapshot& snapshot) const {
  const std::scoped_lock lock(mutex_);
  return snapshot.visible == visible_ && snapshot.config == config_;
}

// ---- The leader ----

void Lessees::add(const keeper::Answer& answer, size_t nodes, int64_t now_ms) {
  visible_ = std::max(visible_, to_stamp(answer.visible()));
  for (const keeper::Lessee& lessee : answer.lessees()) {
    const size_t end = lessee.life() == kAnyLife ? nodes : size_t{lessee.node()} + 1;
    for (size_t node = lessee.node(); node < end; ++node) {
      int64_t& end_ms = ends_ms_[{static_cast<NodeId>(node), lessee.life()}];
      end_ms = std::max(end_ms, now_ms + lessee.left_ms());
    }
  }
}

int64_t Lessees::expire(int64_t now_ms) {
  std::erase_if(ends_ms_, [&](const auto& lease) { return lease.second <= now_ms; });
  int64_t last_ms = now_ms;
  for (const auto& [process, end_ms] : ends_ms_) last_ms = std::max(last_ms, end_ms);
  return last_ms - now_ms;
}

NodeSet Lessees::nodes() const {
  NodeSet nodes;
  for (const auto& [process, end_ms] : ends_ms_) nodes.insert(process.first);
  return nodes;
}

// Another process of that node may still run elsewhere, as after a move.
void Lessees::release(const KeeperAnswers& answers) {
  for (const auto& [node, answer] : answers) {
    for (const keeper::Lessee& process : answer.lessees())
      for (const uint32_t life : {process.life(), kAnyLife}) ends_ms_.erase({node, life});
  }
}

std::vector<keeper::Lessee> Lessees::renewed_in(const Lessees& later) const {
  std::vector<keeper::Lessee> renewed;
  for (const auto& [process, end_ms] : ends_ms_) {
    const auto found = later.ends_ms_.find(process);
    if (process.second == kAnyLife || found == later.ends_ms_.end() ||
        found->second < end_ms + (read_lease_gap_ms(0) / 2))
      continue;
    renewed.emplace_back().set_node(process.first);
    renewed.back().set_life(process.second);
  }
  return renewed;
}

bool vouch_for(const KeeperSnapshot& snapshot, const KeeperAnswers& answers) {
  NodeSet agreeing;
  for (const auto& [node, answer] : answers) {
    // A later term may have gone on without the snapshot's last write.
    if (answer.accepted() && answer.is_settled() && answer.stamp().epoch() == snapshot.stamp.epoch &&
        answer.config() == snapshot.config && to_stamp(answer.visible()) <= snapshot.stamp &&
        to_stamp(answer.stamp()) >= snapshot.visible)
      agreeing.insert(node);
  }
  return is_quorum(parse_config(snapshot.config), agreeing);
}

}  // namespace prefixsort
