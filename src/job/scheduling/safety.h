#pragma once

#include <map>
#include <optional>

#include "exchange/planning/key_list.h"
#include "job/job_files.h"
#include "job/scheduling/node_picker.h"

namespace prefixsort {

// How well a finished range is held, from best to worst.
enum class Safety : uint8_t {
  kMirrored,     // its segment is on two machines
  kSpread,       // on one, and could be rebuilt without that machine
  kExposed,      // on one, and could not
  kRebuildable,  // on none
  kLost,         // until some node returns
};

struct Assessment {
  Safety safety = Safety::kLost;
  NodeId node = kNoNode;  // holds the segment, or the recovery files to rebuild it from
  // If exposed:
  Ids needed;                        // the sources that one node's recovery files must cover
  NodeId recovery_holder = kNoNode;  // the node that comes closest
  Ids uncovered;                     // what that node lacks
};

// The one judge of whether a range survives the loss of any one machine, before commit and after.
class SafetyJudge {
 public:
  // A running job has its runs synced before it commits. Afterwards, those that were away then are no copy.
  SafetyJudge(const World& world, const JobFiles& files, bool committed = false)
      : world_(world), files_(files), committed_(committed) {}

  Assessment assess(uint64_t attempt_id);
  // As after the commit.
  void count_only_synced_runs() {
    committed_ = true;
    source_sets_.clear();
  }
  bool counts_only_synced_runs() const { return committed_; }

 private:
  // Many attempts share a source set, which may have ten thousand sources.
  struct SourceSurvey {
    Ids away;     // cannot be read
    Ids no_copy;  // those, the ones on drained nodes, and those that will never be synced
    std::map<uint32_t, Ids> by_machine;
  };
  const SourceSurvey& survey(const pb::IdSet& source_set);

  const World& world_;
  const JobFiles& files_;
  bool committed_;
  std::pair<uint64_t, uint64_t> surveyed_versions_;
  std::map<Ids, SourceSurvey> source_sets_;
};

// How many machines, up to two, have a copy that counts.
size_t machines_keeping(const World& world, const std::vector<NodeId>& holders);

// What whole copies alone say: mirrored, exposed or lost.
Assessment assess_copies(const World& world, const std::vector<NodeId>& holders);

// What a further copy of a committed file counts as.
inline Counter copy_counter(const pb::FileName& name) {
  return name.kind() == pb::KIND_CHUNK ? Counter::kLoad : Counter::kMirror;
}

// The commands that make a range safer.
NodeCommand copy_command(const pb::FileName& name, NodeId from, NodeId target, Counter counter);
// Sends a recovery file for an exposed range, if there is a node to take it.
std::optional<NodeCommand> protect_command(uint64_t attempt, const Assessment& state, NodePicker& picker,
                                           Counter counter);
NodeCommand rebuild_command(uint64_t attempt, NodeId node, const KeyList& splitters, uint32_t range,
                            const pb::Layout& layout, Counter counter);

}  // namespace prefixsort
