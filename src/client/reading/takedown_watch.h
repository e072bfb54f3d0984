#pragma once

#include <atomic>
#include <mutex>

#include "client/reading/taken_down.h"
#include "delta/removals.h"

namespace prefixsort {

// Tells a long read of the takedowns that have come since it began. Thread-safe.
class TakedownWatch {
 public:
  // `check` is called while it waits, and may throw.
  TakedownWatch(ClusterClient& client, const pb::TableView& opened, const pb::Bounds& bounds,
                std::function<void()> check);

  const std::string& name() const { return request_.open_table().name(); }
  // All that was hidden about a second ago, or null if that has never changed. It waits for a leader or the
  // keepers, and throws if they stay silent: they may only be cut off from this reader.
  std::shared_ptr<const TakenDown> changed();
  std::shared_ptr<const TakenDown> changed_by_now();
  // Whether it was a view, whose name has since stood for other tables or for none.
  bool has_lost_its_tables() const { return has_lost_its_tables_; }

 private:
  void ask();

  ClusterClient& client_;
  const AskOptions options_;
  std::mutex mutex_;
  pb::Request request_;
  const std::vector<std::string> tables_;
  std::atomic<bool> has_lost_its_tables_ = false;
  int64_t next_ms_;
  std::shared_ptr<const TakenDown> changed_;
  std::optional<Error> failure_;  // so that the read's other threads do not each wait as long
};

// Ends a read rather than let it give a key that was taken down meanwhile. To leave that key out would make
// an answer that the table has never had.
class TakedownGuard {
 public:
  explicit TakedownGuard(TakedownWatch* watch = nullptr) : watch_(watch) {}

  // Takes each key that is about to be given, in order.
  void pass(std::string_view key) {
    constexpr size_t kLookEveryBytes = 32 << 10;
    if (watch_ == nullptr) return;
    bytes_ += key.size() + 1;
    if (bytes_ > kLookEveryBytes) look(key);
    if (matcher_ && matcher_->matches(key)) refuse();
  }

  bool has_lost_its_tables() const { return watch_ != nullptr && watch_->has_lost_its_tables(); }

 private:
  void look(std::string_view key);
  [[noreturn]] void refuse() const;

  TakedownWatch* watch_;
  size_t bytes_ = 0;
  std::shared_ptr<const TakenDown> hidden_;
  std::optional<HiddenKeyMatcher> matcher_;
};

}  // namespace prefixsort
