#include "catalog/keepers/keeper_feed.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "base/clock.h"
#include "base/log.h"
#include "catalog/boot_clock.h"
#include "catalog/keepers/descent.h"
#include "catalog/keepers/keeper_watch.h"
#include "protocol/timing.h"

namespace prefixsort {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kProbeGap{1000};
constexpr milliseconds kRetryGap{200};
constexpr milliseconds kWatchersGap{100};
constexpr milliseconds kLeaseCheckGap{25};
// After a quorum, the others get a moment: each further copy is one more that may be lost.
constexpr milliseconds kGrace{50};
// An answer that came after a report's last write would be in no record. See leader/jobs/closing.h.
constexpr milliseconds kBookkeepingGrace{250};
constexpr int64_t kOutOfReachMs = 10000;
constexpr int64_t kExcusedMs = 25000;  // two calls that time out
constexpr size_t kRecentBytes = size_t{1} << 20;
constexpr size_t kRecentWrites = 256;
constexpr size_t kBacklogBytes = size_t{8} << 20;  // while a keeper is being filled
constexpr size_t kRacedBytes = size_t{64} << 10;
constexpr size_t kPageBytes = size_t{256} << 10;

bool is_on_record_as_out(const keeper::Config& config, NodeId keeper) {
  return std::ranges::any_of(config.rules(), [&](const keeper::Rule& rule) {
    return !rule.required().empty() && std::ranges::count(rule.required(), keeper) == 0;
  });
}

}  // namespace

KeeperFeed::KeeperFeed(const KeeperGroup& group, EtcdAccess& access, EtcdBacklog& backlog, Lease& lease,
                       const Recovered& start)
    : group_(group),
      access_(access),
      backlog_(backlog),
      lease_(lease),
      epoch_(start.head.epoch),
      founding_(start.config.founding()),
      head_(start.previous) {
  // Nodes keep their views under a new leader, unless it has gone on without some writes, or revived some.
  const auto& gaps = start.config.gaps();
  const bool has_revived = start.changes.size() > start.changes.count(kConfigKey);
  add(start.head, start.changes, {}, has_revived || (!gaps.empty() && gaps.rbegin()->epoch() == epoch_));
  unsettled_writes_ = 1;  // the last leader's, perhaps
  set_config(start.config);
}

KeeperFeed::~KeeperFeed() {
  {
    const std::scoped_lock lock(mutex_);
    lease_.end({});
  }
  wake();
  for (auto& [keeper, follower] : followers_) follower.thread.join();
}

void KeeperFeed::set_config(keeper::Config config) {
  const std::scoped_lock lock(mutex_);
  config_ = std::move(config);
  config_after_ = head_;
  start_followers();
}

void KeeperFeed::set_learners(NodeSet learners) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(learners_, std::move(learners)) != learners_) start_followers();
}

void KeeperFeed::start_followers() {
  fed_ = members_of(config_);
  fed_.insert(learners_.begin(), learners_.end());
  for (const NodeId keeper : fed_) {
    const auto [entry, is_new] = followers_.try_emplace(keeper, Follower{.progress_ms = steady_ms()});
    if (is_new) entry->second.thread = std::jthread([this, keeper] { follow(keeper); });
  }
  wake();
}

KeeperHealth KeeperFeed::await_health() {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, kRetryGap);
  // A leader whose own link fails hears from nobody after the first failure, and so blames nobody.
  return {followers_where(
              [&](const Follower& one) { return one.stamp >= head_ && one.failures_seen == failures_; }),
          followers_where(&Follower::failed)};
}

void KeeperFeed::add(Stamp stamp, const RecordMap& changes, Charge charge, bool is_visible) {
  const auto request = std::make_shared<keeper::Request>(new_request());
  request->mutable_append()->set_is_visible(is_visible);
  keeper::Entry* entry = request->mutable_append()->mutable_entry();
  set_stamp(entry->mutable_stamp(), stamp);
  for (const auto& [key, value] : changes) add_change(entry, key, value);

  const std::scoped_lock lock(mutex_);
  const bool has_backlog = !followers_where(&Follower::is_being_filled).empty();
  while (has_backlog ? recent_bytes_ > kBacklogBytes
                     : recent_bytes_ > kRecentBytes || recent_.size() > kRecentWrites) {
    recent_bytes_ -= recent_.front().size_bytes;
    recent_.pop_front();
  }
  // Three keepers that have restarted wait for one another anyway.
  if (const NodeSet members = members_of(config_); members.size() > 3)
    for (const NodeId keeper : members) add_progress(entry, keeper, followers_.at(keeper).synced);
  set_stamp(request->mutable_append()->mutable_previous(), head_);
  recent_.push_back({head_, request, request->ByteSizeLong()});
  recent_bytes_ += recent_.back().size_bytes;
  head_ = stamp;
  charge_ = charge;
  unsettled_writes_ += is_visible ? 1 : 0;
  work_.notify_all();
}

