#pragma once

#include <functional>
#include <set>

#include "job/copies/stored_version.h"
#include "leader/records.h"

// How manifests are stored. manifest/JOB has the layer that the job wrote, and names the jobs of those below.
//
//   manifest/A   all 8,000 lines; its splitters are in plan/A
//   manifest/B   layers: A       lines 17 and 4,022
//   manifest/C   layers: A, B    line 950
//
// If version A is cleared away while B or C is kept, its record moves to layer/A, and takes its splitters
// along.
namespace prefixsort {

// What loaded versions share. It keeps nothing alive.
struct SharedLayers {
  std::map<uint64_t, std::weak_ptr<const Manifest>> stacks;    // by the job that wrote the top layer
  std::map<uint64_t, std::weak_ptr<const KeyList>> splitters;  // by the job that wrote the first
  // The same by their checksum, so that nights which keep the ranges share them too.
  std::map<uint64_t, std::weak_ptr<const KeyList>> equal_splitters;
};

// Without its files. Throws kMissing.
StoredVersion load_version(const Records& records, uint64_t job, SharedLayers* shared = nullptr);

std::optional<pb::Manifest> find_layer(const Records& records, uint64_t job);

// The job's plan, with a range for each of the version's.
pb::Plan plan_of(const Records& records, const StoredVersion& version);

// Completes the lines that a job has made. If its plan has gaps, `numbers` has the base's range for each.
// Unless one was split, they then go on top of the base's layers, and take in those of about their size. So a
// stack has at most log2(ranges) layers. `pay` may refuse the bytes for that.
pb::Manifest make_layer(pb::Manifest lines, const Ids& numbers, const pb::Plan& plan,
                        const StoredVersion* base, const std::function<bool(uint64_t bytes)>& pay);

// Throws unless a version with this layer could be loaded, and would have these keys. `base` is null for a
// job that does not use one, whose record will then say that all of its segments are its own.
void check_layer(const pb::Manifest& layer, const StoredVersion* base, const Totals& keys);

// Adds to a `change` that drops the manifests of dead jobs: moves the layers that are still needed, and drops
// those that no longer are.
void keep_needed_layers(const Records& records, const std::set<uint64_t>& needed,
                        const std::function<bool(uint64_t job)>& is_dead, Records::Change& change);

}  // namespace prefixsort
