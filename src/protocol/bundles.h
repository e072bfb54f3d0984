#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "protocol/rpc.h"

namespace prefixsort {

// A node's side of *bundles*: commands of the leader that share a call, since on a virtual machine a call
// costs a millisecond whatever its size. Each is carried out as if it had come alone, and one reply has all
// the answers.
//
// A command that is stuck must not keep the others' answers back. So a bundle in which none has ended for a
// while replies with what it has, and the leader calls again for the rest. Every reply has an answer, so a
// bundle never takes more calls than its commands would have. Thread-safe.
class Bundles {
 public:
  using Respond = Network::Callback;
  using Serve = std::function<void(const pb::Request&, Respond)>;

  // Must be called once for each serial.
  void take(const pb::Request& request, Respond respond, const Serve& serve);
  // Call it every so often.
  void reply_if_stalled(int64_t now_ms, int64_t stall_ms);
  // For when the leader has lost track of them. Open calls get this reply.
  void drop_all(const Reply& reply);

 private:
  using Number = std::pair<uint64_t, uint64_t>;  // the epoch, and the serial of its first call
  struct Open {
    Respond respond;  // null between two calls
    int running = 0;
    pb::BundleAnswers answers{};
    std::optional<int64_t> quiet_since_ms{};
  };
  using Lock = std::unique_lock<std::mutex>;

  void end(Number number, int position, Reply reply);
  void reply(Lock lock, Number number);

  std::mutex mutex_;
  std::map<Number, Open> open_;
};

}  // namespace prefixsort
