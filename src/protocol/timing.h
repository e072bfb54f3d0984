#pragma once

#include <algorithm>
#include <cstdint>

// The durations that nodes, the leader and clients must agree on. timing_test.cpp asserts their order for
// every size of cluster.
namespace prefixsort {

constexpr int64_t kLeaderTickMs = 50;
// How long a client waits for a leader to answer.
constexpr int64_t kClientPatienceMs = 30'000;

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

// How often a node looks whether a heartbeat, a probe or an election is due.
constexpr int64_t tick_ms(size_t nodes) { return std::min<int64_t>(heartbeat_ms(nodes) / 8, 250); }

// In a larger cluster the silence limit would pass five seconds, so nodes watch each other. A watcher that
// gets no answer tells the leader. That summons a heartbeat, and declares the node lost if none comes.
constexpr bool is_watched(size_t nodes) { return nodes > 200; }
constexpr size_t kWatchers = 2;
// How far down the list, and round, a node's wards are.
constexpr size_t watch_stride(size_t nodes, size_t watcher) {
  return (watcher + 1) * nodes / (kWatchers + 1);
}
constexpr int64_t kWatchGapMs = 750;
constexpr int64_t kWatchTimeoutMs = 1000;
constexpr int64_t kSummonsMs = 2800;
// Two answers that come too late, within this time, suspend that rule for as long.
constexpr int64_t late_answers_memory_ms(size_t nodes) { return 10 * silence_limit_ms(nodes); }
// The leader itself summons a node whose watchers are down, after this much silence.
constexpr int64_t kUnwatchedGapMs = 2000;
// A new leader summons every node, at this pace.
constexpr size_t kSummonsPerTick = 25;
constexpr int64_t roll_call_ms(size_t nodes) {
  return static_cast<int64_t>((nodes / kSummonsPerTick) + 1) * kLeaderTickMs;
}
// By then every sound node has found a new leader.
constexpr int64_t assembly_ms(size_t nodes) {
  return is_watched(nodes) ? roll_call_ms(nodes) + kSummonsMs : silence_limit_ms(nodes);
}
// The keepers watch the leader: they send heartbeats and hold elections as in a cluster of this size.
constexpr size_t keeper_pace(size_t nodes) { return is_watched(nodes) ? 1 : nodes; }

// A client renews its pin this often, and the pin lapses after this much time in which it could have.
constexpr int64_t kPinRenewalMs = 5'000;
constexpr int64_t kPinMs = 30'000;
// A longer gap between two turns of the leader is a stall, in which it could not have heard anyone.
constexpr int64_t kLeaderStallMs = 500;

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
constexpr int64_t survey_ms(size_t nodes) { return std::max<int64_t>(100, static_cast<int64_t>(nodes) / 5); }

// How many ranges a node works on at once: enough that its link is busy while one is being merged.
// The fewer the nodes, the fewer calls each range has to fill it with.
constexpr unsigned range_slots(uint64_t memory_bytes, unsigned threads, size_t nodes) {
  const size_t more = std::clamp<size_t>(160 / nodes, 4, 7);
  return static_cast<unsigned>(std::clamp<uint64_t>(memory_bytes >> 25, 2, threads + more));
}

// Where the cores are the limit, more ranges only push each other out of the cache.
constexpr unsigned fast_range_slots(unsigned threads) { return threads + 3; }

// Updates are bound by the cores. Among many origins a few fill the link too, and the rest can then still go
// to whichever holder is free.
constexpr unsigned update_slots(unsigned range_slots, unsigned threads, size_t nodes) {
  return static_cast<unsigned>(std::min<size_t>(range_slots, std::max<size_t>(threads + 2, 128 / nodes)));
}

constexpr unsigned kJobsAtOnce = 3;

}  // namespace prefixsort
