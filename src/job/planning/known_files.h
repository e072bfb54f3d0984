#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <span>

#include "base/node_id.h"
#include "protocol/file_digests.h"
#include "protocol/ids.h"

namespace prefixsort {

// A version lists the files that it was made from. If tonight's include all of those, only the others need be
// sorted.

// Raise it with each fix to what a file's keys are taken to be, or to which of them a job drops. The same
// files would otherwise keep their wrong keys night after night. Releases up to 0.6.0 wrote 0,
// and those up to 0.8.0 wrote 1.
constexpr uint32_t kReadingRules = 2;

// A longer list is replaced by its sum, since comparing comes before any key has proven what the job may
// spend.
constexpr uint64_t most_listed_files(uint64_t nodes, uint64_t memory_bytes) {
  return std::min({nodes << 10, memory_bytes >> 11, uint64_t{1} << 17});
}

// Of the set of positions that says which files are known. It goes to every node that sorts them, and to the
// catalogue.
constexpr uint64_t kMostKnownSetBytes = 8 << 10;

// Whether the base's keys are input, so that the sources have only keys to add.
inline bool extends_base(const pb::JobRecord& record, const pb::JobInput& input) {
  return record.spec().merge() || input.reuses_files();
}
// Adds the header and removed lines of `more`, and its unchecked objects.
pb::InputSummary with_dropped_lines(pb::InputSummary summary, const pb::InputSummary& more);

// The positions in `sizes` of the files that are worth digesting. Nothing if some file of the base cannot be
// among them.
std::optional<Ids> find_candidates(const pb::InputFiles& base, std::span<const uint64_t> sizes);

// For each file of the base, by the position of one that equals it: the size of its text. Nothing unless all
// of the base's are there.
std::optional<std::map<uint64_t, uint64_t>> find_known(const pb::InputFiles& base,
                                                       const JoinedDigests& tonight);

// What each node has listed. Positions count within one listing, from its node's offset.
using Listings = std::map<NodeId, pb::ListedInput>;
constexpr uint64_t offset_of(NodeId node) { return uint64_t{node} << 32; }

// Finds a base's files among those that nodes list, in one of two ways.
//
// By name: each node adds up the files that it recalls from the base's lineage. If those sums make the
// base's, they are the files. That takes a few bytes a node, and no further call if no digest had to be read
// again. By content: where the base lists each file, they are found on any node and under any name.
class FileMatcher {
 public:
  FileMatcher(pb::InputFiles base, uint64_t most_files);

  const pb::InputFiles& base() const { return base_; }
  // Has the lister say what `guess` needs.
  void prepare(pb::ListInput& request) const;
  // Returns the listings whose known files must be digested, for `add`, to prove the guess.
  std::vector<pb::FileListing> guess(const Listings& listings);
  void add(const pb::FileDigests& digests, NodeId lister);
  // Marks the base's files as known, if all of them are there.
  bool mark_known(Listings& listings);
  const std::string& why_not() const { return why_not_; }

 private:
  enum class Way : uint8_t { kNone, kByName, kByContent };

  std::vector<pb::FileListing> guess_by_name(const Listings& listings);
  std::vector<pb::FileListing> guess_by_content(const Listings& listings);
  bool mark_by_name(Listings& listings) const;
  bool mark_by_content(Listings& listings);

  pb::InputFiles base_;
  FileEntry sum_;  // of the base's
  uint64_t most_files_;
  Way way_ = Way::kNone;
  JoinedDigests digests_;
  std::map<NodeId, uint64_t> text_bytes_;  // of those, by lister
  std::string why_not_;
};

}  // namespace prefixsort
