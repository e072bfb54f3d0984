#include "base/workers.h"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

#include <utility>

namespace prefixsort {
namespace {

thread_local Workers* own_pool = nullptr;

}  // namespace

int trial(const char* name) {
  const char* const value = std::getenv(name);
  return value == nullptr ? 0 : std::atoi(value);
}

void set_time_slice(uint64_t microseconds) {
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t niceness;
    uint32_t priority;
    uint64_t slice_ns, deadline_ns, period_ns;
  } attributes{};
  ::syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0);
  attributes.slice_ns = 1000 * microseconds;
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

Workers::~Workers() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void Workers::post(std::function<void()> work) {
  {
    const std::lock_guard lock(mutex_);
    if (stopping_) return;
    queue_.push_back(std::move(work));
    start_thread_if_needed();
  }
  wake_.notify_one();
}

void Workers::start_thread_if_needed() {
  if (!stopping_ && queue_.size() > idle_ && threads_.size() < max_threads_ + waiting_)
    threads_.emplace_back([this] { run(); });
}

void Workers::Waiting::shift(int running) {
  if (own_pool == nullptr) return;
  const std::lock_guard lock(own_pool->mutex_);
  own_pool->running_ += running;
  own_pool->waiting_ -= running;
  own_pool->start_thread_if_needed();
  own_pool->wake_.notify_one();
}

void Workers::run() {
  own_pool = this;
  // On Linux each thread has its own, and the process's id names its first thread.
  ::setpriority(PRIO_PROCESS, static_cast<id_t>(::gettid()),
                ::getpriority(PRIO_PROCESS, static_cast<id_t>(::getpid())) + niceness_);
  if (trial("TRIAL_SLICE") != 0) set_time_slice(niceness_ > 0 ? 0 : trial("TRIAL_SLICE"));
  for (std::unique_lock lock(mutex_);; --running_) {
    ++idle_;
    wake_.wait(lock, [&] { return stopping_ || (!queue_.empty() && running_ < max_threads_); });
    --idle_;
    if (stopping_) return;
    ++running_;
    std::function<void()> work = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    std::exchange(work, nullptr)();
    lock.lock();
  }
}

}  // namespace prefixsort
