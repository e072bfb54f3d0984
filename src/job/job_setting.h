#pragma once

#include <string>
#include <vector>

#include "job/job_budget.h"
#include "job/job_files.h"
#include "job/node_picker.h"

namespace prefixsort {

// What the parts of a job's coordinator share.
struct JobSetting {
  pb::JobRecord record;
  pb::Dataset dataset;  // if the input is chunks
  uint64_t epoch = 0;
  unsigned range_slots = 0;
  const World& world;
  JobFiles& files;
  const JobFiles& chunk_files;
  uint64_t memory_bytes = 0;  // a node's
  NodeId leader = kNoNode;

  pb::JobInput input;  // as far as it is fixed; listings are in the order of their nodes
  NodePicker picker{world};
  int64_t now_ms = 0;
  uint64_t plan_epoch = 0;            // of the plan that the nodes can fetch; 0 until there is one
  std::vector<NodeCommand> commands;  // to be sent
  uint64_t last_task = 0;
  std::map<NodeId, int64_t> sort_ms;  // of each node's first sort
  bool crashed = false;  // a node died or was declared lost, so the bound on sorting bytes no longer holds
  std::string failure;   // once set, the job has failed
  std::string blocked;   // why it cannot go on just now

  JobBudget budget;
  Ids paid_sources;            // those whose slices the plan or the budget has paid for
  uint64_t plan_bytes = 0;     // as the nodes fetch it
  NodeId condemned = kNoNode;  // the driver must declare it lost

  // Whether a fault has had work done again, which no plan allows for.
  bool disturbed() const { return crashed || budget.troubled(); }
  bool pay(uint64_t bytes) { return crashed || budget.take(bytes); }
  bool out_of_patience(int64_t since_ms) const {
    return static_cast<uint64_t>(now_ms - since_ms) > record.spec().patience_ms();
  }
  // For work that must be done again, when the budget cannot pay and nothing is left to wait for.
  void condemn();

  uint64_t issue(NodeCommand command) {
    command.task = ++last_task;
    commands.push_back(std::move(command));
    return last_task;
  }
  void call_off(NodeId node, uint64_t source_or_attempt) {
    commands.push_back({.node = node});
    commands.back().request.mutable_cancel()->add_tasks(source_or_attempt);
  }
  // Rests the nodes that are to blame, and fails the job if the same piece of work keeps failing.
  void note_failure(const Outcome& outcome, NodeId node, unsigned& failures);
};

}  // namespace prefixsort
