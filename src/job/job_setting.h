#pragma once

#include <set>
#include <string>
#include <vector>

#include "job/budget/job_budget.h"
#include "job/job_files.h"
#include "job/planning/base.h"
#include "job/planning/known_files.h"
#include "job/scheduling/failed_readers.h"
#include "job/scheduling/node_picker.h"

namespace prefixsort {

constexpr std::string_view kUnpaid = "the bound on sorting bytes cannot pay for work that must be done again";

// The chunks of one dataset or upload, and where they are.
struct LoadedInput {
  uint64_t job = 0;
  pb::Dataset dataset;
  const JobFiles* files = nullptr;
};

struct OwnedAttempt {
  NodeId owner = kNoNode;
  uint64_t attempt = 0;
  uint32_t range = 0;
};

// What the parts of a job's coordinator share.
struct JobSetting {
  pb::JobRecord record;
  std::vector<LoadedInput> loads;  // if the input is chunks
  pb::Dataset chunks;              // its own, with the lists of keys to remove
  uint64_t epoch = 0;
  unsigned range_slots = 0;
  const World& world;
  JobFiles& files;
  uint64_t memory_bytes = 0;  // a node's
  NodeId leader = kNoNode;
  uint64_t keepers = 0;
  bool has_place = true;     // among the few jobs that run at once; it keeps that once it has a plan
  bool inherited = false;    // an earlier leader may have started it
  std::set<NodeId> crashed;  // restarted, or silent for all of its patience; any one lifts the bound

  pb::JobInput input;  // as far as it is fixed; listings are in the order of their nodes
  std::optional<Base> base;
  std::optional<pb::Plan> plan;  // once it is stored
  // The plan's model alone, for sorts in stages. It is empty while one may yet be trained.
  std::string early_plan;
  NodePicker picker{world};
  FailedReaders failed_readers{world};
  uint64_t plan_epoch = 0;       // of the plan that the nodes can fetch; 0 until there is one
  bool plan_is_early = false;    // some input was unread, and its keys may yet have ranges split
  std::vector<uint32_t> pieces;  // that each range has just been split into; the scheduler takes them
  bool awaits_homes = false;
  std::vector<NodeId> homes;  // by range, the node that has read most of it, if any; the scheduler takes them
  std::vector<NodeCommand> commands;  // to be sent
  std::map<NodeId, int64_t> sort_ms;  // of each node's first sort
  std::string failure;                // once set, the job has failed
  std::string listing_awaits;         // what keeps the input from being fixed
  size_t nodes_listed = 0;            // of those with local files, until then
  std::string blocked;                // why it cannot go on just now

  JobBudget budget{record.nodes(), inherited};
  std::set<NodeId> awaited;         // down, but the budget cannot pay to have their input sorted elsewhere
  bool expects_return = false;      // of a node that is down, so attempts keep what it has sent
  bool input_is_away = false;       // some of it is only on nodes that are down
  std::set<uint64_t> begun_ranges;  // by attempts whose owners cannot tell how far they got
  bool lost_track = false;          // of an attempt, so an audit is due
  bool short_of_bytes = false;      // work that must be done waits for the budget
  bool listing_is_unpaid = false;   // since the job's patience was last looked at
  bool disturbed = inherited;       // a fault has had work done again, which no plan allows for
  bool lost_a_node = inherited;
  bool needs_all_keys = false;  // so sifted sources will not do
  bool doubts_ranges = false;   // of S3 objects, so sources that read them only once will not do
  // Work has failed for want of the lists to remove. Until then it goes on, since the nodes may have them
  // all.
  bool lacks_removals = false;

  int64_t now_ms() const { return world.now_ms; }
  size_t nodes() const { return world.nodes.size(); }  // with those that were added since it began
  ClusterShape shape() const { return {record.nodes(), keepers, memory_bytes}; }
  // If it does, the runs are no copy, and so are not synced.
  bool may_use_base() const { return plan ? plan->uses_base() : base.has_value(); }
  // Whether its attempts can begin without some sources, and go on with others.
  bool follows_sources() const { return !may_use_base() && record.listed_bytes() == 0; }
  bool extends_base() const { return prefixsort::extends_base(record, input); }
  // In place of naming the copies in its gaps. Most nodes hold nothing of a table with fewer ranges.
  bool asks_for_doubts() const {
    return record.spec().merge() && plan && plan->has_gaps() && base &&
           base->version.items() >= record.nodes();
  }
  // Only origins apply these, since no version has a key that its marks cover. See delta/marks.h.
  bool obeys_marks() const { return record.has_marks() && !record.spec().merge(); }
  bool has_removals() const {
    return !record.spec().removals_digest().empty() || record.has_takedowns() || obeys_marks();
  }
  bool removes_from_base() const { return extends_base() && has_new_removals(); }
  // That the base's keys have not had already.
  bool has_new_removals() const {
    if (!base) return false;
    const pb::JobRecord& earlier = base->version.record;
    const std::string& removals = record.spec().removals_digest();
    return (!removals.empty() && (record.spec().merge() || removals != earlier.spec().removals_digest())) ||
           (record.has_takedowns() && !earlier.applies_all_urls()) ||
           !std::ranges::includes(to_ids(earlier.takedowns()), to_ids(record.takedowns()));
  }
  bool out_of_patience(int64_t since_ms) const {
    return static_cast<uint64_t>(now_ms() - since_ms) > record.spec().patience_ms();
  }

  // Every node's allowance has room for the calls that a listing takes with no fault.
  bool pay_to_list(uint64_t request_bytes, unsigned earlier_calls) {
    constexpr unsigned kFreeCalls = 3;
    const uint64_t bytes = request_bytes + PlanBudget::kTaskBytes;
    if (earlier_calls < kFreeCalls) budget.charge(bytes);
    if (earlier_calls < kFreeCalls || budget.pay(bytes)) return true;
    short_of_bytes = listing_is_unpaid = true;
    return false;
  }

  // Says which storage of these nodes does not answer.
  std::string describe_hangs(const std::set<NodeId>& hung) const;

  // Empty unless some keys to remove can only be on nodes that are down.
  std::string describe_absent_removals() const;
  // Whether no work should start until those are back.
  bool awaits_removals() { return lacks_removals = lacks_removals && !describe_absent_removals().empty(); }

  void call_off(NodeId node, uint64_t source_or_attempt) {
    commands.emplace_back(node).request.mutable_cancel()->add_tasks(source_or_attempt);
  }
  // Rests the nodes that are to blame, and fails the job if the same piece of work keeps failing.
  void note_failure(const Outcome& outcome, NodeId node, unsigned& failures);
};

}  // namespace prefixsort
