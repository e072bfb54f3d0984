#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <span>

#include "base/node_id.h"
#include "protocol/ids.h"
#include "protocol/messages.pb.h"

namespace prefixsort {

// A version lists the files that it was made from. If tonight's include all of those, on whichever nodes and
// under whichever names, only the others need be sorted.

// Longer lists are not kept, since they must be compared before any key has proven what the job may spend.
constexpr uint64_t most_listed_files(uint64_t nodes, uint64_t memory_bytes) {
  return std::min({nodes << 10, memory_bytes >> 11, uint64_t{1} << 17});
}

constexpr uint64_t kMostSizesOfANode = 4096;

// Whether the base's keys are input, so that the sources have only keys to add.
inline bool extends_base(const pb::JobRecord& record, const pb::JobInput& input) {
  return record.spec().merge() || input.reuses_files();
}
// Adds the header and removed lines of `more`.
pb::InputSummary with_dropped_lines(pb::InputSummary summary, const pb::InputSummary& more);

// The positions in `sizes` of the files that are worth digesting. Nothing if some file of the base cannot be
// among them.
std::optional<Ids> find_candidates(const pb::InputFiles& base, std::span<const uint64_t> sizes);

// Adds up the parts of files, which are then in the order of their positions.
class DigestSum {
 public:
  // `offset` is added to the parts' positions.
  void add(const pb::FileDigests& digests, uint64_t offset = 0);
  const std::map<uint64_t, pb::InputFiles::File>& files() const { return files_; }

 private:
  std::map<uint64_t, pb::InputFiles::File> files_;
};

// For each file of the base, by the position of one that equals it: the size of its text. Nothing unless all
// of the base's are there.
std::optional<std::map<uint64_t, uint64_t>> find_known(const pb::InputFiles& base, const DigestSum& tonight);

// What each node has listed. Positions count within one listing, from its node's offset.
using Listings = std::map<NodeId, pb::ListedInput>;
constexpr uint64_t offset_of(NodeId node) { return uint64_t{node} << 32; }

// The listings that have files worth digesting, with all their other files marked as known, so that those are
// not read. None if the sizes alone show that some file of the base is gone, or there are over `most_files`.
std::vector<pb::FileListing> listings_to_digest(const pb::InputFiles& base, const Listings& listings,
                                                uint64_t most_files);
// Marks the base's files as known, if all of them are there.
bool mark_known(const pb::InputFiles& base, const DigestSum& digests, Listings& listings);

}  // namespace prefixsort
