#include "http/gateway.h"

#include <openssl/crypto.h>

#include <thread>

#include <algorithm>

#include "base/clock.h"
#include "base/disk_call.h"
#include "base/usage.h"
#include "catalog/clock_witness.h"
#include "catalog/config/tokens.h"
#include "client/reading/view_cache.h"
#include "http/http_error.h"
#include "net/direct_lines.h"
#include "net/short_queues.h"

namespace prefixsort {
namespace {

constexpr int64_t kIdleClientMs = 60'000;
constexpr auto kWaitForTurn = std::chrono::seconds(10);
constexpr uint64_t kNodeBytesPerTurn = 32 << 20;
constexpr uint64_t kMostTurns = 32;
constexpr uint32_t kBatchBytes = 256 << 10;
constexpr uint64_t kLeastBytesForModels = 256 << 20;
constexpr uint64_t kLeastMergeBytes = 6 << 20;  // enough for a thousand origins

constexpr uint64_t kNodeBytesPerConnection = 1 << 20;
constexpr uint64_t kMostConnections = 1024;

size_t turns_of(const ClusterFile& cluster) {
  return std::min(cluster.memory_bytes / kNodeBytesPerTurn, kMostTurns);
}

bool is_token(const std::string& shown, const std::vector<std::string>& tokens) {
  return std::ranges::any_of(tokens, [&](const std::string& token) {
    return shown.size() == token.size() && CRYPTO_memcmp(shown.data(), token.data(), token.size()) == 0;
  });
}

std::function<double()> gauge_idle_cores() {
  return [last = CoreTicks()]() mutable {
    const CoreTicks before = std::exchange(last, core_ticks());
    return static_cast<double>(last.idle - before.idle) / static_cast<double>(last.all - before.all + 1);
  };
}

thread_local bool was_limited = true;  // this connection's last look-up

// Since the look-up before, so it includes reading a request and answering it.
int64_t last_request_cpu_us() {
  constexpr int64_t kGuessUs = 500;
  thread_local int64_t cpu_us = 0;
  timespec now{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  const int64_t before_us = std::exchange(cpu_us, (now.tv_sec * 1'000'000) + (now.tv_nsec / 1000));
  return std::exchange(was_limited, true) ? std::min(cpu_us - before_us, LookupShare::kLongestWaitUs / 10)
                                          : kGuessUs;
}

}  // namespace

Gateway::Gateway(const ClusterFile& cluster, HostNode host)
    : host_(std::move(host)),
      scratch_(cluster.nodes.at(host_.self).dir),
      agreed_(*cluster.agreed),
      max_connections_(std::min(cluster.memory_bytes / kNodeBytesPerConnection, kMostConnections)),
      turns_(turns_of(cluster)),
      lookup_turns_(turns_of(cluster)),
      removal_turns_(std::max<size_t>(turns_of(cluster) / 4, 1)),
      checking_turns_(std::max<size_t>(turns_of(cluster) / 2, 1)),
      long_stays_(max_connections_ * 7 / 8),
      transfers_(max_connections_ * 3 / 4),
      most_upload_threads_(std::min<size_t>(2 * (cluster.threads + 1), turns_of(cluster) / 2)),
      lookup_share_(cluster.threads, {host_.has_job, gauge_idle_cores()}) {
  read_budget_->batch_bytes = kBatchBytes;
  // Each turn may hold a model of its own, for which the smallest nodes have no room.
  read_budget_->models = cluster.memory_bytes >= kLeastBytesForModels ? 1 : 0;
  read_budget_->merge_bytes = static_cast<int64_t>(std::max(cluster.memory_bytes / 32, kLeastMergeBytes));
}

std::shared_ptr<const Grant> Gateway::access_of(const RequestHead& request) const {
  static const Grant full{kTokenName, Right::kAll};
  static const Grant read_only{kReadOnlyTokenName, Right::kRead};
  const std::string shown = request.token();
  const auto state = agreed_.get();
  if (is_token(shown, state->tokens)) return {state, &full};
  if (is_token(shown, state->read_only_tokens)) return {state, &read_only};
  const auto found = state->grants.find(hash_of_token(shown));
  return {state, found == state->grants.end() ? nullptr : &found->second};
}

bool Gateway::await_current_tokens() const {
  constexpr int64_t kLookEveryMs = 20;
  for (int64_t waited_ms = 0; !agreed_.is_current() || agreed_.is_in_doubt(); waited_ms += kLookEveryMs) {
    if (waited_ms > kClientPatienceMs) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(kLookEveryMs));
  }
  return true;
}

void Gateway::check_clock(int64_t came_us) {
  if (!has_checked_clock(came_us)) host_.witnesses->clear(came_us, *agreed_.cluster(), *client()->lines());
}

bool Gateway::has_checked_clock(int64_t since_us) const { return host_.witnesses->has_cleared(since_us); }

// The cluster file changes when nodes are added or drained.
std::shared_ptr<ClusterClient> Gateway::client() {
  const std::lock_guard lock(mutex_);
  last_used_ms_ = steady_ms();
  const auto cluster = agreed_.cluster();
  if (!client_ || (cluster != clients_cluster_ && *cluster != *clients_cluster_))
    client_ = std::make_shared<ClusterClient>(*cluster, read_budget_, &host_);
  clients_cluster_ = cluster;
  return client_;
}

bool Gateway::tidy() {
  constexpr int64_t kGapMs = 900;
  std::unique_lock lock(mutex_);
  if (client_.use_count() == 1 && steady_ms() - last_used_ms_ > kIdleClientMs) client_.reset();
  const std::shared_ptr<ClusterClient> client = client_;
  lock.unlock();
  if (client && steady_ms() >= next_tidying_ms_) {
    next_tidying_ms_ = steady_ms() + kGapMs;
    client->views()->tidy();
    client->lines()->tidy();
  }
  return !client;
}

Gateway::Slot Gateway::take_turn() {
  return std::make_shared<std::array<Slot, 2>>(
      std::array{take_transfer_place(), turns_.take(kWaitForTurn, "transfers")});
}

Gateway::Slot Gateway::try_turn() try {
  return std::make_shared<std::array<Slot, 2>>(
      std::array{take_transfer_place(), turns_.take({}, "transfers")});
} catch (const HttpError&) {
  return nullptr;
}

Gateway::Slot Gateway::only_place_of(const Slot& turn) {
  return static_cast<const std::array<Slot, 2>*>(turn.get())->front();
}

// A refusal waits too, or clients that retry at once would take the cores just the same.
Gateway::Slot Gateway::take_lookup_turn() {
  ShortQueues::note_lookup();
  if (lookup_share_.is_limited(steady_us())) {
    const std::optional<int64_t> wait_us = lookup_share_.admit(last_request_cpu_us(), steady_us());
    std::this_thread::sleep_for(std::chrono::microseconds(wait_us.value_or(LookupShare::kLongestWaitUs)));
    if (!wait_us) throw HttpError(503, "this node is busy with a job and other look-ups; try again");
  } else {
    was_limited = false;
  }
  return lookup_turns_.take(kWaitForTurn, "look-ups");
}

Gateway::Slot Gateway::take_removal_turn() { return removal_turns_.take(kWaitForTurn, "removals"); }

Gateway::Slot Gateway::take_checking_turn() { return checking_turns_.take(kWaitForTurn, "posts"); }

Gateway::Slot Gateway::take_listing_turn() { return listing_turns_.take(kWaitForTurn, "lists"); }

Gateway::Slot Gateway::take_long_stay() { return long_stays_.take({}, "long requests"); }

Gateway::Slot Gateway::take_short_stay() { return short_stays_.take({}, "long requests"); }

Gateway::Slot Gateway::take_transfer_place() {
  return std::make_shared<std::array<Slot, 2>>(
      std::array{transfers_.take({}, "transfers"), take_long_stay()});
}

Gateway::Slot Gateway::take_waiting_place() {
  return std::make_shared<std::array<Slot, 2>>(
      std::array{waiting_places_.take({}, "look-ups of ranges that cannot be read"), take_long_stay()});
}

Gateway::Slot Gateway::take_polling_place() {
  return std::make_shared<std::array<Slot, 3>>(std::array{
      polling_places_.take({}, "waits for jobs"), transfers_.take({}, "transfers"), take_long_stay()});
}

// While some threads pack, others wait for the chunks that they send.
Gateway::Threads Gateway::take_upload_threads() {
  if (hang_watch().hangs(Storage::kOwn))
    throw HttpError(503, "this node's disk hangs; send it to another node");
  std::unique_lock right(large_upload_, std::try_to_lock);
  return {std::max<size_t>(2, right ? most_upload_threads_ : 0), std::move(right)};
}

// Whether the queue is long, and would take over half a second at the pace that it has had.
bool Gateway::Quota::is_hopeless() const {
  constexpr int64_t kLongQueue = 256;  // a client's pool of connections is no overload
  constexpr int64_t kLongWaitMs = 500;
  if (std::ssize(waiters_) < kLongQueue) return false;
  const int64_t waited_ms = steady_ms() - waiters_.front().came_ms;
  return 2 * waited_ms > kLongWaitMs &&
         std::ssize(waiters_) * waited_ms > (taken_ - waiters_.front().taken_before) * kLongWaitMs;
}

Gateway::Slot Gateway::Quota::take(std::chrono::seconds patience, std::string_view rivals) {
  std::unique_lock lock(mutex_);
  if (free_ == 0 && !is_hopeless()) {
    const auto place = waiters_.insert(waiters_.end(), {steady_ms(), taken_});
    freed_.wait_for(lock, patience, [this] { return free_ > 0; });
    waiters_.erase(place);
  }
  if (free_ == 0) {
    throw HttpError(503,
                    fmt::format("this node is busy with other {}; try again, or ask another node", rivals));
  }
  --free_;
  ++taken_;
  lock.unlock();
  return {this, [](Quota* quota) {
            const std::lock_guard lock(quota->mutex_);
            ++quota->free_;
            quota->freed_.notify_one();
          }};
}

}  // namespace prefixsort
