#pragma once

#include <atomic>
#include <list>
#include <mutex>

#include "net/network.h"

namespace prefixsort {

// The pages and seals of uploads that this node has received and not yet dealt with. If its disk hangs, it
// refuses them, so that their senders go elsewhere. Time on the link does not count, so a thin one is never
// taken for a hang. The refused work still goes on. Thread-safe.
class Backlog {
 public:
  explicit Backlog(const std::string& node_name)
      : refusal_(Fault::kUnreachable, node_name + ": its disk hangs, or is very slow") {}

  // Until the last reference to `call` goes.
  void add(const std::shared_ptr<Incoming>& call, int64_t patience_ms);
  // Throws if refused work has been here for longer than that, so that nothing piles up behind it.
  void check(int64_t patience_ms) const;
  // Time passes only by this, so a pause of the process does not count. Its thread must not use the disk.
  void age(int64_t passed_ms);

 private:
  struct Entry {
    std::weak_ptr<Incoming> call;
    int64_t patience_ms = 0;
    int64_t age_ms = 0;
  };

  const Error refusal_;
  std::mutex mutex_;
  std::list<Entry> entries_;
  std::atomic<int64_t> overdue_age_ms_ = 0;
};

}  // namespace prefixsort
