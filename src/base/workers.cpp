#include "base/workers.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <utility>

namespace prefixsort {
namespace {

thread_local Workers* own_pool = nullptr;

// On Linux each thread has its own niceness. A slice of 0 is the kernel's default.
void schedule_thread(int added_niceness, uint64_t slice_ns) {
  struct {  // sched_attr, which glibc declares only from 2.41 on
    uint32_t size;
    uint32_t policy;
    uint64_t flags;
    int32_t niceness;
    uint32_t priority;
    uint64_t runtime_ns;
    uint64_t deadline_ns;
    uint64_t period_ns;
  } settings{};
  ::syscall(SYS_sched_getattr, ::getpid(), &settings, sizeof settings, 0);  // of the first thread
  settings.niceness += added_niceness;
  settings.runtime_ns = slice_ns;
  ::syscall(SYS_sched_setattr, 0, &settings, 0);
}

}  // namespace

void use_short_time_slices() { schedule_thread(0, 100'000); }

Workers::Workers(unsigned max_threads, int niceness) : max_threads_(max_threads), niceness_(niceness) {
  ::sem_init(&wake_, 0, 0);
}

Workers::~Workers() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  for (size_t left = threads_.size(); left > 0; --left) ::sem_post(&wake_);
  for (std::thread& thread : threads_) thread.join();
  ::sem_destroy(&wake_);
}

void Workers::post(std::function<void()> work, Urgency urgency) {
  {
    const std::lock_guard lock(mutex_);
    if (stopping_) return;
    queue_.insert(urgency == Urgency::kUrgent ? queue_.begin() + urgent_++ : queue_.end(), std::move(work));
    start_thread_if_needed();
  }
  ::sem_post(&wake_);
}

void Workers::start_thread_if_needed() {
  if (!stopping_ && queue_.size() > idle_ && threads_.size() < max_threads_ + waiting_)
    threads_.emplace_back([this] { run(); });
}

void Workers::Waiting::shift(int running) {
  if (own_pool == nullptr) return;
  std::unique_lock lock(own_pool->mutex_);
  own_pool->running_ += running;
  own_pool->waiting_ -= running;
  own_pool->start_thread_if_needed();
  lock.unlock();
  ::sem_post(&own_pool->wake_);
}

void Workers::run() {
  own_pool = this;
  ::pthread_setname_np(::pthread_self(), niceness_ > 0 ? "job" : "pool");
  if (niceness_ > 0) schedule_thread(niceness_, 0);
  for (std::unique_lock lock(mutex_);; --running_) {
    ++idle_;
    while (!stopping_ && (queue_.empty() || running_ >= max_threads_)) {
      lock.unlock();
      ::sem_wait(&wake_);
      lock.lock();
    }
    --idle_;
    if (stopping_) return;
    ++running_;
    std::function<void()> work = std::move(queue_.front());
    queue_.pop_front();
    if (urgent_ > 0) --urgent_;
    lock.unlock();
    std::exchange(work, nullptr)();
    lock.lock();
  }
}

}  // namespace prefixsort
