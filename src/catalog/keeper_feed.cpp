#include "catalog/keeper_feed.h"

#include <algorithm>

#include "base/clock.h"
#include "base/log.h"

namespace prefixsort {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kProbeGap{1000};
constexpr milliseconds kRetryGap{200};
constexpr milliseconds kLeaseCheckGap{25};
// After a majority, the others get a moment: a keeper that lags is one fewer to outvote an old disk.
constexpr milliseconds kGrace{50};
constexpr int64_t kOutOfReachMs = 10000;
constexpr size_t kRecentBytes = size_t{1} << 20;
constexpr size_t kRecentWrites = 256;
constexpr size_t kPageBytes = size_t{256} << 10;

}  // namespace

KeeperFeed::KeeperFeed(const KeeperGroup& group, EtcdAccess& access, Lease& lease, Stamp previous, Stamp head)
    : group_(group),
      access_(access),
      lease_(lease),
      epoch_(head.epoch),
      head_(previous),
      followers_(group.size(), Follower{.progress_ms = steady_ms()}) {
  add(head, {}, {});
  for (size_t keeper = 0; keeper < group.size(); ++keeper)
    threads_.emplace_back([this, keeper] { follow(keeper); });
}

KeeperFeed::~KeeperFeed() {
  {
    const std::scoped_lock lock(mutex_);
    lease_.end({});
  }
  changed_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void KeeperFeed::add(Stamp stamp, const RecordMap& changes, Charge charge) {
  const auto request = std::make_shared<keeper::Request>();
  request->set_epoch(epoch_);
  keeper::Entry* entry = request->mutable_append()->mutable_entry();
  set_stamp(entry->mutable_stamp(), stamp);
  for (const auto& [key, value] : changes) add_change(entry, key, value);

  const std::scoped_lock lock(mutex_);
  while (recent_bytes_ > kRecentBytes || recent_.size() > kRecentWrites) {
    recent_bytes_ -= recent_.front().size_bytes;
    recent_.pop_front();
  }
  set_stamp(request->mutable_append()->mutable_previous(), head_);
  recent_.push_back({head_, request, request->ByteSizeLong()});
  recent_bytes_ += recent_.back().size_bytes;
  head_ = stamp;
  charge_ = charge;
  changed_.notify_all();
}

void KeeperFeed::await_majority() {
  std::unique_lock lock(mutex_);
  while (count_level() < group_.majority()) {
    if (!lease_.holds()) fail(Fault::kStale, "the term ended before a majority of the keepers had the write");
    changed_.wait_for(lock, kLeaseCheckGap);
  }
  const auto is_done = [&](const Follower& follower) { return !follower.answers || follower.stamp >= head_; };
  changed_.wait_for(lock, kGrace, [&] { return std::ranges::all_of(followers_, is_done); });
  for (Follower& follower : followers_) follower.answers = follower.stamp >= head_;
  charge_ = {};
}

size_t KeeperFeed::count_level() const {
  return std::ranges::count_if(followers_, [&](const Follower& follower) { return follower.stamp >= head_; });
}

void KeeperFeed::follow(size_t keeper) {
  bool known = false;
  bool reported = false;
  while (lease_.holds()) {
    try {
      step(keeper, known);
      if (followers_[keeper].stamp) reported = false;
    } catch (const std::exception& error) {
      if (!std::exchange(reported, true) && lease_.holds()) log("keeper_behind", "{}", error.what());
      known = false;
      std::unique_lock lock(mutex_);
      followers_[keeper].stamp.reset();
      followers_[keeper].answers = false;
      changed_.notify_all();
      changed_.wait_for(lock, kRetryGap, [&] { return !lease_.holds(); });
    }
    check_majority_in_reach();
  }
}

// Sends the keeper the one thing that it needs next. `known` says whether its last answer still stands.
void KeeperFeed::step(size_t keeper, bool& known) {
  std::unique_lock lock(mutex_);
  const std::optional<Stamp> stamp = followers_[keeper].stamp;
  if (stamp >= head_) {
    followers_[keeper].progress_ms = steady_ms();
    if (changed_.wait_for(lock, kProbeGap, [&] { return stamp < head_ || !lease_.holds(); })) return;
    known = false;
  }
  const auto next =
      std::ranges::find_if(recent_, [&](const Write& write) { return write.previous == stamp; });
  const auto request = next == recent_.end() ? nullptr : next->request;
  const Charge charge = request == recent_.back().request ? charge_ : Charge{};
  lock.unlock();
  if (!std::exchange(known, true)) {
    ask(keeper, {});
  } else if (request == nullptr) {
    send_everything(keeper);
  } else if (ask(keeper, *request, charge).accepted()) {
    note_progress(keeper);
  }
}

keeper::Answer KeeperFeed::ask(size_t keeper, const keeper::Request& request, Charge charge) {
  keeper::Answer answer = group_.ask(keeper, request, charge);
  if (answer.promised_epoch() > epoch_) {
    lease_.end(fmt::format("keeper {} knows a later leader", group_.name(keeper)));
    fail(Fault::kStale, "this node no longer leads");
  }
  const std::scoped_lock lock(mutex_);
  followers_[keeper].stamp =
      answer.standing() == keeper::SOUND ? std::optional(to_stamp(answer.stamp())) : std::nullopt;
  followers_[keeper].answers = true;
  changed_.notify_all();
  return answer;
}

void KeeperFeed::send_everything(size_t keeper) {
  EtcdStore store(access_, lease_);
  // An emptied keeper has forgotten its promises. This read proves that no later leader was given one.
  const EtcdStore::Snapshot snapshot = store.snapshot();
  if (snapshot.head.epoch != epoch_) {
    lease_.end("etcd has lost writes");
    return;
  }
  keeper::Request request;
  request.set_epoch(epoch_);
  keeper::Request::Install* page = request.mutable_install();
  set_stamp(page->mutable_entry()->mutable_stamp(), snapshot.head);
  size_t page_bytes = 0;
  const auto send_page = [&] {
    if (!ask(keeper, request).accepted())
      fail(Fault::kFailed, "keeper {} refused to catch up", group_.name(keeper));
    note_progress(keeper);
    page->mutable_entry()->clear_changes();
    page->set_page(page->page() + 1);
    page_bytes = 0;
  };
  store.scan(snapshot, [&](std::string key, std::string value) {
    page_bytes += key.size() + value.size();
    add_change(page->mutable_entry(), std::move(key), std::move(value));
    if (page_bytes >= kPageBytes) send_page();
  });
  page->set_last(true);
  send_page();
}

void KeeperFeed::note_progress(size_t keeper) {
  const std::scoped_lock lock(mutex_);
  followers_[keeper].progress_ms = steady_ms();
}

void KeeperFeed::check_majority_in_reach() {
  const std::scoped_lock lock(mutex_);
  // A keeper whose call is still open has not failed yet: a large write may be slow.
  const auto is_lost = [](const Follower& follower) {
    return !follower.stamp && steady_ms() - follower.progress_ms > kOutOfReachMs;
  };
  if (group_.size() - std::ranges::count_if(followers_, is_lost) < group_.majority())
    lease_.end("a majority of the keepers is out of reach");
}

}  // namespace prefixsort
