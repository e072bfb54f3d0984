#include "load/load_watch.h"

#include "base/clock.h"

namespace prefixsort {

LoadWatch::LoadWatch(Network& network, uint64_t job, std::function<NodeId()> leader, int64_t period_ms)
    : job_(job),
      leader_(std::move(leader)),
      period_ms_(period_ms),
      calls_(network, [] {}),
      next_ask_ms_(steady_ms() + period_ms) {}

void LoadWatch::check() {
  const std::lock_guard lock(mutex_);
  if (calls_.in_flight() > 0) {
    if (const auto finished = calls_.next_within(0); finished && !finished->reply.error) {
      const auto view = parse<pb::JobView>(finished->reply.body);
      if (view.record().state() != pb::JOB_LOADING) ending_ = view.record().error();
    }
  } else if (const NodeId leader = leader_(); leader != kNoNode && steady_ms() >= next_ask_ms_) {
    next_ask_ms_ = steady_ms() + period_ms_;
    pb::Request request;
    request.mutable_watch_job()->set_job(job_);
    calls_.start(0, leader, request, {{job_, Counter::kLoad}, 4 * period_ms_, Lane::kControl});
  }
  if (ending_) fail(Fault::kCancelled, "the load has ended: {}", *ending_);
}

}  // namespace prefixsort
