#pragma once

#include "job/copies/kept_version.h"

// Until a first night is mirrored, a range's second copy is *spread*: it is the origins' runs, and a recovery
// file. These are the repairs that only such a range has, and the rule for when those files can go.
namespace prefixsort {

// Rebuilds the range where its recovery files are. With `elsewhere`, the next step of doing that on another
// node.
NodeCommand rebuild_step(KeptVersion& version, size_t item, NodeId holder, bool elsewhere,
                         NodePicker& picker);

// While most of the runs remain, a recovery file makes a range safe for a fraction of a whole copy's bytes.
bool is_worth_protecting(KeptVersion& version, size_t item, const Assessment& state, const World& world);

// The files of the version's own job that it can spare, apart from copies of its items.
struct Leftovers {
  std::vector<PlacedFile> garbage;  // on nodes that are up
  bool has_needed = false;          // there are others, which it needs for now
};
// `is_sound` says whether a mirrored segment's copies have passed their checks. Until then its spread copy
// stays.
Leftovers find_leftovers(KeptVersion& version, const World& world,
                         const std::function<bool(const FileKey&)>& is_live,
                         const std::function<bool(const FileKey&)>& is_sound);

}  // namespace prefixsort
