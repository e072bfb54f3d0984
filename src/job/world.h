#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "base/error.h"
#include "catalog/config/copy_sets.h"
#include "net/meter.h"
#include "protocol/messages.pb.h"

// This folder holds the leader's decisions. None of it touches a socket, a disk or a clock: it is told
// what nodes hold and how tasks ended, and answers with commands. So a simulation can drive it, and a new
// leader takes a job over just by learning what the nodes hold.
namespace prefixsort {

struct NodeView {
  std::string name;
  uint32_t machine = 0;  // numbered from 0
  bool up = false;
  bool drained = false;
  bool disk_failed = false;
  // As a node that is still heard says of itself. See base/disk_call.h.
  bool disk_hangs = false;
  bool input_hangs = false;
  bool listing_hangs = false;
  bool left_out = false;          // its disk hangs, and enough others do not
  uint64_t admitted_version = 0;  // of the world, when it last came up
  // These change without a new version.
  uint64_t incarnation = 0;     // that it was last heard from in, if ever
  int64_t born_ms = INT64_MAX;  // that life had begun by then
  NodeId cut_from = kNoNode;
  unsigned waiting_ranges = 0;  // that only a few origins hold up
  // See job/scheduling/speeds.h.
  double speed = 1;         // 1 for a usual machine, and 0.1 for one that is ten times slower
  double bytes_per_ms = 0;  // that it has lately sent for jobs
  bool is_behind = false;   // many owners are waiting for its slices
  int64_t lost_ms = 0;      // what its slowness has cost them since they began to
  uint64_t sent_bytes = 0;  // for jobs, since it started
  bool overdue = false;     // it has missed some heartbeats
  bool erratic = false;     // it has done so lately, and was heard again
  uint32_t oldest_check_age_s = 0;
  pb::Bottleneck bottleneck = pb::BOTTLENECK_NONE;

  bool is_slow() const { return speed < 1.0 / 3; }
  // Whether a file here counts as a copy, and new work may go here.
  bool keeps() const { return up && !drained && !disk_failed && !left_out; }
  // A node has one sort at a time, so input that hangs holds up those of all jobs.
  bool can_sort() const { return !disk_hangs && !input_hangs; }
  bool can_list() const { return !disk_hangs && !listing_hangs; }
};

struct World {
  std::vector<NodeView> nodes;
  uint64_t version = 1;
  CopySets copy_sets{};
  // Among many nodes, leading is work enough. So the leader then gets no ranges, and no copies if others can.
  NodeId spared = kNoNode;
  // These change without a new version.
  int64_t now_ms = 0;
  size_t running_jobs = 0;
  int64_t broken_ms = INT64_MIN / 2;  // when a node last said that a connection had broken

  bool up(NodeId node) const { return node < nodes.size() && nodes[node].up; }
  bool keeps(NodeId node) const { return node < nodes.size() && nodes[node].keeps(); }
  bool has_restarted(NodeId node, const pb::JobRecord& since) const {
    const uint64_t then = std::cmp_less(node, since.lives_size()) ? since.lives(static_cast<int>(node)) : 0;
    const uint64_t now = nodes.at(node).incarnation;
    return then != 0 && now != 0 && then != now;
  }
  // Gives the record the present life of each node that is up, unless it has an earlier one. A life that is
  // heard late takes that one's place if it began before the job did.
  void note_lives(pb::JobRecord& record, int64_t begun_ms = INT64_MIN) const {
    while (std::cmp_less(record.lives_size(), nodes.size())) record.add_lives(0);
    auto life = record.mutable_lives()->begin();
    for (const NodeView& view : nodes) {
      if (*life == 0 ? view.up : view.born_ms < begun_ms) *life = view.incarnation;
      ++life;
    }
  }
  uint32_t machine(NodeId node) const { return node < nodes.size() ? nodes[node].machine : UINT32_MAX; }
};

struct Outcome {
  std::optional<Error> error;
  NodeId culprit = kNoNode;              // if not the node that ran the task
  std::optional<pb::Spending> spending;  // of an attempt, if its owner has told
  uint64_t free_bytes = 0;               // on the disk of that owner
  pb::AuditReply audit;
};

struct NodeCommand {
  NodeId node = kNoNode;
  pb::Request request;
  Counter counter = Counter::kSort;
  NodeId target = kNoNode;  // another node that gets a file from it
  bool repeated = false;    // it sends what has been sent before
  // Called once the files of the nodes involved have been listed anew.
  std::function<void(const Outcome&)> settled = [](const Outcome&) {};
};

}  // namespace prefixsort
