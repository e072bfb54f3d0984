#pragma once

#include <atomic>
#include <map>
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
  // Whether it is a view, whose name has always stood for the same tables.
  bool covers_its_tables() const { return !tables_.empty() && !has_lost_its_tables_; }
  // With this as `opened`, another process can watch on from what this has last heard.
  pb::TableView as_heard();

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

// Those of a read's tables. A view's comes first, and speaks for the others while it covers them.
using TakedownWatches = std::vector<std::shared_ptr<TakedownWatch>>;

// Ends a read rather than let it give a key that was taken down meanwhile. To leave that key out would make
// an answer that the table has never had. It belongs after a read's buffers, where the keys leave.
class TakedownGuard {
 public:
  // In lines, each key follows `key_column` other bytes.
  explicit TakedownGuard(TakedownWatches watches = {}, size_t key_column = 0)
      : watches_(std::move(watches)), key_column_(key_column) {}

  // Takes a key that is about to be given.
  void pass(std::string_view key);
  // The same for sorted lines, in pieces as from `read_lines`.
  void pass_lines(std::string_view lines);
  // Passes a little at a time, since `write` may block for any time.
  void write_lines(std::string_view lines, const std::function<void(std::string_view)>& write);

  // Whether more keys may be hidden than at its last look.
  bool look();

 private:
  struct Heard {
    std::shared_ptr<const TakenDown> hidden;
    std::optional<HiddenKeyMatcher> matcher;
  };

  void match(std::string_view key);

  TakedownWatches watches_;
  size_t key_column_;
  std::map<const TakedownWatch*, Heard> heard_;
  int64_t looked_tick_ = -1;
  bool owes_line_end_ = false;
};

}  // namespace prefixsort
