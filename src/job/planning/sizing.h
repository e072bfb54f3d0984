#pragma once

#include <optional>

#include "exchange/planning/key_list.h"
#include "job/budget/plan_budget.h"

namespace prefixsort {

// How finely to cut a job, and what its planning may cost.
struct Sizing {
  uint64_t ranges = 1;  // if they can be paid for
  uint64_t splitter_bytes = 0;
  pb::TrainModels training;  // asks the largest source how keys should travel, and for a text model
  pb::TakeSample sampling;
};

Sizing size_job(const SourceSet& source_set, ClusterShape cluster, bool optimize_cpu = false);

// For a job with a base, whose changes go as whole keys.
pb::TrainModels size_change_model(SourceSet source_set, ClusterShape cluster, bool only_changes);

// An origin that finishes its sort before the others can train while it waits. This is the request for a job
// whose nodes all turn out like that one. Nothing unless the source's own credit could pay for a wrong guess.
std::optional<pb::TrainModels> guess_model(uint64_t source, const pb::SourceMetadata& metadata,
                                           ClusterShape cluster, bool optimize_cpu);
// Whether the answer to that will do for `wanted`, and fits what the plan sets aside for it.
bool serves_as(const pb::TrainModels& guess, const pb::TrainModels& wanted, const SourceSet& source_set);

// How many ranges suit so many front-coded bytes, if they can be paid for.
uint64_t wanted_ranges(uint64_t bytes, uint64_t sources, ClusterShape cluster, bool optimize_cpu = false);
// What an open source of this size should prove, if every node has one, to pay for a good plan and model.
uint64_t wanted_credit(uint64_t source_bytes, ClusterShape cluster);
// What the budget leaves for a plan's splitters and ranges, and what those of this one cost at their worst.
uint64_t bytes_for_ranges(const SourceSet& source_set, ClusterShape cluster, const Sizing& sizing);
uint64_t plan_cost_bytes(const SourceSet& source_set, ClusterShape cluster, const pb::Plan& plan,
                         uint64_t base_slices = 0);

// Cuts as many of the wanted ranges as the job can pay for. The source set's credit may have grown since
// `sizing`.
pb::Plan make_plan(const SourceSet& source_set, ClusterShape cluster, const Sizing& sizing,
                   const KeyList& sample);
// Whether samples cost so little that the plan would not miss the price of more.
bool can_sample_again(const SourceSet& source_set, ClusterShape cluster, const Sizing& sizing);
// Open sources are sorted in key order. This is how far the order of handing out ranges may stray from that.
float stray_of(const SourceSet& source_set, const pb::Plan& plan, float skew);
// The most that its samples, model and splitters cost.
uint64_t planning_bytes(const SourceSet& source_set, ClusterShape cluster, const Sizing& sizing,
                        const pb::Plan& plan);

}  // namespace prefixsort
