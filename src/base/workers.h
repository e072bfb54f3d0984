#pragma once

#include <semaphore.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "base/wait_order.h"

namespace prefixsort {

// Look-ups and heartbeats get the cores before a job's heavy work: see journal/serving.md.
constexpr int kJobNiceness = 5;

// Runs work in order of arrival on a bounded number of threads. They start only when needed, since a
// thousand nodes may share a machine. Work must not throw.
class Workers {
 public:
  // Threads with a higher `niceness` get the cores only when the process's others do not want them.
  // A pool has a `rank` if other threads of a node wait for its work.
  explicit Workers(unsigned max_threads, int niceness = 0, std::optional<Rank> rank = std::nullopt);
  ~Workers();  // drops what has not started, and waits for the rest

  // Urgent work starts before all other work that has not started. Work of one `group` never takes all of
  // several threads.
  enum class Urgency : uint8_t { kOrdinary, kUrgent };
  void post(std::function<void()> work, Urgency urgency = Urgency::kOrdinary, std::string group = {});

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
  struct Work {
    std::function<void()> run;
    std::string group;
  };

  std::deque<Work>::iterator next_work();
  void start_thread_if_needed();
  void run();

  unsigned max_threads_;
  int niceness_;
  std::optional<Rank> rank_;
  std::mutex mutex_;
  // Not a condition variable: in glibc, signalling one can block until a thread that was woken earlier has
  // run, which takes long at a low priority.
  sem_t wake_{};
  std::deque<Work> queue_;
  std::multiset<std::string> running_groups_;
  std::ptrdiff_t urgent_ = 0;  // at the queue's front
  size_t idle_ = 0;
  unsigned running_ = 0;
  unsigned waiting_ = 0;
  bool stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace prefixsort
