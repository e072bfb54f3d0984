#include "net/event_loop.h"

#include <sys/eventfd.h>

#include <boost/asio/post.hpp>

#include "base/error.h"

namespace prefixsort {

EventLoop::EventLoop() : io_context(1), wake_(*this) {
  const int descriptor = ::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  if (descriptor < 0) fail(Fault::kFailed, "cannot open an eventfd: {}", describe_errno(errno));
  wake_.assign(descriptor);
  await_tasks();
}

void EventLoop::submit(std::function<void()> task) {
  if (get_executor().running_in_this_thread()) {
    take_tasks();
    boost::asio::post(*this, std::move(task));
    return;
  }
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  lock.unlock();
  // Even if the queue was not empty: whoever filled it may have lost its core before this line.
  ::eventfd_write(wake_.native_handle(), 1);
}

void EventLoop::close() {
  closed_ = true;
  wake_.cancel();
}

void EventLoop::await_tasks() {
  wake_.async_read_some(boost::asio::buffer(&wake_count_, sizeof wake_count_), [this](const auto&, size_t) {
    take_tasks();
    if (!closed_) await_tasks();
  });
}

void EventLoop::take_tasks() {
  std::unique_lock lock(mutex_);
  auto tasks = std::exchange(tasks_, {});
  lock.unlock();
  for (auto& task : tasks) boost::asio::post(*this, std::move(task));
}

}  // namespace prefixsort
