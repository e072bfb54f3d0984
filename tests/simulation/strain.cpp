#include "simulation/strain.h"

#include <algorithm>
#include <cmath>

namespace prefixsort {

double StrainedMachines::draw_slowness() {
  return 1 + ((strain_.most_slowness - 1) * std::pow(draw_share(), 8));
}

int64_t StrainedMachines::stall_left_ms(NodeId node) {
  if (strain_.stall_gap_ms == 0) return 0;
  Machine& machine = machines_[node];
  while (machine.stall_end_ms <= time_.now_ms()) {
    machine.stall_begin_ms = machine.stall_end_ms + time_.between_ms(1, 2 * strain_.stall_gap_ms);
    const auto length_ms =
        static_cast<int64_t>(static_cast<double>(strain_.stall_ms) / std::sqrt(draw_share()));
    machine.stall_end_ms = machine.stall_begin_ms + std::min(length_ms, strain_.longest_stall_ms);
  }
  return machine.stall_begin_ms <= time_.now_ms() ? machine.stall_end_ms - time_.now_ms() : 0;
}

int64_t StrainedMachines::connect(NodeId node, Way way) {
  ++counts_.calls;
  counts_.cpu_ms += strain_.call_ms;
  std::optional<int64_t>& connected_ms = machines_[node].connected_ms[static_cast<size_t>(way)];
  if (!connected_ms) {
    ++counts_.connections;
    counts_.cpu_ms += strain_.connection_ms;
    connected_ms = time_.now_ms() + compute(network_free_ms_, strain_.connection_ms);
    if (strain_.first_packet_ms > 0) *connected_ms += time_.between_ms(0, strain_.first_packet_ms);
  }
  return std::max<int64_t>(0, *connected_ms - time_.now_ms());
}

int64_t StrainedMachines::compute(double& thread_free_ms, double cpu_ms) const {
  const auto now_ms = static_cast<double>(time_.now_ms());
  thread_free_ms = std::max(thread_free_ms, now_ms) + (cpu_ms / strain_.leader_share);
  return static_cast<int64_t>(thread_free_ms - now_ms);
}

}  // namespace prefixsort
