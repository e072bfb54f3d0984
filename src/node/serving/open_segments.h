#pragma once

#include "node/context.h"

namespace prefixsort {

// The segments that look-ups have used lately, kept open with their indexes and models. A name always stands
// for the same keys, so one that has since been replaced or removed still gives right answers. Thread-safe.
class OpenSegments {
 public:
  explicit OpenSegments(NodeContext& node) : node_(node) {}

  // The answer to a look-up if it is quick to make: its segment is open, and its blocks are in the page
  // cache.
  std::optional<std::string> read_cached(const pb::ReadBlocks& request);
  // Any request. It may wait for the disk.
  std::string read(const pb::ReadBlocks& request);
  // Closes those that are unused, or no longer as the store has them. Call it about once a second.
  void sweep();

 private:
  struct Open {
    pb::FileName name;
    std::shared_ptr<const Segment> segment;
    uint64_t version = 0;  // of the store, before it was opened
    uint64_t bytes = 0;    // of memory, without the models
    size_t files = 0;
    std::set<const KeyModel*> models{};
    int64_t used_ms = steady_ms();
  };

  std::shared_ptr<const Segment> find(const pb::ReadBlocks& request);
  void keep(Open open);
  std::string answer(const Segment& segment, const pb::ReadBlocks& request) const;
  bool is_as_stored(const Open& open) const;
  // These need `mutex_`.
  void close_if(const std::function<bool(const Open&)>& goes);
  uint64_t held_bytes() const;
  bool fits() const;
  void settle(std::unique_lock<std::mutex> lock);  // borrows the memory, and really closes files

  NodeContext& node_;
  std::mutex mutex_;  // never held across the disk
  std::map<FileKey, Open> open_;
  // Closing a deleted file may wait for the disk, so `read_cached` must never hold the last reference.
  std::vector<std::shared_ptr<const Segment>> closing_;
  uint64_t swept_version_ = 0;
  int64_t lent_bytes_ = 0;
};

}  // namespace prefixsort
