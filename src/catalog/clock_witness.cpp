#include "catalog/clock_witness.h"

#include <algorithm>
#include <cstring>

#include "base/clock.h"
#include "base/log.h"
#include "catalog/boot_clock.h"
#include "protocol/calls.h"

namespace prefixsort {
namespace {

constexpr int64_t kSlackMs = 10;
constexpr int64_t kPatienceMs = 1000;
constexpr int64_t kHedgeMs = 20;
constexpr int64_t kLateMs = 5'000;
// A freeze can hide in the time that a reading takes.
constexpr int64_t kLongestReadingUs = 25'000;
// Clocks that are 100 ppm apart stay well within the slack for this long.
constexpr int64_t kReadyMs = 30'000;

struct Reading {
  uint64_t incarnation;
  int64_t boot_ms;
};
static_assert(sizeof(Reading) == kClockReadingBytes && std::endian::native == std::endian::little);

pb::Request clock_request() {
  pb::Request request;
  request.mutable_read_clock();
  return request;
}

}  // namespace

std::string read_clock(uint64_t incarnation) {
  const Reading reading{incarnation, boot_ms()};
  std::string bytes(kClockReadingBytes, '\0');
  std::memcpy(bytes.data(), &reading, sizeof reading);
  return bytes;
}

void ClockWitnesses::clear(int64_t moment_us, const ClusterFile& cluster, DirectLines& lines) {
  DirectCalls calls(lines);
  clear(moment_us, cluster,
        Way{[&](NodeId peer) { calls.start(peer, clock_request().SerializeAsString()); },
            [&](int64_t wait_ms) { return calls.next_within(wait_ms); }, lines.hedge_ms()});
}

void ClockWitnesses::clear(int64_t moment_us, const ClusterFile& cluster, Network& network) {
  Calls calls(network, [] {});
  const auto next_within = [&](int64_t wait_ms) {
    auto finished = calls.next_within(wait_ms);
    return finished ? std::optional(std::move(finished->reply)) : std::nullopt;
  };
  clear(moment_us, cluster,
        Way{[&](NodeId peer) { calls.start(peer, peer, clock_request(), {{}, kPatienceMs, Lane::kControl}); },
            next_within, kHedgeMs});
}

void ClockWitnesses::clear(int64_t moment_us, const ClusterFile& cluster, const Way& way) {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [&] { return has_cleared(moment_us) || !is_comparing_; });
    if (has_cleared(moment_us)) return;
    is_comparing_ = true;
    lock.unlock();
    const int64_t began_us = steady_us();
    try {
      compare(cluster, way);
    } catch (const std::exception& error) {
      log("clock_not_compared", "{}", error.what());
    }
    lock.lock();
    if (cleared_us_ < began_us) {
      const int64_t now_us = steady_us();
      clock_doubted_ms = boot_ms();
      cleared_us_ = now_us;
    }
    is_comparing_ = false;
    changed_.notify_all();
  }
}

void ClockWitnesses::compare(const ClusterFile& cluster, const Way& way) {
  const int64_t began_us = steady_us();
  std::unique_lock lock(mutex_);
  const std::vector<NodeId> chosen = choose(cluster);
  // Nothing can happen to a cluster while its only machine stands still.
  if (chosen.empty()) cleared_us_ = std::max(cleared_us_.load(), began_us);
  lock.unlock();
  std::map<NodeId, int64_t> asked_us;
  size_t open_calls = 0;
  bool has_answer = false;
  const auto take_reply = [&] {
    const std::optional<Reply> reply = way.next_within(way.hedge_ms);
    open_calls -= reply ? 1 : 0;
    if (!reply || reply->error) return;
    has_answer = true;
    const NodeId peer = reply->from.node;
    const std::lock_guard taking(mutex_);
    Witness& witness = witnesses_[peer];
    witness.late_until_ms = 0;
    if (!record(peer, reply->body, asked_us.at(peer))) return;
    // It knows nothing of the time before its first reading.
    if (witness.alike_since_us > cleared_us_)
      clock_doubted_ms = std::max(clock_doubted_ms.load(), witness.alike_since_boot_ms);
    cleared_us_ = std::max(cleared_us_.load(), asked_us.at(peer));
  };
  for (const NodeId peer : chosen) {
    if (cleared_us_ >= began_us) return;
    lock.lock();
    witnesses_[peer].late_until_ms = steady_ms() + kLateMs;
    lock.unlock();
    asked_us[peer] = steady_us();
    way.ask(peer);
    ++open_calls;
    take_reply();
  }
  while (open_calls > 0 && !has_answer && cleared_us_ < began_us &&
         steady_us() - began_us < 1000 * kPatienceMs)
    take_reply();
}

