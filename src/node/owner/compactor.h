#pragma once

#include "base/haste.h"
#include "base/workers.h"
#include "node/context.h"

// Carries out what delta/compaction.h decides. Nothing is sent, and the leader need not know.
namespace prefixsort {

// For a tiny delta in memory, before it is stored: does the merge that is due, if that is a small one.
void merge_with_small_layers(Store& store, Member& delta);

// Call it for each new delta. Every reader holds a block and a key of each layer, so if those would not fit a
// merge's memory, or the compactor is far behind, this merges or flattens at once. A failure is only logged.
void limit_layers(NodeContext& node, const pb::FileName& name);

// Merges and flattens in the background, so that reads stay fast and removed keys leave the disk.
class Compactor {
 public:
  explicit Compactor(NodeContext& node) : node_(node) {}

  // Starts a pass over the stacks that have changed since the last one, or whose work may have come due.
  void step();

 private:
  // Returns whether it should be followed by another at once.
  bool pass();
  std::vector<Compaction> make_plan(bool may_purge);
  void pace_purges(int64_t took_ms);
  void sweep_bundles();

  NodeContext& node_;
  std::atomic<bool> running_ = false;
  std::set<FileKey> unsettled_;  // bases that had work at the last look, or have changed since
  std::set<FileKey> purgeable_;  // under deltas that remove keys, so their work may come due by the clock
  bool has_changes_ = false;
  unsigned failed_passes_ = 0;  // in a row
  int64_t retry_ms_ = INT64_MAX;
  int64_t next_look_ms_ = 0;
  int64_t next_purge_ms_ = INT64_MIN;
  uint64_t swept_version_ = 0;
  int64_t next_sweep_ms_ = steady_ms() + hastened(kPurgeDelayMs);
  int64_t next_plan_ms_ = 0;              // so that planning takes at most a twentieth of a core
  Workers worker_{1, kJobNiceness + 10};  // as the updates, whose deltas it must keep up with
};

}  // namespace prefixsort
