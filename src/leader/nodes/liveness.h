#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "job/world.h"

namespace prefixsort {

// The failure detector. It only listens, so a slow node gets no work from it, and any frame proves life.
//
// A node that is not heard is first overdue, and then silent. Both waits grow with the leader's doubt that
// the node is to blame. The idea is Lifeguard's (Dadgar, Phillips, Currey, 2018). See
// journal/noticing-silence.md.
class Liveness {
 public:
  Liveness(const World& world, NodeId self, int64_t now_ms)
      : world_(world), self_(self), began_ms_(now_ms), judged_ms_(now_ms) {}

  // Follows the size of the world. A new node counts as heard just now.
  void add_nodes() { nodes_.resize(world_.nodes.size(), {.heard_ms = judged_ms_}); }
  void hear(NodeId node, int64_t at_ms);
  // Heartbeats come at a known pace, so they also show how late sound nodes can be.
  void hear_heartbeat(NodeId node, int64_t at_ms);
  // One that came in a reply, and so over the leader's own connection.
  void hear_carried_heartbeat(NodeId node, int64_t at_ms);
  // An answer that took this long shows the same.
  void note_delay(NodeId node, int64_t delay_ms, int64_t at_ms);
  // The leader's latest heartbeat to itself took this long, so all frames are that far behind.
  void note_backlog(int64_t backlog_ms) { backlog_ms_ = backlog_ms; }
  // The wait for a new process's first heartbeat is no lateness.
  void note_restart(NodeId node) { nodes_[node].reported_ms.reset(); }
  // While nothing is gained by giving a node up, each gets the longest wait.
  void set_patient(bool patient) { patient_ = patient; }
  // Call at each of the leader's ticks. Nodes that are not `awaited` are known to be away.
  using Awaited = std::function<bool(NodeId)>;
  void judge(int64_t now_ms, const Awaited& awaited);

  int64_t heard_ms(NodeId node) const { return nodes_[node].heard_ms; }
  // For how long this leader has been able to hear others.
  int64_t listened_ms() const { return listened_ms_; }
  // For how long the node may be silent, as things stand.
  int64_t limit_ms(NodeId node) const;
  bool overdue(NodeId node) const;
  // It has sent no heartbeat for that long, though it may have answered calls.
  bool only_answers(NodeId node) const;
  // Whether its own heartbeats have lately been overdue, so that it is given longer.
  bool erratic(NodeId node) const;
  bool silent(NodeId node) const { return nodes_[node].silent; }
  // Replies do not count here, since they come over the leader's own connections.
  bool hears_no_other_machine() const;
  // Whether half of the nodes have been late just now.
  bool hears_most_late() const;

 private:
  // The worst of late. It fades with time.
  class Lateness {
   public:
    void note(int64_t late_ms, int64_t now_ms);
    int64_t doubt_ms(int64_t now_ms) const;

   private:
    int64_t faded_ms_ = 0;  // when it will have
  };
  struct Node {
    int64_t heard_ms = 0;
    std::optional<int64_t> beat_ms;
    std::optional<int64_t> reported_ms;  // carried heartbeats count too
    int64_t late_ms = 0;                 // when it last was, while it was up
    Lateness lateness;
    bool silent = false;
  };

  bool is_late(NodeId node) const;
  void excuse_own_delay(int64_t now_ms);
  int64_t common_doubt_ms(const Awaited& awaited) const;

  const World& world_;
  NodeId self_;
  int64_t began_ms_;
  int64_t judged_ms_;
  std::vector<Node> nodes_;
  int64_t listened_ms_ = 0;
  int64_t backlog_ms_ = 0;
  bool patient_ = false;
  Lateness own_lateness_;
  int64_t doubt_ms_ = 0;  // about any node
};

}  // namespace prefixsort
