#pragma once

#include "node/context.h"

namespace prefixsort {

// The segments that look-ups have used lately, kept open with their indexes and models. Versions share the
// layers that they have in common. A name always stands for the same keys, so one that has since been
// replaced or removed still gives right answers. Thread-safe.
class OpenSegments {
 public:
  explicit OpenSegments(NodeContext& node) : node_(node) {}

  // The answer to a look-up if it is quick to make: its segment is open, and its blocks are in the page
  // cache.
  std::optional<std::string> read_cached(const pb::ReadBlocks& request);
  // The same, but it may open the segment and wait for the disk. Nothing if that has long keys, or an old
  // format.
  std::optional<std::string> read_small(const pb::ReadBlocks& request);
  // Any request. It looks into failures, which the other two leave to it.
  std::string read(const pb::ReadBlocks& request);
  // Closes those that are unused, or no longer as the store has them. Call it about once a second.
  void sweep();

 private:
  struct Layer {
    std::shared_ptr<const Segment> segment;
    uint64_t stored_bytes = 0;  // which tell its forms apart
    uint64_t memory_bytes = 0;  // without its model
    int64_t used_ms = steady_ms();
  };

  std::shared_ptr<const Segment> find(const pb::ReadBlocks& request);
  std::shared_ptr<const Segment> open(const LayerStack& stack);
  std::string answer(const Segment& segment, const pb::ReadBlocks& request) const;
  bool is_as_stored(const FileKey& key);
  void make_room();
  void settle();  // borrows the memory, and really closes files
  // These need `mutex_`.
  Layer* find(const LayerFigures& stored, const Segment* parent);
  void close(const FileKey& key);
  uint64_t held_bytes() const;

  NodeContext& node_;
  std::mutex mutex_;  // never held across the disk
  std::map<FileKey, Layer> open_;
  uint64_t layers_bytes_ = 0;
  std::map<const KeyModel*, size_t> model_uses_;
  // Closing a deleted file may wait for the disk, so `read_cached` must never hold the last reference.
  std::vector<std::shared_ptr<const Segment>> closing_;
  uint64_t swept_version_ = 0;
  int64_t lent_bytes_ = 0;
};

}  // namespace prefixsort
