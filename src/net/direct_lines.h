#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "net/network.h"

namespace prefixsort {

// A client's connections for short calls, which the calling thread writes and reads itself. A call through a
// Network wakes that thread twice more, which costs as much as all the rest of a look-up. Thread-safe.
class DirectLines {
 public:
  class Line;

  explicit DirectLines(NetworkOptions options);
  ~DirectLines();

  // Whether the peer has failed a call within the last second, or was given up on.
  bool is_suspect(NodeId peer);
  // How long to wait for one peer before asking another too: a few times what answers usually take.
  int64_t hedge_ms();
  // Closes lines that are stuck, or to spare. Call it about once a second.
  void tidy();

 private:
  friend class DirectCalls;
  struct PeerLines {
    std::vector<std::unique_ptr<Line>> idle;  // the last one used is last
    int64_t suspect_until_ms = 0;
  };

  std::unique_ptr<Line> take(NodeId peer);
  void give_back(NodeId peer, std::unique_ptr<Line> line, bool is_suspect);
  void note_wait(int64_t us);

  const NetworkOptions options_;
  std::atomic<int64_t> usual_us_ = 0;
  std::mutex mutex_;
  std::map<NodeId, PeerLines> peers_;
};

// The calls of one thread, each on a line of its own. Those that are unanswered at its end are given up.
class DirectCalls {
 public:
  explicit DirectCalls(DirectLines& lines);
  ~DirectCalls();

  void start(NodeId peer, std::string request);
  // `from` names the peer, also in a failure.
  std::optional<Reply> next_within(int64_t wait_ms);

 private:
  struct Call;
  void advance(Call& call);

  DirectLines& lines_;
  std::vector<Call> calls_;
};

}  // namespace prefixsort
