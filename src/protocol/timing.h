#pragma once

#include <algorithm>
#include <cstdint>

namespace prefixsort {

// The unit of a cluster's waits: time enough for the leader to hear once from every node.
constexpr int64_t heartbeat_ms(size_t nodes) {
  return std::max<int64_t>(400, 2 * static_cast<int64_t>(nodes));
}

// The leader takes at most 200 heartbeats a second. It is an origin too, and the slowest one sets a job's
// pace.
constexpr int64_t heartbeat_gap_ms(size_t nodes) {
  return std::max<int64_t>(400, 5 * static_cast<int64_t>(nodes));
}

// A node that has been silent for this long is doubted, and then declared lost.
constexpr int64_t overdue_limit_ms(size_t nodes) {
  return heartbeat_gap_ms(nodes) + (2 * heartbeat_ms(nodes));
}
constexpr int64_t silence_limit_ms(size_t nodes) {
  return overdue_limit_ms(nodes) + 2400 + heartbeat_ms(nodes);
}

// A client renews its pin this often, and the pin lapses after this much time in which it could have.
constexpr int64_t kPinRenewalMs = 5'000;
constexpr int64_t kPinMs = 30'000;
// A longer gap between two turns of the leader is a stall, in which it could not have heard anyone.
constexpr int64_t kLeaderStallMs = 500;

// How long a link may be dead before the work that needs it is moved, if that can be paid for. On a dead link
// each call takes nearly the silence limit to fail.
constexpr int64_t link_patience_ms(size_t nodes) { return silence_limit_ms(nodes) * 3 / 2; }

// How long a prepaid attempt waits for more allowance, which other ranges earn as they finish.
constexpr int64_t funds_patience_ms(size_t nodes) { return 4 * silence_limit_ms(nodes); }

// How often the coordinator goes through all of a job's sources or ranges when nothing has changed.
constexpr int64_t survey_ms(size_t nodes) { return std::max<int64_t>(100, static_cast<int64_t>(nodes) / 5); }

// How many ranges a node works on at once: enough that its link is busy while one is being merged.
// The fewer the nodes, the fewer calls each range has to fill it with.
constexpr unsigned range_slots(uint64_t memory_bytes, unsigned threads, size_t nodes) {
  const size_t more = std::clamp<size_t>(160 / nodes, 4, 7);
  return static_cast<unsigned>(std::clamp<uint64_t>(memory_bytes >> 25, 2, threads + more));
}

// Where the cores are the limit, more ranges only push each other out of the cache.
constexpr unsigned fast_range_slots(unsigned threads) { return threads + 3; }

constexpr unsigned kJobsAtOnce = 3;

}  // namespace prefixsort
