#pragma once

#include <condition_variable>
#include <mutex>
#include <vector>

#include "input/line_reader.h"

namespace prefixsort {

// Lends readers to threads, which give them back while they sort. Even one stream then feeds them all.
class ReaderPool {
 public:
  explicit ReaderPool(std::vector<LineReader*> readers) : idle_(std::move(readers)) {}

  class Loan {
   public:
    explicit Loan(ReaderPool& pool) : pool_(pool) {}
    Loan(const Loan&) = delete;
    Loan& operator=(const Loan&) = delete;
    ~Loan();
    // As LineReader::read, but 0 only once all readers have ended or one has failed.
    size_t read(char* out, size_t capacity);

   private:
    ReaderPool& pool_;
    LineReader* reader_ = nullptr;
  };

 private:
  enum class Outcome : uint8_t { kHasMore, kEnded, kFailed };

  LineReader* take();
  void give_back(LineReader* reader, Outcome outcome);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<LineReader*> idle_;
  size_t lent_ = 0;
  bool failed_ = false;
};

}  // namespace prefixsort
