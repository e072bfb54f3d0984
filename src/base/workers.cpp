#include "base/workers.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

namespace prefixsort {
namespace {

thread_local Workers* own_pool = nullptr;
thread_local int own_waits = 0;

}  // namespace

Workers::Workers(unsigned max_threads, int niceness, std::optional<Rank> rank)
    : max_threads_(max_threads), niceness_(niceness), rank_(rank) {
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

void Workers::post(std::function<void()> work, Urgency urgency, std::string group) {
  {
    const std::lock_guard lock(mutex_);
    if (stopping_) return;
    queue_.insert(urgency == Urgency::kUrgent ? queue_.begin() + urgent_++ : queue_.end(),
                  Work{std::move(work), std::move(group)});
    start_thread_if_needed();
  }
  ::sem_post(&wake_);
}

std::deque<Workers::Work>::iterator Workers::next_work() {
  if (running_ >= max_threads_) return queue_.end();
  return std::ranges::find_if(queue_, [&](const Work& work) {
    return work.group.empty() || running_groups_.count(work.group) < std::max(1U, max_threads_ - 1);
  });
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
  std::optional<Holding> holding;
  if (rank_) holding.emplace(*rank_);
  ::pthread_setname_np(::pthread_self(), niceness_ > 0 ? "job" : "pool");
  // On Linux each thread has its own, and the process's id names its first thread.
  ::setpriority(PRIO_PROCESS, static_cast<id_t>(::gettid()),
                ::getpriority(PRIO_PROCESS, static_cast<id_t>(::getpid())) + niceness_);
  for (std::unique_lock lock(mutex_);; --running_) {
    ++idle_;
    while (!stopping_ && next_work() == queue_.end()) {
      lock.unlock();
      ::sem_wait(&wake_);
      lock.lock();
    }
    --idle_;
    if (stopping_) return;
    const auto next = next_work();
    ++running_;
    std::function<void()> work = std::move(next->run);
    const auto group = running_groups_.insert(std::move(next->group));
    if (next - queue_.begin() < urgent_) --urgent_;
    queue_.erase(next);
    lock.unlock();
    std::exchange(work, nullptr)();
    lock.lock();
    running_groups_.erase(group);
  }
}

}  // namespace prefixsort
