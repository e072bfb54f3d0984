#pragma once

#include <array>
#include <condition_variable>
#include <exception>
#include <mutex>
#include <string>
#include <string_view>
#include <thread>

#include "input/source.h"

namespace prefixsort {

// Reads another source a little ahead, on a thread of its own. An error comes after the bytes before it.
// The source must outlive it, and must never wait for good, as a pipe may.
class ThreadedSource final : public Source {
 public:
  explicit ThreadedSource(Source& source);
  size_t read(char* out, size_t size) override;

 private:
  void run(Source& source, const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::array<std::string, 8> ring_;
  size_t filled_ = 0;  // blocks so far
  size_t emptied_ = 0;
  bool ended_ = false;
  std::exception_ptr error_;
  std::string_view unread_;
  std::jthread thread_;
};

}  // namespace prefixsort
