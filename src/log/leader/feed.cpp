#include "log/leader/feed.h"

#include <algorithm>
#include <utility>

namespace prefixsort {
namespace {

// A little longer than a follower trusts it, in case this clock runs faster.
constexpr int64_t kLeaseWaitUs = kLogLeaseUs + (kLogLeaseUs / 16);
constexpr int64_t kBarredUs = 5'000'000;
constexpr int64_t kQueuedUs = 1'000'000;
constexpr int64_t kForgottenUs = 30'000'000;
constexpr size_t kPushBytes = size_t{128} << 10;

}  // namespace

LogFeed::LogFeed(LogHost& host, Leader leader, const wal::Head& committed, size_t max_bytes)
    : calls_(host),
      leader_(std::move(leader)),
      max_bytes_(max_bytes),
      start_(committed.start()),
      committed_(committed.end()),
      published_(committed.end()) {
  calls_.after(kLeaseWaitUs, [this] {
    may_have_old_leases_ = false;
    leader_.on_cleared();
  });
}

LogPosition LogFeed::cleared() const {
  if (may_have_old_leases_) return committed_;
  return gates_.empty() ? published_ : gates_.front().start;
}

// Queues each follower's lines, and returns those that have got any.
std::vector<uint64_t> LogFeed::deal(std::span<const Published> group, int64_t now_us) {
  std::vector<uint64_t> in_group;
  for (const auto& [position, post] : group) {
    if (!index_.has_table(post->table)) continue;
    std::vector<std::pair<uint64_t, Subscriber*>> in_post;
    for_each_line(*post, [&](std::string_view line, bool is_tombstone) {
      for (const uint64_t id : index_.find(post->table, line)) {
        Subscriber& subscriber = subscribers_.at(id);
        if (subscriber.dealt.empty()) in_post.emplace_back(id, &subscriber);
        subscriber.dealt.push_back({line, is_tombstone});
      }
    });
    for (const auto& [id, subscriber] : in_post) {
      std::deque<Chunk>& queue = subscriber->queue;
      if (queue.empty()) subscriber->queued_us = now_us;
      const bool begins_group = queue.empty() || queue.back().through < group.front().position;
      if (begins_group) in_group.push_back(id);
      queue.push_back({position, begins_group,
                       make_batch_part(position, post->table, std::exchange(subscriber->dealt, {}))});
      subscriber->queued_bytes += queue.back().bytes();
      queued_bytes_ += queue.back().bytes();
    }
  }
  return in_group;
}

void LogFeed::publish(std::span<const Published> group) {
  invariant(!group.empty() && group.front().position > published_, "groups are published in order");
  const int64_t now_us = calls_.now_us();
  Gate gate{std::exchange(published_, group.back().position), {}};
  int64_t last_lease_end_us = now_us;
  const std::vector<uint64_t> touched = deal(group, now_us);
  for (const uint64_t id : touched) {
    Subscriber& subscriber = subscribers_.at(id);
    // A later lease comes with news of this group, so only the present one is waited for.
    if (subscriber.lease_end_us <= now_us) continue;
    gate.lessees.insert(id);
    subscriber.owed = published_;
    last_lease_end_us = std::max(last_lease_end_us, subscriber.lease_end_us);
  }
  while (queued_bytes_ > max_bytes_)
    drop_queue(std::ranges::max_element(subscribers_, {}, [](auto& one) {
                 return one.second.queued_bytes;
               })->second);
  if (!gate.lessees.empty()) {
    calls_.after(last_lease_end_us - now_us, [this, start = gate.start] { end_gate(start); });
    gates_.push_back(std::move(gate));
  }
  for (const uint64_t id : touched) push_if_due(id, subscribers_.at(id));
}

// A follower that can ask but not be called would otherwise hold up every group.
void LogFeed::end_gate(LogPosition start) {
  const auto gate = std::ranges::find(gates_, start, &Gate::start);
  if (gate == gates_.end()) return;
  for (const uint64_t id : std::exchange(gate->lessees, {}))
    if (const auto silent = subscribers_.find(id); silent != subscribers_.end())
      silent->second.barred_until_us = calls_.now_us() + kBarredUs;
  open_gates();
}

void LogFeed::open_gates() {
  if (gates_.empty() || !gates_.front().lessees.empty()) return;
  while (!gates_.empty() && gates_.front().lessees.empty()) gates_.pop_front();
  leader_.on_cleared();
}

void LogFeed::note_commit(const wal::Head& committed) {
  invariant(committed.end() <= cleared(), "no lease hides a committed post");
  start_ = committed.start();
  committed_ = committed.end();
  std::erase_if(awaiting_, [&](uint64_t id) {
    const auto found = subscribers_.find(id);
    if (found != subscribers_.end()) push_if_due(id, found->second);
    return found == subscribers_.end() || found->second.awaited <= committed_;
  });
}

wal::Reply LogFeed::answer(NodeId node, const wal::Question& question) {
  const int64_t now_us = calls_.now_us();  // before the proof, so that no lease outlasts a successor's wait
  const uint64_t id = question.follower();
  if (question.progress().epoch() > leader_.epoch || !leader_.leads())
    return failed_reply(Error(Fault::kStale, "this node no longer leads"));
  if (!subscribers_.contains(id)) {
    if (question.spans().empty()) return failed_reply(Error(Fault::kMissing, "the follower is unknown"));
    subscribers_.emplace(id, Subscriber{.node = node, .base = published_});
    index_.add(id, question.spans());
  }
  Subscriber& subscriber = subscribers_.at(id);
  take_progress(id, subscriber, question.progress());
  if (question.awaited() > committed_) {
    subscriber.awaited = question.awaited();
    awaiting_.insert(id);
  }
  wal::Reply reply;
  *reply.mutable_news() = news_for(id, subscriber);
  if (question.wants_lease() && !subscriber.is_lagging() && now_us >= subscriber.barred_until_us) {
    subscriber.lease_end_us = now_us + kLeaseWaitUs;
    reply.mutable_news()->set_grants_lease(true);
  }
  open_gates();
  return reply;
}

void LogFeed::take_progress(uint64_t id, Subscriber& subscriber, const wal::Progress& progress) {
  subscriber.heard_us = calls_.now_us();
  const bool is_of_this_term = progress.epoch() == leader_.epoch;
  if (is_of_this_term) {
    for (Gate& gate : gates_)
      if (gate.start < progress.heard()) gate.lessees.erase(id);
    if (subscriber.owed <= progress.heard()) subscriber.owed = 0;
  }
  const LogPosition held =
      std::max(subscriber.held, is_of_this_term ? progress.held() : progress.committed());
  subscriber.held = held;
  if (progress.is_full()) return drop_queue(subscriber);
  subscriber.base = std::max(subscriber.base, held);
  for (auto& queue = subscriber.queue; !queue.empty() && queue.front().through <= held; queue.pop_front()) {
    subscriber.queued_bytes -= queue.front().bytes();
    queued_bytes_ -= queue.front().bytes();
    subscriber.queued_us = subscriber.heard_us;
  }
}

void LogFeed::drop_queue(Subscriber& subscriber) {
  queued_bytes_ -= std::exchange(subscriber.queued_bytes, 0);
  subscriber.queue.clear();
  subscriber.base = published_;
}

wal::News LogFeed::news_for(uint64_t id, const Subscriber& subscriber) const {
  wal::News news;
  news.set_follower(id);
  news.set_epoch(leader_.epoch);
  news.set_through(published_);
  news.set_committed(committed_);
  news.set_horizon(cleared());
  news.set_start(start_);
  news.set_after(subscriber.is_lagging() ? published_ : subscriber.base);
  if (subscriber.is_lagging()) {
    *news.mutable_head() = leader_.head_through(published_);
    return news;
  }
  news.mutable_lines()->reserve(subscriber.queued_bytes);
  for (const Chunk& chunk : subscriber.queue) news.mutable_lines()->append(chunk.batch);
  news.set_groups(std::ranges::count(subscriber.queue, true, &Chunk::begins_group));
  return news;
}

void LogFeed::push_if_due(uint64_t id, Subscriber& subscriber) {
  if (subscriber.is_pushed_to) return;
  const size_t enough_bytes = std::min(kPushBytes, max_bytes_ / subscribers_.size() / 2);
  const bool has_gathered =
      !subscriber.is_lagging() && !subscriber.queue.empty() &&
      (subscriber.queued_bytes > enough_bytes || calls_.now_us() > subscriber.queued_us + kQueuedUs);
  const bool has_verdict = subscriber.awaited != 0 && subscriber.awaited <= committed_;
  if (subscriber.owed == 0 && !has_gathered && !has_verdict) return;
  subscriber.is_pushed_to = true;
  subscriber.owed = 0;
  if (has_verdict) subscriber.awaited = 0;
  wal::Request request;
  *request.mutable_news() = news_for(id, subscriber);
  calls_.call(subscriber.node, std::move(request), [this, id](const wal::Reply& reply) {
    Subscriber& pushed = subscribers_.at(id);
    pushed.is_pushed_to = false;
    // One that has failed asks once it is back.
    has_failed(reply) ? drop_queue(pushed) : take_progress(id, pushed, reply.progress());
    push_if_due(id, pushed);
    open_gates();
  });
}

void LogFeed::look() {
  std::set<uint64_t> gone;
  for (auto& [id, subscriber] : subscribers_) {
    push_if_due(id, subscriber);
    if (!subscriber.is_pushed_to && calls_.now_us() >= subscriber.heard_us + kForgottenUs) gone.insert(id);
  }
  for (const uint64_t id : gone) {
    drop_queue(subscribers_.at(id));
    subscribers_.erase(id);
  }
  if (!gone.empty()) index_.remove(gone);
}

}  // namespace prefixsort