void KeeperFeed::await_quorum() {
  std::unique_lock lock(mutex_);
  const auto is_level = [&](const Follower& follower) { return follower.stamp >= head_; };
  // A leader that has gone back to a snapshot with its memory meets writes of its own term that it does not
  // know. etcd may lack those, and so cannot stop it.
  const auto has_other = [&](const Follower& one) { return is_level(one) && one.offered < head_; };
  const auto has_this = [&](const Follower& one) { return is_level(one) && !has_other(one); };
  while (!is_write_quorum(config_, followers_where(has_this))) {
    if (!is_write_quorum(config_, followers_where(std::not_fn(has_other))))
      lease_.end("the keepers have later writes of this term than its leader");
    if (!lease_.holds()) fail(Fault::kStale, "the term ended before a quorum of the keepers had the write");
    changed_.wait_for(lock, kLeaseCheckGap);
  }
  durable_ = head_;
  if (unsettled_writes_ == 0) settled_ = durable_.sequence;
  const auto is_awaited = [&](const Follower& follower) { return follower.answers && !is_level(follower); };
  changed_.wait_for(lock, charge_.bookkeeping ? kBookkeepingGrace : kGrace,
                    [&] { return followers_where(is_awaited).empty(); });
  for (auto& [keeper, follower] : followers_) follower.answers = is_level(follower);
  charge_ = {};
}

bool KeeperFeed::have_all_taken_last() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::includes(followers_where([&](const Follower& one) { return one.taken == head_; }),
                               members_of(config_));
}

void KeeperFeed::await_watchers(Stamp write, const keeper::Config& config) {
  const NodeSet members = members_of(config);
  keeper::Request poll = new_request();
  set_stamp(poll.mutable_poll()->mutable_heard(), write);
  poll.mutable_poll()->mutable_about()->Assign(members.begin(), members.end());
  const int64_t deadline_ms = steady_ms() + KeeperWatch::kLeaseMs + kOutOfReachMs;
  std::unique_lock lock(mutex_);
  // Whoever knows that some keepers are required will ask all of those.
  const bool has_required = config.rules_size() == 1 && config.rules(0).required_size() > 0;
  if (has_required && std::min(write, known_) > config_after_) return;
  const auto level = [&] { return followers_where([&](const Follower& one) { return one.stamp >= write; }); };
  const auto is_quorum = [&](const KeeperAnswers& some) {
    const auto keepers = std::views::keys(some);
    return is_write_quorum(config, {keepers.begin(), keepers.end()});
  };
  bool is_first = true;
  for (KeeperAnswers polls; !is_known_widely(config, write, level(), polls);) {
    if (steady_ms() > deadline_ms) lease_.end("too many keepers are out of reach");
    if (!lease_.holds()) fail(Fault::kStale, "the term ended before enough keepers knew of the write");
    if (!std::exchange(is_first, false)) changed_.wait_for(lock, kWatchersGap);
    lock.unlock();
    polls = group_.ask_all(members, poll, is_quorum);
    lock.lock();
  }
  known_ = std::max(known_, write);
}

void KeeperFeed::recall_leases(Stamp write) {
  constexpr int64_t kRepeatAfterMs = 1000;
  std::unique_lock lock(mutex_);
  lessees_.expire(boot_ms());
  Lessees left = lessees_;
  Lessees silent = left;
  lock.unlock();
  keeper::Request recall;
  set_stamp(recall.mutable_poll()->mutable_recall(), std::min(write, left.visible()));
  for (bool is_first = true; const int64_t wait_ms = left.expire(boot_ms()); is_first = false) {
    if (!lease_.holds()) fail(Fault::kStale, "the term ended before all readers knew of the write");
    if (!is_first) std::this_thread::sleep_for(kWatchersGap);
    const KeeperAnswers answers = group_.ask_all(
        left.nodes(), recall, [](const KeeperAnswers&) { return false; }, std::min(wait_ms, kRepeatAfterMs));
    left.release(answers);
    silent.release(answers);
  }
  lock.lock();
  bar(silent.renewed_in(lessees_));
}

