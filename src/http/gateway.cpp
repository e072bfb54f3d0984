#include "http/gateway.h"

#include <openssl/crypto.h>

#include <algorithm>

#include "base/clock.h"
#include "http/http_error.h"

namespace prefixsort {
namespace {

constexpr int64_t kIdleClientMs = 60'000;
constexpr auto kWaitForTurn = std::chrono::seconds(10);
constexpr uint64_t kNodeBytesPerTurn = 32 << 20;
constexpr uint64_t kMostTurns = 32;
constexpr uint32_t kBatchBytes = 256 << 10;
constexpr uint64_t kLeastMergeBytes = 6 << 20;  // enough for a thousand origins

bool bears(const std::string& authorization, const std::string& token) {
  constexpr std::string_view kScheme = "Bearer ";
  return authorization.size() == kScheme.size() + token.size() &&
         ::strncasecmp(authorization.data(), kScheme.data(), kScheme.size()) == 0 &&
         CRYPTO_memcmp(&authorization[kScheme.size()], token.data(), token.size()) == 0;
}

}  // namespace

Gateway::Gateway(const ClusterFile& cluster, NodeId self)
    : cluster_path_(cluster.path),
      scratch_(cluster.nodes.at(self).dir),
      token_(cluster.token()),
      read_only_token_(cluster.read_only_token()),
      free_turns_(std::min(cluster.memory_bytes / kNodeBytesPerTurn, kMostTurns)) {
  read_budget_->batch_bytes = kBatchBytes;
  read_budget_->merge_bytes = static_cast<int64_t>(std::max(cluster.memory_bytes / 32, kLeastMergeBytes));
}

Gateway::Access Gateway::access_of(const std::string& authorization) const {
  if (bears(authorization, token_)) return Access::kFull;
  return read_only_token_ && bears(authorization, *read_only_token_) ? Access::kReadOnly : Access::kNone;
}

// The cluster file changes when nodes are added or drained.
std::shared_ptr<ClusterClient> Gateway::client() {
  const std::lock_guard lock(mutex_);
  last_used_ms_ = steady_ms();
  const auto written = std::filesystem::last_write_time(cluster_path_);
  if (client_ && written == cluster_written_) return client_;
  client_ = std::make_shared<ClusterClient>(ClusterFile::load(cluster_path_), read_budget_);
  cluster_written_ = written;
  return client_;
}

bool Gateway::drop_idle_client() {
  const std::lock_guard lock(mutex_);
  if (client_.use_count() == 1 && steady_ms() - last_used_ms_ > kIdleClientMs) client_.reset();
  return !client_;
}

Gateway::Slot Gateway::take_turn() {
  std::unique_lock lock(mutex_);
  if (!turn_freed_.wait_for(lock, kWaitForTurn, [this] { return free_turns_ > 0; })) {
    throw HttpError(503, "this node is busy with other transfers; try again, or ask another node");
  }
  --free_turns_;
  return {this, [](Gateway* gateway) { gateway->end_turn(); }};
}

void Gateway::end_turn() {
  const std::lock_guard lock(mutex_);
  ++free_turns_;
  turn_freed_.notify_one();
}

}  // namespace prefixsort
