#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <random>

namespace prefixsort {

// Simulated time and chance. Events of the same millisecond run in the order that they were set.
class Timeline {
 public:
  explicit Timeline(uint64_t seed) : random_(seed) {}

  int64_t now_ms() const { return now_ms_; }
  uint64_t below(uint64_t limit) { return random_() % limit; }
  int64_t between_ms(int64_t least, int64_t most) {
    return least + static_cast<int64_t>(below(static_cast<uint64_t>(most - least + 1)));
  }

  void after(int64_t delay_ms, std::function<void()> event) {
    events_.emplace(now_ms_ + delay_ms, std::move(event));
  }
  void step() {
    const auto event = events_.extract(events_.begin());
    now_ms_ = event.key();
    event.mapped()();
  }

 private:
  std::mt19937_64 random_;
  int64_t now_ms_ = 0;
  std::multimap<int64_t, std::function<void()>> events_;
};

}  // namespace prefixsort
