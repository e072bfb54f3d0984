#include "base/workers.h"

#include <sys/resource.h>
#include <unistd.h>
#include <sys/syscall.h>

#include <utility>

namespace prefixsort {
namespace {

thread_local Workers* own_pool = nullptr;

}  // namespace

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
  pthread_setname_np(pthread_self(), niceness_ ? "job" : "pool");
  if (niceness_ > 0) {
    struct { uint32_t size = 48, policy = 0; uint64_t flags = 0; int32_t nice; uint32_t prio = 0; uint64_t runtime = 0, d = 0, p = 0; } a{.nice = niceness_};
    if (getenv("X_IDLE")) a.policy = SCHED_IDLE;
    if (getenv("X_BATCH")) a.policy = SCHED_BATCH;
    if (getenv("X_JOB")) a.runtime = atoi(getenv("X_JOB")) * 1000;
    if (getenv("X_NICE")) a.nice = std::min(19, niceness_ + atoi(getenv("X_NICE")));
    syscall(SYS_sched_setattr, 0, &a, 0);
  }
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
