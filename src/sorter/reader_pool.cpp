#include "sorter/reader_pool.h"

#include <utility>

namespace prefixsort {

LineReader* ReaderPool::take() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return failed_ || !idle_.empty() || lent_ == 0; });
  if (failed_ || idle_.empty()) return nullptr;
  LineReader* const reader = idle_.back();
  idle_.pop_back();
  ++lent_;
  return reader;
}

void ReaderPool::give_back(LineReader* reader, Outcome outcome) {
  const std::scoped_lock lock(mutex_);
  --lent_;
  if (outcome == Outcome::kHasMore) idle_.push_back(reader);
  if (outcome == Outcome::kFailed) failed_ = true;
  changed_.notify_all();
}

ReaderPool::Loan::~Loan() {
  if (reader_ != nullptr) pool_.give_back(reader_, Outcome::kHasMore);
}

size_t ReaderPool::Loan::read(char* out, size_t capacity) {
  while (true) {
    if (reader_ == nullptr) reader_ = pool_.take();
    if (reader_ == nullptr) return 0;
    try {
      if (const size_t got = reader_->read(out, capacity); got > 0) return got;
    } catch (...) {
      pool_.give_back(std::exchange(reader_, nullptr), Outcome::kFailed);
      throw;
    }
    pool_.give_back(std::exchange(reader_, nullptr), Outcome::kEnded);
  }
}

}  // namespace prefixsort
