#include "net/path_probe.h"

#include <utility>

#include "base/error.h"

namespace prefixsort {
namespace {

constexpr size_t kKnocks = 6;

}  // namespace

PathProbe::PathProbe(boost::asio::io_context& io, Endpoint endpoint, int64_t limit_ms, Done done)
    : endpoint_(std::move(endpoint)),
      gap_ms_(limit_ms / static_cast<int64_t>(kKnocks)),
      done_(std::move(done)),
      timer_(io) {}

std::shared_ptr<PathProbe> PathProbe::start(boost::asio::io_context& io, const Endpoint& endpoint,
                                            int64_t limit_ms, Done done) {
  std::shared_ptr<PathProbe> probe(new PathProbe(io, endpoint, limit_ms, std::move(done)));
  probe->knock_after(0);
  return probe;
}

// Time is counted in knocks, so a pause of this process is not held against the path.
void PathProbe::knock() {
  if (knocks_.size() == kKnocks) return finish(false);
  Socket& socket = knocks_.emplace_back(timer_.get_executor());
  try {
    open_socket(socket, endpoint_);
  } catch (const Error&) {
    return finish(true);  // out of files, which says nothing about the path
  }
  socket.async_connect(endpoint_, [weak = weak_from_this()](boost::system::error_code error) {
    if (const auto self = weak.lock(); self && !error) self->finish(true);
  });
  knock_after(gap_ms_);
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
