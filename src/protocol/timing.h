#pragma once

#include <algorithm>
#include <cstdint>

// The durations that nodes, the leader and clients must agree on. timing_test.cpp asserts their order for
// every size of cluster.
namespace prefixsort {

constexpr int64_t kLeaderTickMs = 50;
// How long a client waits for a leader to answer.
constexpr int64_t kClientPatienceMs = 30'000;

// The unit of a cluster's waits: time enough for the leader to call every node once.
constexpr int64_t heartbeat_ms(size_t nodes) {
  return std::max<int64_t>(400, 2 * static_cast<int64_t>(nodes));
}

// The leader takes at most 80 heartbeats a second. A call costs it half a millisecond of a slow core, and
// leading must fit in a tenth of one.
constexpr int64_t heartbeat_gap_ms(size_t nodes) {
  return std::max<int64_t>(400, 25 * static_cast<int64_t>(nodes) / 2);
}

// Where that limit applies, a range's outcome carries its owner's next heartbeat, which saves a call.
constexpr bool outcomes_carry_heartbeats(size_t nodes) {
  return heartbeat_gap_ms(nodes) > heartbeat_gap_ms(1);
}

// A node that has not been heard for this long is overdue, and then declared lost.
constexpr int64_t overdue_limit_ms(size_t nodes) {
  return heartbeat_gap_ms(nodes) + (2 * heartbeat_ms(nodes));
}
constexpr int64_t silence_limit_ms(size_t nodes) {
  return overdue_limit_ms(nodes) + 2400 + heartbeat_ms(nodes);
}
// A leader that has seen sound nodes, or itself, run late waits up to this much longer.
constexpr int64_t kMostDoubtMs = 16'000;
constexpr int64_t longest_silence_ms(size_t nodes) { return silence_limit_ms(nodes) + kMostDoubtMs; }

// A node accepts tokens for this long after it has asked the keepers whether its secrets are current.
constexpr int64_t secrets_lease_ms(size_t nodes) { return longest_silence_ms(nodes); }

// How often a node looks whether a heartbeat or an election is due.
constexpr int64_t tick_ms(size_t nodes) { return std::min<int64_t>(heartbeat_ms(nodes) / 8, 250); }

// A new leader calls every node, at this pace, and goes on without the rest once none has answered for a
// while.
constexpr size_t kRollCallsPerTick = 25;
constexpr int64_t kGatheringMs = 4000;
// The keepers watch the leader, and are the first to know of a new one. They send heartbeats and hold
// elections as in a cluster of this size.
constexpr size_t kKeeperPace = 1;

// A client renews its pin this often, and the pin lapses after this much time in which it could have.
constexpr int64_t kPinRenewalMs = 5'000;
constexpr int64_t kPinMs = 30'000;
// A longer gap between two turns of the leader is a stall, in which it could not have heard anyone.
constexpr int64_t kLeaderStallMs = 500;

// How long an upload first waits for a node that is silent, or whose disk hangs, before it goes to another.
constexpr int64_t kStallMs = 5'000;
// The same wait for a disk, in the copies that the leader orders. They are larger, and nobody watches them.
constexpr int64_t kCopyStallMs = 20'000;

// A node that is only restarting is not worth a round of copies.
constexpr int64_t kRepairDelayMs = 1500;
// Mirrors and moves yield to jobs, but not for ever.
constexpr int64_t kYieldToJobsMs = 600'000;
// Copies move only after this long without other work, by when nodes have listed what that left behind.
constexpr int64_t kMoveDelayMs = 2000;
// Until a node that a move has failed to reach is tried again. It doubles each time.
constexpr int64_t kMoveRetryMs = 5000;

// How long a link may be dead before the work that needs it is moved, if that can be paid for. On a dead link
// each call takes nearly the silence limit to fail.
constexpr int64_t link_patience_ms(size_t nodes) { return silence_limit_ms(nodes) * 3 / 2; }

// How long a prepaid attempt waits for more allowance, which other ranges earn as they finish.
constexpr int64_t funds_patience_ms(size_t nodes) { return 4 * silence_limit_ms(nodes); }

// How often the coordinator goes through all of a job's sources or ranges when nothing has changed.
constexpr int64_t survey_ms(size_t nodes) { return std::max<int64_t>(100, static_cast<int64_t>(nodes)); }

// How many ranges a node has memory for, those that wait for a late origin included.
constexpr unsigned most_open_ranges(uint64_t memory_bytes) {
  return static_cast<unsigned>(std::clamp<uint64_t>(memory_bytes >> 25, 2, 64));
}

// How many ranges a node works on at once: enough that its link is busy while one is being merged.
// The fewer the nodes, the fewer calls each range has to fill it with.
constexpr unsigned range_slots(uint64_t memory_bytes, unsigned threads, size_t nodes) {
  const size_t more = std::clamp<size_t>(160 / nodes, 4, 7);
  return std::min(most_open_ranges(memory_bytes), static_cast<unsigned>(threads + more));
}

// Where the cores are the limit, more ranges only push each other out of the cache.
constexpr unsigned fast_range_slots(unsigned threads) { return threads + 3; }

constexpr unsigned kJobsAtOnce = 3;

}  // namespace prefixsort
