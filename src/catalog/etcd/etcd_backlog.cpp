#include "catalog/etcd/etcd_backlog.h"

#include <utility>

#include "base/error.h"

namespace prefixsort {
namespace {

// A transaction costs etcd's members a few milliseconds of CPU, and a sync each.
constexpr std::chrono::milliseconds kGatherFor{100};
constexpr size_t kLongBytes = size_t{4} << 20;

}  // namespace

void EtcdBacklog::add(Stamp stamp, const RecordMap& changes) {
  const std::scoped_lock lock(mutex_);
  invariant(last_ < stamp, "writes are added in order");
  for (const auto& [key, value] : changes) {
    changes_[key] = value;
    added_bytes_ += key.size() + value.size();
  }
  if (!thread_.joinable()) thread_ = std::jthread(std::bind_front(&EtcdBacklog::keep_flushing, this));
  if (!std::exchange(last_, stamp)) added_.notify_one();
}

bool EtcdBacklog::is_long() const {
  const std::scoped_lock lock(mutex_);
  return added_bytes_ > kLongBytes;
}

void EtcdBacklog::flush() {
  const std::scoped_lock lock(store_mutex_);
  flush_locked();
}

uint64_t EtcdBacklog::write(Stamp stamp, const RecordMap& changes, Charge charge) {
  const std::scoped_lock lock(store_mutex_);
  flush_locked();
  const uint64_t bytes_before = store_.wire_bytes();
  store_.write(stored_, stamp, changes, charge, {});
  stored_ = stamp;
  return store_.wire_bytes() - bytes_before;
}

void EtcdBacklog::flush_locked() {
  std::unique_lock lock(mutex_);
  const std::optional<Stamp> last = std::exchange(last_, std::nullopt);
  const RecordMap changes = std::exchange(changes_, {});
  added_bytes_ = 0;
  lock.unlock();
  // A flush that has failed took its changes with it, so no later one may pass for complete.
  if (!lease_.holds()) fail(Fault::kStale, "this node no longer leads");
  if (!last) return;
  try {
    store_.write(stored_, *last, changes, {}, {});
  } catch (const std::exception& error) {
    lease_.end(error.what());
    throw;
  }
  stored_ = *last;
}

void EtcdBacklog::keep_flushing(const std::stop_token& stop) try {
  for (std::unique_lock lock(mutex_); added_.wait(lock, stop, [&] { return last_.has_value(); });) {
    added_.wait_for(lock, stop, kGatherFor, [] { return false; });
    lock.unlock();
    flush();
    lock.lock();
  }
} catch (const std::exception&) {
  // The lease has ended. The next leader takes the rest from the keepers.
}

}  // namespace prefixsort