// A node that renews its lease but cannot be called would hold up every write. Without one it asks the
// leader.
void KeeperFeed::bar(const std::vector<keeper::Lessee>& processes) {
  constexpr int64_t kBarredMs = 60'000;
  const std::scoped_lock lock(barred_mutex_);
  std::erase_if(barred_until_ms_, [](const auto& bar) { return bar.second <= steady_ms(); });
  for (const keeper::Lessee& one : processes) {
    barred_until_ms_[{one.node(), one.life()}] = steady_ms() + kBarredMs;
    log("lease_barred", "{} cannot be called, so its look-ups ask the leader for a minute",
        group_.name(one.node()));
  }
}

OpenedVersions KeeperFeed::take_opened() {
  const std::scoped_lock lock(mutex_);
  OpenedVersions opened;
  for (const auto& [opening, at_ms] : std::exchange(opened_ms_, {})) opened[opening] = steady_ms() - at_ms;
  const int64_t lapsed_ms = steady_ms() - kPinMs;
  const auto remembers = [&](const Follower& one) {
    return one.stamp >= durable_ && one.restarted_ms < lapsed_ms;
  };
  if (forgotten_ms_ > lapsed_ms && !is_write_quorum(config_, followers_where(remembers))) {
    opened[Opening()] = steady_ms() - forgotten_ms_.value_or(0);
    forgotten_ms_.reset();
  }
  return opened;
}

void KeeperFeed::settle(bool is_last) {
  const std::scoped_lock lock(mutex_);
  invariant(unsettled_writes_ > 0, "a write is settled once");
  if (--unsettled_writes_ == 0) settled_ = durable_.sequence;
  if (!is_last) return;
  ++room_checks_;
  wake();
}

void KeeperFeed::require_room(uint64_t bytes) {
  // The keeper's log and its next copy, and on the same disk perhaps etcd's log and database.
  const uint64_t needed_bytes = 4 * bytes;
  std::unique_lock lock(mutex_);
  // A disk may have filled since its keeper last answered, but a small record then fits its reserve.
  constexpr uint64_t kSmallBytes = 256 << 10;
  const auto had_room = [&](const Follower& one) { return one.stamp && one.room_bytes >= 2 * kSmallBytes; };
  if (needed_bytes <= kSmallBytes && is_write_quorum(config_, followers_where(had_room))) return;
  const uint64_t check = ++room_checks_;
  wake();
  const auto is_awaited = [&](const Follower& one) { return one.stamp && one.room_checks_seen < check; };
  const auto is_roomy = [&](const Follower& one) {
    return one.stamp && !is_awaited(one) && one.room_bytes >= needed_bytes;
  };
  const auto is_full = [&](const Follower& one) { return one.stamp && !is_awaited(one) && !is_roomy(one); };
  while (!is_write_quorum(config_, followers_where(is_roomy)) &&
         is_write_quorum(config_, followers_where(std::not_fn(is_full))) &&
         !followers_where(is_awaited).empty() && lease_.holds())
    changed_.wait_for(lock, kLeaseCheckGap);
  const NodeSet full = followers_where(is_full);
  if (full.empty() || is_write_quorum(config_, followers_where(is_roomy))) return;
  std::vector<std::string> names;
  for (const NodeId keeper : full) names.push_back(group_.name(keeper));
  fail(Fault::kDisk,
       "no space is left for this record on {}, so nothing was changed: free {} KiB there, as with "
       "`prefixsort rm`, and try again",
       fmt::join(names, ", "), (needed_bytes >> 10) + 1);
}

NodeSet KeeperFeed::followers_where(const std::function<bool(const Follower&)>& holds) const {
  NodeSet found;
  for (const NodeId keeper : fed_)
    if (holds(followers_.at(keeper))) found.insert(keeper);
  return found;
}

void KeeperFeed::follow(NodeId keeper) {
  bool known = false;
  while (lease_.holds()) {
    try {
      step(keeper, known);
    } catch (const std::exception& error) {
      known = false;
      note_failure(keeper, error);
    }
    check_quorum_in_reach();
  }
}

// A keeper that is on record as out cannot help to replace this leader. So one that is there is not blamed
// for a lost call, as on a connection that a healed cut has left in TCP's backoff.
void KeeperFeed::note_failure(NodeId keeper, const std::exception& error) {
  const auto* own = dynamic_cast<const Error*>(&error);
  std::unique_lock lock(mutex_);
  Follower& follower = followers_.at(keeper);
  follower.stamp.reset();
  follower.answers = false;
  follower.is_being_filled = false;
  wake();
  const bool may_be_excused = !follower.failed && own != nullptr && own->fault() == Fault::kUnreachable &&
                              steady_ms() - follower.progress_ms < kExcusedMs;
  lock.unlock();
  const bool is_excused = may_be_excused && group_.is_there(keeper);
  lock.lock();
  if (!is_excused && !std::exchange(follower.failed, true)) {
    ++failures_;
    if (lease_.holds()) log("keeper_behind", "{}", error.what());
    wake();
  }
  work_.wait_for(lock, kRetryGap, [&] { return !lease_.holds(); });
}

