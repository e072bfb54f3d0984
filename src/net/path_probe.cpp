#include "net/path_probe.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace prefixsort {
namespace {

// Half of them in quick succession, and the rest spread over the limit.
constexpr size_t kKnocks = 6;

}  // namespace

PathProbe::PathProbe(boost::asio::io_context& io, Endpoint endpoint, Pace pace, Done done)
    : endpoint_(std::move(endpoint)), pace_(pace), done_(std::move(done)), timer_(io) {}

std::shared_ptr<PathProbe> PathProbe::start(boost::asio::io_context& io, const Endpoint& endpoint, Pace pace,
                                            Done done) {
  std::shared_ptr<PathProbe> probe(new PathProbe(io, endpoint, pace, std::move(done)));
  probe->knock_after(0);
  return probe;
}

// The latest connect may still be on its way.
bool PathProbe::is_failing() const { return knocks_.size() >= answers_ + 3; }

// Time is counted in knocks, so a pause of this process is not held against the path.
void PathProbe::knock() {
  if (knocks_.size() == kKnocks) return finish(answers_ > 0);
  Socket& socket = knocks_.emplace_back(timer_.get_executor());
  try {
    open_socket(socket, endpoint_);
  } catch (const Error&) {
    return finish(true);  // out of files, which says nothing about the path
  }
  socket.async_connect(endpoint_, [weak = weak_from_this()](boost::system::error_code error) {
    if (const auto self = weak.lock(); self && !error && ++self->answers_ == 2) self->finish(true);
  });
  const int64_t pair_ms = 2 * pace_.limit_ms / static_cast<int64_t>(kKnocks);
  const int64_t first_gap_ms = std::min(pace_.first_gap_ms, pair_ms / 2);
  knock_after(knocks_.size() > kKnocks / 2 ? pair_ms - first_gap_ms : first_gap_ms);
}

void PathProbe::knock_after(int64_t wait_ms) {
  timer_.expires_after(std::chrono::milliseconds(wait_ms));
  timer_.async_wait([weak = weak_from_this()](boost::system::error_code /*error*/) {
    if (const auto self = weak.lock(); self && self->done_) self->knock();
  });
}

void PathProbe::finish(bool reachable) {
  knocks_.clear();
  if (const Done done = std::exchange(done_, nullptr)) done(reachable);
}

}  // namespace prefixsort
