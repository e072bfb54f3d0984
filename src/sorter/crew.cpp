#include "sorter/crew.h"

#include <algorithm>
#include <system_error>
#include <thread>
#include <vector>

namespace prefixsort {

void Crew::keep_failure() {
  if (failed_.exchange(true)) return;
  failure_ = std::current_exception();
  on_failure_();
}

void Crew::run(size_t threads, const std::function<void()>& work) {
  const auto guarded = [&] {
    try {
      work();
    } catch (...) {
      keep_failure();
    }
  };
  {
    std::vector<std::jthread> others;
    try {
      while (others.size() + 1 < threads) others.emplace_back(guarded);
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): fewer threads do the same work
    }
    guarded();
  }
  if (failure_) std::rethrow_exception(failure_);
}

void Crew::share(size_t tasks, size_t threads, const std::function<void(size_t)>& task) {
  std::atomic<size_t> taken = 0;
  run(std::min(threads, tasks), [&] {
    for (size_t number = taken++; number < tasks && !has_failed(); number = taken++) task(number);
  });
}

}  // namespace prefixsort
