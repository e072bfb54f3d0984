#include "http/clock_witness.h"

#include <algorithm>

#include "base/log.h"
#include "catalog/boot_clock.h"
#include "protocol/rpc.h"

namespace prefixsort {
namespace {

constexpr size_t kWitnesses = 3;
constexpr int64_t kSlackMs = 10;
constexpr int64_t kPatienceMs = 1000;

// Those that follow it in the file, so that each node is asked about as often as it asks.
std::vector<NodeId> witnesses_of(const ClusterFile& cluster, NodeId self) {
  std::vector<NodeId> chosen;
  for (size_t step = 1; step < cluster.nodes.size() && chosen.size() < kWitnesses; ++step) {
    const auto node = static_cast<NodeId>((self + step) % cluster.nodes.size());
    const auto is_beside = [&](NodeId other) {
      return cluster.nodes[other].machine == cluster.nodes[node].machine;
    };
    if (!cluster.nodes[node].drained && !is_beside(self) && std::ranges::none_of(chosen, is_beside))
      chosen.push_back(node);
  }
  return chosen;
}

}  // namespace

void ClockWitness::compare(const ClusterFile& cluster, DirectLines& lines) {
  std::unique_lock lock(mutex_);
  const uint64_t needed = begun_ + 1;
  compared_.wait(lock, [&] { return ended_ >= needed || ended_ == begun_; });
  if (ended_ >= needed) return;
  ++begun_;
  lock.unlock();
  bool is_sure = false;
  try {
    is_sure = has_run_on(cluster, lines);
  } catch (const std::exception& error) {
    log("clock_not_compared", "{}", error.what());
  }
  if (!is_sure) clock_doubted_ms = boot_ms();
  lock.lock();
  ++ended_;
  compared_.notify_all();
}

bool ClockWitness::has_run_on(const ClusterFile& cluster, DirectLines& lines) {
  std::vector<NodeId> witnesses = witnesses_of(cluster, self_);
  if (witnesses.empty()) return false;
  // They take turns, so that each has a recent reading when another fails.
  std::ranges::rotate(witnesses, witnesses.begin() + static_cast<ptrdiff_t>(begun_ % witnesses.size()));
  std::ranges::stable_partition(witnesses, [&](NodeId node) { return !lines.is_suspect(node); });
  pb::Request request;
  request.mutable_read_clock();
  const int64_t asked_ms = boot_ms();
  DirectCalls calls(lines);
  size_t open_calls = 0;
  bool has_answer = false;
  const auto hears_of_it = [&](int64_t wait_ms) {
    const std::optional<Reply> reply = calls.next_within(wait_ms);
    if (!reply) return false;
    --open_calls;
    has_answer |= !reply->error;
    return !reply->error && is_as_before(*reply, asked_ms);
  };
  for (const NodeId node : witnesses) {
    calls.start(node, request.SerializeAsString());
    ++open_calls;
    if (hears_of_it(lines.hedge_ms())) return true;
  }
  while (open_calls > 0 && !has_answer && boot_ms() - asked_ms < kPatienceMs)
    if (hears_of_it(lines.hedge_ms())) return true;
  return false;
}

bool ClockWitness::is_as_before(const Reply& reply, int64_t asked_ms) {
  const auto reading = parse<pb::ClockReading>(reply.body);
  const Offset now{reading.incarnation(), reading.boot_ms() - boot_ms(), reading.boot_ms() - asked_ms};
  const Offset before = std::exchange(offsets_[reply.from.node], now);
  return now.incarnation == before.incarnation && now.least_ms <= before.most_ms + kSlackMs &&
         before.least_ms <= now.most_ms + kSlackMs;
}

}  // namespace prefixsort