// Sends the keeper the one thing that it needs next. `known` says whether its last answer still stands.
void KeeperFeed::step(NodeId keeper, bool& known) {
  std::unique_lock lock(mutex_);
  Follower& follower = followers_.at(keeper);
  if (!fed_.contains(keeper)) {
    known = false;
    follower.stamp.reset();
    work_.wait_for(lock, kProbeGap);
    return;
  }
  const std::optional<Stamp> stamp = follower.stamp;
  // A cut leaves the usual connection in TCP's backoff for seconds after it has healed. So a keeper that has
  // failed is only polled until it is back, and then calls to it are raced until it counts again.
  const bool is_out = follower.failed || is_on_record_as_out(config_, keeper);
  if (stamp >= head_) {
    follower.is_being_filled = false;
    follower.progress_ms = steady_ms();
    if (std::exchange(follower.failed, false)) changed_.notify_all();
    // The lease is checked after the answer came, so no later leader can have confirmed a write before it.
    if (!follower.verified && lease_.holds()) {
      keeper::Request verify = new_request();
      verify.set_verify(follower.incarnation);
      lock.unlock();
      const keeper::Answer answer = ask(keeper, verify, {.repeated = is_out});
      if (answer.verified() || answer.incarnation() != verify.verify()) return;
      lock.lock();
    }
    follower.verify_gap = follower.verified ? milliseconds() : 2 * follower.verify_gap + kLeaseCheckGap;
    follower.verify_gap = std::min(follower.verify_gap, kProbeGap);
    const auto has_work = [&] { return stamp < head_ || !lease_.holds(); };
    work_.wait_for(lock, follower.verified ? kProbeGap : follower.verify_gap, [&] {
      return has_work() || follower.failures_seen != failures_ || follower.room_checks_seen != room_checks_;
    });
    if (has_work()) return;
    known = false;
  }
  const auto next =
      std::ranges::find_if(recent_, [&](const Write& write) { return write.previous == stamp; });
  const auto request = next == recent_.end() ? nullptr : next->request;
  Charge charge = request == recent_.back().request ? charge_ : Charge{};
  // Only a write that a quorum already has, since the answer to a second copy may name no read leases.
  charge.repeated =
      is_out && request && stamp < durable_ && charge.job == 0 && next->size_bytes <= kRacedBytes;
  const bool has_failed = follower.failed;
  follower.is_being_filled |= known && request == nullptr;
  lock.unlock();
  if (!std::exchange(known, true)) {
    if (has_failed && !group_.await_return(keeper))
      fail(Fault::kUnreachable, "keeper {} is still away", group_.name(keeper));
    ask(keeper, new_request(), {.repeated = is_out});
  } else if (request == nullptr) {
    send_everything(keeper);
  } else if (ask(keeper, *request, charge).accepted()) {
    note_progress(keeper);
  }
}

keeper::Request KeeperFeed::new_request() const {
  keeper::Request request;
  request.set_epoch(epoch_);
  request.set_founding(founding_);
  request.set_settled(settled_);
  const std::scoped_lock lock(barred_mutex_);
  for (const auto& [process, until_ms] : barred_until_ms_) {
    if (until_ms <= steady_ms()) continue;
    keeper::Lessee& barred = *request.add_barred();
    barred.set_node(process.first);
    barred.set_life(process.second);
    barred.set_left_ms(static_cast<uint32_t>(3 * kProbeGap.count()));  // so that it ends with this leader
  }
  return request;
}

