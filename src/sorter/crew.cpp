#include "sorter/crew.h"

#include <thread>
#include <vector>

namespace prefixsort {

void Crew::keep_failure() {
  if (!failed_.exchange(true)) failure_ = std::current_exception();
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
    while (others.size() + 1 < threads) others.emplace_back(guarded);
    guarded();
  }
  if (failure_) std::rethrow_exception(failure_);
}

}  // namespace prefixsort
