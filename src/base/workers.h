#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace prefixsort {

// Runs work in order of arrival on a bounded number of threads. They start only when needed, since a
// thousand nodes may share a machine. Work must not throw.
class Workers {
 public:
  // Threads with a higher `niceness` get the cores only when the process's others do not want them.
  explicit Workers(unsigned max_threads, int niceness = 0) : max_threads_(max_threads), niceness_(niceness) {}
  ~Workers();  // drops what has not started, and waits for the rest

  void post(std::function<void()> work);

  // While one exists, the work on its thread does not count toward its pool's limit. It is for a long wait,
  // which other work should not share.
  class Waiting {
   public:
    Waiting() { shift(-1); }
    Waiting(const Waiting&) = delete;
    Waiting& operator=(const Waiting&) = delete;
    ~Waiting() { shift(1); }

   private:
    static void shift(int running);
  };

 private:
  void start_thread_if_needed();
  void run();

  unsigned max_threads_;
  int niceness_;
  std::mutex mutex_;
  std::condition_variable wake_;
  std::deque<std::function<void()>> queue_;
  size_t idle_ = 0;
  unsigned running_ = 0;
  unsigned waiting_ = 0;
  bool stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace prefixsort
