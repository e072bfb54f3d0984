#pragma once

#include <map>
#include <memory>
#include <set>
#include <unordered_map>
#include <vector>

#include "protocol/ids.h"

namespace prefixsort {

inline const std::vector<NodeId> kNoHolders;

// Where one job's files are, as the nodes last listed them. Files on nodes that are down stay listed.
struct JobFiles {
  struct RecoveryFile {
    NodeId node = kNoNode;
    uint64_t serial = 0;
    Ids covers;
  };
  struct Attempt {
    std::vector<NodeId> copies;  // first, so that a look-up finds it in the cache line of its key
    std::shared_ptr<const pb::SegmentMetadata> held;  // null for most deltas, once their job has ended
    std::vector<RecoveryFile> recovery_files;

    const pb::SegmentMetadata& metadata() const {
      return held ? *held : pb::SegmentMetadata::default_instance();
    }
  };

  // Unless the job `is_open`, only what `abridge` would leave is kept.
  void add(NodeId node, const pb::FileInfo& info, bool is_open = true);
  void remove(NodeId node, const pb::FileName& name);
  // Of a segment or a chunk.
  const std::vector<NodeId>& holders(pb::Kind kind, uint64_t id) const;
  // Once the job has ended, gives up the metadata that repairs and readers do not need.
  void abridge();

  std::map<uint64_t, pb::SourceMetadata> sources;
  std::unordered_map<uint64_t, Attempt> attempts;
  std::map<uint64_t, std::vector<NodeId>> chunks;
  std::map<uint32_t, Ids> attempts_of_range;  // while the job is open
  std::set<std::pair<NodeId, uint64_t>> damaged;

  uint64_t count = 0;  // of files, with each copy and layer
  uint64_t stored_bytes = 0;
  uint64_t version = 1;
  uint64_t inputs_version = 1;  // rises when sources or chunks come or go
  // Rises when a source goes, or comes once a range may rest on it: its node may have taken it back.
  uint64_t sources_changed = 0;
  std::vector<uint32_t> changed_ranges;  // taken by whoever follows the job
};

struct PlacedFile {
  NodeId node = kNoNode;
  pb::FileName name;
};

std::vector<PlacedFile> list_files(uint64_t job, const JobFiles& files);

}  // namespace prefixsort
