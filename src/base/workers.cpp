#include "base/workers.h"

#include <sys/resource.h>
#include <unistd.h>

#include <utility>

namespace prefixsort {
namespace {

thread_local Workers* own_pool = nullptr;
thread_local int own_waits = 0;

}  // namespace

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
  const bool is_outermost = running < 0 ? own_waits++ == 0 : --own_waits == 0;
  if (own_pool == nullptr || !is_outermost) return;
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
  // On Linux each thread has its own, and the process's id names its first thread.
  ::setpriority(PRIO_PROCESS, static_cast<id_t>(::gettid()),
                ::getpriority(PRIO_PROCESS, static_cast<id_t>(::getpid())) + niceness_);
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