keeper::Answer KeeperFeed::ask(NodeId keeper, const keeper::Request& request, Charge charge) {
  std::unique_lock lock(mutex_);
  const uint64_t failures = failures_;
  const uint64_t room_checks = room_checks_;
  Follower& follower = followers_.at(keeper);
  const Stamp offer =
      to_stamp((request.has_append() ? request.append().entry() : request.install().entry()).stamp());
  const Stamp offered_before = std::exchange(follower.offered, std::max(follower.offered, offer));
  lock.unlock();
  const int64_t asked_ms = boot_ms();
  keeper::Answer answer = group_.ask(keeper, request, charge);
  if (!may_join(answer.founding(), founding_))
    fail(Fault::kFailed, "the data folder of keeper {} belongs to another catalogue", group_.name(keeper));
  lock.lock();
  // Another history may have used this leader's stamps too.
  const bool is_ours = has_last_term_of(config_, parse_config(answer.config()));
  if (answer.promised_epoch() > epoch_ || (!is_ours && to_stamp(answer.stamp()) > head_)) {
    lock.unlock();
    lease_.end(fmt::format("keeper {} knows a later leader", group_.name(keeper)));
    fail(Fault::kStale, "this node no longer leads");
  }
  if (has_writes_since_gap(config_, answer)) {
    lock.unlock();
    lease_.end(fmt::format("keeper {} has written since it was given up", group_.name(keeper)));
    fail(Fault::kStale, "this node no longer leads");
  }
  if (!answer.accepted() && !charge.repeated) follower.offered = offered_before;
  if (answer.accepted() && request.has_append()) follower.taken = offer;
  follower.stamp =
      answer.standing() == keeper::SOUND && is_ours ? std::optional(to_stamp(answer.stamp())) : std::nullopt;
  if (follower.stamp) follower.asked_ms = asked_ms;
  follower.synced = std::max(follower.synced, follower.stamp.value_or(Stamp{}));
  renew_trust();
  lessees_.add(answer, group_.nodes(), boot_ms());
  for (const keeper::Opened& one : answer.opened()) {
    int64_t& at_ms = opened_ms_.try_emplace({one.job(), one.reader()}, INT64_MIN).first->second;
    at_ms = std::max(at_ms, steady_ms() - one.ago_ms());
  }
  follower.answers = true;
  if (follower.incarnation != 0 && follower.incarnation != answer.incarnation())
    forgotten_ms_ = follower.restarted_ms = steady_ms();
  follower.incarnation = answer.incarnation();
  follower.verified = answer.verified();
  follower.room_bytes = answer.room_bytes();
  follower.room_checks_seen = room_checks;
  follower.failures_seen = failures;
  changed_.notify_all();
  return answer;
}

void KeeperFeed::renew_trust() {
  for (const auto& [keeper, follower] : followers_) {
    const int64_t since_ms = follower.asked_ms;
    const int64_t until_ms = since_ms + trusted_ms(kLeaderTrustMs);
    const auto has_answered = [&](const Follower& one) { return one.asked_ms >= since_ms; };
    if (until_ms > trusted_until_ms_ && is_write_quorum(config_, followers_where(has_answered)))
      trusted_until_ms_ = until_ms;
  }
}

void KeeperFeed::send_everything(NodeId keeper) {
  backlog_.flush();
  EtcdStore store(access_, lease_);
  // An emptied keeper has forgotten its promises. This read proves that no later leader was given one.
  const EtcdStore::Snapshot snapshot = store.snapshot();
  if (snapshot.head.epoch != epoch_) {
    lease_.end("etcd has lost writes");
    return;
  }
  keeper::Request request = new_request();
  keeper::Request::Install* page = request.mutable_install();
  set_stamp(page->mutable_entry()->mutable_stamp(), snapshot.head);
  size_t page_bytes = 0;
  bool is_sending = false;
  const auto send_page = [&] {
    is_sending = true;
    if (!ask(keeper, request).accepted())
      fail(Fault::kFailed, "keeper {} refused to catch up", group_.name(keeper));
    note_progress(keeper);
    page->mutable_entry()->clear_changes();
    page->set_page(page->page() + 1);
    page_bytes = 0;
    is_sending = false;
  };
  try {
    store.scan(snapshot, [&](std::string key, std::string value) {
      page_bytes += key.size() + value.size();
      add_change(page->mutable_entry(), std::move(key), std::move(value));
      if (page_bytes >= kPageBytes) send_page();
    });
  } catch (const Error& error) {
    // Without its last page the keeper drops the others. The next leader mends etcd, or reads another member.
    if (error.fault() == Fault::kCorrupt && !is_sending) lease_.end(error.what());
    throw;
  }
  page->set_last(true);
  send_page();
}

void KeeperFeed::note_progress(NodeId keeper) {
  const std::scoped_lock lock(mutex_);
  followers_.at(keeper).progress_ms = steady_ms();
}

void KeeperFeed::check_quorum_in_reach() {
  const std::scoped_lock lock(mutex_);
  // A keeper whose call is still open has not failed yet: a large write may be slow.
  const auto is_in_reach = [](const Follower& follower) {
    return follower.stamp || steady_ms() - follower.progress_ms <= kOutOfReachMs;
  };
  if (!is_write_quorum(config_, followers_where(is_in_reach)))
    lease_.end("too many keepers are out of reach");
}

}  // namespace prefixsort
