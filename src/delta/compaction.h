#pragma once

#include <span>
#include <vector>

#include "protocol/ids.h"

// Which of a holder's files to write again. A segment's *stack* is its layers, from the whole file, its
// *base*, up. Any layer can be replaced by another form of the same keys, without a change to those above it:
//
//   merge     base < 40 < 10 < 6   becomes   base < 40 < 16     the numbers are the keys that a delta changes
//   flatten   base < 40 < 16       becomes   base' < 16
//
// An older version keeps the layers that it rests on, so the stacks of a range's versions form a tree. With
// nights of 0.3%, a key is written about five times in deltas and three in bases, and a stack has up to four
// deltas. See journal/tiers-of-deltas.md.
namespace prefixsort {

struct LayerFigures {
  FileKey key;
  bool is_listed = false;   // as a segment, so a version may name it
  bool is_old = false;      // of release 0.7.0 or before, and so neither merged nor updated by seeks
  uint64_t keys = 0;        // of its segment
  uint64_t own_keys = 0;    // in its own blocks
  uint64_t text_bytes = 0;  // of those, in a delta
  uint64_t stored_bytes = 0;
  uint64_t cursor_bytes = 0;  // that a reader holds for a delta
  int64_t age_ms = 0;         // of a base's file
};
using LayerStack = std::vector<LayerFigures>;

// How many deltas at the top are due to be merged. It is 0 if none are. Each delta should change over three
// times as many keys as the next one up. With `at_any_size`, all that may be merged are due.
size_t deltas_to_merge(std::span<const LayerFigures> stack, bool at_any_size = false);

// Removed keys may stay on the disk for this long, so that one rewrite serves a burst of removals.
constexpr int64_t kPurgeDelayMs = 60'000;

struct Compaction {
  FileKey layer;
  bool flattens = false;   // or else merges
  bool is_urgent = false;  // or else it waits for an idle node, which one that takes appends never is
  // It flattens only so that removed keys leave the disk. That may cost far more than their removal did.
  bool purges = false;
  int64_t age_ms = 0;  // of the base
};
// Takes the stacks of all segments that rest on one base.
std::vector<Compaction> plan_compactions(std::span<const LayerStack> stacks, bool may_purge = true);

// Only then can the passing of time change its plan.
bool removes_keys(const LayerStack& stack);

}  // namespace prefixsort