// First the machines that follow it in the file, so that each is asked about as often as it asks. Then the
// keepers, of which some are within reach as long as it can have a lease at all.
std::vector<NodeId> ClockWitnesses::choose(const ClusterFile& cluster) {
  constexpr size_t kNeighbours = 2;
  std::vector<NodeId> chosen;
  const auto add = [&](NodeId node) {
    const auto is_beside = [&](NodeId other) {
      return cluster.nodes[other].machine == cluster.nodes[node].machine;
    };
    if (!is_beside(self_) && std::ranges::none_of(chosen, is_beside)) chosen.push_back(node);
  };
  for (size_t step = 1; step < cluster.nodes.size() && chosen.size() < kNeighbours; ++step) {
    const auto node = static_cast<NodeId>((self_ + step) % cluster.nodes.size());
    if (!cluster.nodes[node].drained) add(node);
  }
  std::ranges::for_each(cluster.keepers, add);
  std::ranges::sort(chosen, {}, [&, order = chosen, now_ms = steady_ms()](NodeId node) {
    const Witness& witness = witnesses_[node];
    const auto place = std::ranges::find(order, node) - order.begin();
    return std::tuple(witness.late_until_ms > now_ms, witness.incarnation == 0, place);
  });
  return chosen;
}

// Returns whether its clock has run like this one since the last reading.
bool ClockWitnesses::record(NodeId peer, std::string_view reading, int64_t asked_us) {
  if (reading.size() != kClockReadingBytes) return false;
  Reading read{};
  std::memcpy(&read, reading.data(), sizeof read);
  const int64_t now_ms = boot_ms();
  const int64_t now_us = steady_us();
  const int64_t least_ms = read.boot_ms - now_ms;
  const int64_t most_ms = least_ms + ((now_us - asked_us) / 1000) + 1;
  Witness& witness = witnesses_[peer];
  const bool is_alike = read.incarnation == witness.incarnation && least_ms <= witness.most_ms + kSlackMs &&
                        witness.least_ms <= most_ms + kSlackMs;
  // Another witness may have stood still with this machine, so one that has run on counts by itself.
  const int64_t last_ms = std::exchange(witness.read_boot_ms, now_ms);
  if (read.incarnation == witness.incarnation && last_ms > clock_doubted_ms &&
      least_ms > witness.most_ms + kSlackMs + ((now_ms - last_ms) / 32))
    clock_doubted_ms = now_ms;
  witness.incarnation = read.incarnation;
  witness.least_ms = least_ms;
  witness.most_ms = most_ms;
  if (!is_alike) {
    witness.alike_since_us = now_us;
    witness.alike_since_boot_ms = now_ms;
  }
  return is_alike;
}

void ClockWitnesses::note(NodeId peer, std::string_view reading, int64_t asked_us) {
  if (steady_us() - asked_us > kLongestReadingUs) return;
  const std::lock_guard lock(mutex_);
  if (!record(peer, reading, asked_us) || witnesses_[peer].alike_since_us > cleared_us_) return;
  cleared_us_ = std::max(cleared_us_.load(), asked_us);
  changed_.notify_all();
}

void ClockWitnesses::keep_ready(const ClusterFile& cluster, Network& network) {
  const std::lock_guard lock(mutex_);
  if (steady_ms() < ready_until_ms_) return;
  for (const NodeId peer : choose(cluster)) {
    if (std::ranges::count(cluster.keepers, peer) == 0) continue;  // those are connected anyway
    network.call(peer, clock_request().SerializeAsString(), {{}, kPatienceMs, Lane::kControl},
                 [this, peer, asked_us = steady_us()](const Reply& reply) {
                   if (reply.error || steady_us() - asked_us > kLongestReadingUs) return;
                   note(peer, reply.body, asked_us);
                   const std::lock_guard taking(mutex_);
                   ready_until_ms_ = steady_ms() + kReadyMs;
                 });
  }
}

}  // namespace prefixsort
