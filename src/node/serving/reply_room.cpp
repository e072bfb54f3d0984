#include "node/serving/reply_room.h"

#include <algorithm>
#include <deque>
#include <mutex>
#include <utility>

#include "base/workers.h"

namespace prefixsort {
namespace {

// A look-up's answer. The socket takes it at once.
constexpr uint64_t kTinyBytes = 4 << 10;
// A block of ordinary keys, or a page of a list.
constexpr uint64_t kShortBytes = 96 << 10;

}  // namespace

// It may be overdrawn by one reply, so that none is too long for it.
class ReplyRoom::Pool {
 public:
  using Lease = std::shared_ptr<const void>;

  explicit Pool(uint64_t bytes) : free_bytes_(static_cast<int64_t>(bytes)) {}

  uint64_t free_bytes() {
    const std::scoped_lock lock(mutex_);
    return std::max<int64_t>(free_bytes_, 0);
  }

  bool has_waiters() {
    const std::scoped_lock lock(mutex_);
    return !waiting_.empty();
  }

  // Returns null if there is no room, and gives the lease to `later` once there is.
  Lease take(uint64_t bytes, std::function<void(Lease)> later) {
    const std::scoped_lock lock(mutex_);
    if (free_bytes_ > 0) return lend(bytes);
    waiting_.push_back({bytes, std::move(later)});
    return nullptr;
  }

 private:
  struct Waiter {
    uint64_t bytes;
    std::function<void(Lease)> resume;
  };

  Lease lend(uint64_t bytes) {
    free_bytes_ -= static_cast<int64_t>(bytes);
    return {this, [this, bytes](const void*) { give_back(bytes); }};
  }

  // A lease can end under any lock, so waiters go on elsewhere.
  void give_back(uint64_t bytes) {
    const std::scoped_lock lock(mutex_);
    free_bytes_ += static_cast<int64_t>(bytes);
    for (; free_bytes_ > 0 && !waiting_.empty(); waiting_.pop_front())
      resuming_.post(std::bind_front(std::move(waiting_.front().resume), lend(waiting_.front().bytes)));
  }

  std::mutex mutex_;
  int64_t free_bytes_;
  std::deque<Waiter> waiting_;
  Workers resuming_{1};
};

ReplyRoom::ReplyRoom(uint64_t bytes)
    : short_replies_(std::make_unique<Pool>(bytes * 3 / 8)),
      long_replies_(std::make_unique<Pool>(bytes / 8)),
      long_transfers_(std::make_unique<Pool>(bytes / 2)) {}

ReplyRoom::~ReplyRoom() = default;

void ReplyRoom::serve(const Call& call, bool is_transfer, const std::function<void(const Call&)>& answer) {
  const auto answer_again = [=](Pool::Lease lease) {
    if (call->connection.expired()) return;
    call->kept_until_sent = std::move(lease);
    try {
      answer(call);
    } catch (const Error& error) {
      call->refuse(error);
    }
  };
  const auto respond = [=, this](Reply reply) {
    if (reply.body.size() > kTinyBytes) {
      Pool& long_pool = is_transfer ? *long_transfers_ : *long_replies_;
      Pool& pool = reply.body.size() <= kShortBytes ? *short_replies_ : long_pool;
      Pool::Lease lease = pool.take(reply.body.size(), answer_again);
      if (!lease) return;
      call->kept_until_sent = std::move(lease);
    }
    call->pass_on(std::move(reply));
  };
  const Call stand_in = make_incoming(call->from, call->charge, call->connection, respond);
  try {
    answer(stand_in);
  } catch (const Error& error) {
    stand_in->refuse(error);
  }
}

bool ReplyRoom::has_waiters() const {
  return short_replies_->has_waiters() || long_replies_->has_waiters() || long_transfers_->has_waiters();
}

uint32_t ReplyRoom::page_bytes() const {
  const uint64_t bytes = long_transfers_->free_bytes() / 4;
  return bytes > kShortBytes ? static_cast<uint32_t>(std::min<uint64_t>(bytes, UINT32_MAX)) : kShortBytes / 4;
}

}  // namespace prefixsort
