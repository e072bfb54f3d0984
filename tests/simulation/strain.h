#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/node_id.h"
#include "simulation/timeline.h"

namespace prefixsort {

// What makes sound machines answer late. By default nothing does. journal/what-leading-costs.md sets the
// figures against real runs.
struct Strain {
  double call_ms = 0;           // of the leader's core, in the network's thread and the kernel
  double connection_ms = 0;     // likewise, with the handshake
  double leader_share = 1;      // of that core, which the leader gets when it wants it
  int64_t first_packet_ms = 0;  // a new connection takes up to this long
  double most_slowness = 1;  // nodes take from 1 to this many times as long for a task, most of them near 1
  // A machine stands still now and then. Stalls last at least `stall_ms`, and a quarter of those that reach
  // any length reach twice that.
  int64_t stall_gap_ms = 0;
  int64_t stall_ms = 0;
  int64_t longest_stall_ms = 0;
};

// One-core machines on crowded hosts, in a job. On a bad night the leader is starved and stalls are longer.
constexpr Strain kBusyNight{0.55, 3, 0.5, 3000, 2, 20'000, 150, 2500};
constexpr Strain kBadNight{0.55, 3, 0.15, 3000, 2, 20'000, 400, 12'000};

// Turns a strain into delays, and counts the leader's work.
class StrainedMachines {
 public:
  enum class Way : uint8_t { kFromLeader, kToLeader };
  struct Counts {
    uint64_t calls = 0;  // either way
    uint64_t connections = 0;
    double cpu_ms = 0;  // for those
  };

  StrainedMachines(Timeline& time, size_t nodes) : time_(time), machines_(nodes) {}

  void set(const Strain& strain) { strain_ = strain; }
  double draw_slowness();
  const Counts& counts() const { return counts_; }

  // Each of these returns how long it takes from now.
  int64_t stall_left_ms(NodeId node);
  // Counts a call, which waits until its connection is open.
  int64_t connect(NodeId node, Way way);
  // A request or a reply, which queues for the leader's network thread. So that thread may be far behind
  // while the leader's own runs on time.
  int64_t handle_frame() { return compute(network_free_ms_, strain_.call_ms / 2); }
  int64_t lead(double cpu_ms) { return compute(leader_free_ms_, cpu_ms); }

  void disconnect(NodeId node, Way way) { machines_[node].connected_ms[static_cast<size_t>(way)].reset(); }

 private:
  struct Machine {
    int64_t stall_begin_ms = 0;
    int64_t stall_end_ms = 0;
    std::array<std::optional<int64_t>, 2> connected_ms;  // by way
  };

  int64_t compute(double& thread_free_ms, double cpu_ms) const;
  double draw_share() { return static_cast<double>(1 + time_.below(1 << 20)) / (1 << 20); }

  Timeline& time_;
  Strain strain_;
  std::vector<Machine> machines_;
  double network_free_ms_ = 0;
  double leader_free_ms_ = 0;
  Counts counts_;
};

}  // namespace prefixsort
