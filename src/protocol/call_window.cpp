#include "protocol/call_window.h"

#include <vector>

#include "base/clock.h"

namespace prefixsort {

bool CallWindow::has_room() const {
  constexpr size_t kLeastCalls = 4;
  return open_.size() < kLeastCalls || (open_.size() < most_calls_ && open_bytes_ < size_.bytes());
}

void CallWindow::note_held(int64_t held_ms) {
  const std::lock_guard lock(mutex_);
  size_.note_held(held_ms);
}

bool CallWindow::links_are_busy() {
  const std::lock_guard lock(mutex_);
  return size_.links_are_busy();
}

void CallWindow::start(Priority turn, Call call) {
  {
    const std::lock_guard lock(mutex_);
    waiting_.emplace(turn.rank, std::pair(turn.kind, std::move(call)));
  }
  pump();
}

// Calls that pile up at one origin leave the links of the others idle.
CallWindow::Waiting::iterator CallWindow::choose() {
  auto best = waiting_.begin();
  size_t fewest = SIZE_MAX;
  for (auto at = waiting_.begin(); at != waiting_.end() && fewest > 0; ++at) {
    const size_t calls = open_by_peer_[at->second.second.peer];
    if (calls >= fewest) continue;
    fewest = calls;
    best = at;
  }
  return best;
}

void CallWindow::close(uint64_t number) {
  const auto call = open_.extract(number);
  if (!call) return;  // it has lapsed
  open_bytes_ -= call.mapped().expected_bytes;
  --open_by_peer_[call.mapped().peer];
}

void CallWindow::pump() {
  std::vector<Call> starting;
  {
    const std::lock_guard lock(mutex_);
    const int64_t now_ms = steady_ms();
    while (!open_.empty() && now_ms - open_.begin()->second.started_ms > WindowSize::kLapseMs) {
      close(open_.begin()->first);
    }
    while (!waiting_.empty() && has_room()) {
      auto [kind, call] = std::move(waiting_.extract(choose()).mapped());
      if (call.wanted.expired()) continue;
      const Open open = open_[++started_calls_] = {now_ms, call.peer, kind, size_.expected_bytes(kind)};
      ++open_by_peer_[call.peer];
      open_bytes_ += open.expected_bytes;
      call.done = [this, number = started_calls_, open, done = std::move(call.done)](Reply reply) {
        finish(number, open, reply);
        done(std::move(reply));
      };
      starting.push_back(std::move(call));
    }
  }
  for (Call& call : starting)
    network_.call(call.peer, std::move(call.request), call.options, std::move(call.done));
}

void CallWindow::finish(uint64_t number, const Open& call, const Reply& reply) {
  {
    const std::lock_guard lock(mutex_);
    close(number);
    if (!reply.error) size_.note_reply(call.kind, reply.body.size(), call.started_ms, steady_ms());
  }
  pump();
}

}  // namespace prefixsort
