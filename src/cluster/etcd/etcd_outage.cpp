#include "cluster/etcd/etcd_outage.h"

#include <utility>

#include "base/clock.h"
#include "cluster/keeper_calls.h"

namespace prefixsort {
namespace {

constexpr int64_t kLookGapMs = 2000;
// Longer than a member takes to step aside, which costs less.
constexpr int64_t kHopelessMs = 30'000;
// Time in which this process was paused shows nothing.
constexpr int kLeastLooks = 4;
constexpr int64_t kLaggardMs = 10'000;

}  // namespace

void EtcdOutage::look(const ClusterFile& cluster, EtcdSetup& setup, bool is_damaged) {
  if (steady_ms() < next_look_ms_) return;
  const bool is_served = setup.serves() || setup.find_serving_peer();
  const bool are_too_few = !is_served && !is_damaged && setup.count_running() <= cluster.etcd.size() / 2;
  const bool had_missed = std::exchange(has_missed_, are_too_few);
  if (is_served || are_too_few) {
    // A member that begins again is gone for a moment. To count anew then would put the two out of step.
    if (is_served || had_missed) end();
  } else if (looks_++ == 0) {
    first_look_ms_ = steady_ms();
  } else if (const int64_t over_ms = steady_ms() - first_look_ms_ - kHopelessMs;
             over_ms >= 0 && looks_ >= kLeastLooks) {
    hopeless_for_ms_ = keepers_hold_catalog(cluster) ? over_ms : -1;
  }
  next_look_ms_ = steady_ms() + kLookGapMs;
}

bool EtcdOutage::is_hopeless() const { return hopeless_for_ms_ >= 0; }

bool EtcdOutage::is_known_to_all() const { return hopeless_for_ms_ >= kLaggardMs; }

}  // namespace prefixsort
