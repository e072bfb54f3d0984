#include "input/threaded_source.h"

namespace prefixsort {

ThreadedSource::ThreadedSource(Source& source)
    : thread_([this, &source](const std::stop_token& stop) { run(source, stop); }) {}

void ThreadedSource::run(Source& source, const std::stop_token& stop) {
  constexpr size_t kBlockBytes = 256 << 10;
  std::unique_lock lock(mutex_);
  const auto has_room = [this] { return filled_ - emptied_ < ring_.size(); };
  while (!ended_ && changed_.wait(lock, stop, has_room) && !stop.stop_requested()) {
    std::string& block = ring_[filled_ % ring_.size()];
    lock.unlock();
    size_t size = 0;
    std::exception_ptr error;
    try {
      block.resize(kBlockBytes);
      for (size_t got = 1; got > 0 && size < kBlockBytes; size += got)
        got = source.read(block.data() + size, kBlockBytes - size);
    } catch (...) {
      error = std::current_exception();
    }
    block.resize(size);
    lock.lock();
    if (size > 0) ++filled_;
    ended_ = size < kBlockBytes;
    error_ = error;
    changed_.notify_all();
  }
}

size_t ThreadedSource::read(char* out, size_t size) {
  if (unread_.empty()) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return ended_ || emptied_ < filled_; });
    if (emptied_ == filled_ && error_) std::rethrow_exception(error_);
    if (emptied_ == filled_) return 0;
    unread_ = ring_[emptied_ % ring_.size()];
  }
  const size_t got = unread_.copy(out, size);
  unread_.remove_prefix(got);
  if (unread_.empty()) {
    const std::lock_guard lock(mutex_);
    ++emptied_;
    changed_.notify_all();
  }
  return got;
}

}  // namespace prefixsort
