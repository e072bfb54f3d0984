#pragma once

#include <map>
#include <string>

#include "job/file_index.h"
#include "job/world.h"
#include "leader/env.h"
#include "leader/records.h"

namespace prefixsort {

// Keeps what the leader knows within a quarter of its node's memory, which the node takes from its spill
// buffers. Sizes are counts times prices: journal/leader-memory.md has how those were measured.
//
// What is stored already is always held whole, so only new work is ever cut down, kept waiting or refused.
class MemoryBudget {
 public:
  MemoryBudget(const LeaderEnv& env, const Records& records, const World& world, const FileIndex& files)
      : env_(env), records_(records), world_(world), files_(files) {}

  uint64_t limit_bytes() const { return env_.cluster->memory_bytes / kShares; }
  // The memory of a node whose limit would just hold what is stored.
  uint64_t least_memory_bytes() const { return kShares * stored_bytes(); }
  // For the full reports of jobs whose versions are gone.
  uint64_t reports_bytes() const { return limit_bytes() / 8; }
  // With what is set aside for running jobs.
  uint64_t held_bytes() const;

  // The most that a running job takes, and that it takes more if it makes a list of so many files.
  uint64_t job_bytes(uint64_t ranges) const;
  static uint64_t file_list_bytes(uint64_t files);
  // What a load takes once it is committed, beyond its chunks' places.
  static uint64_t dataset_bytes(const pb::Dataset& dataset);
  // How finely a new table may be cut, so that there is room for its later nights too.
  uint64_t most_ranges() const;

  // Fewer than kJobsAtOnce on a small node, if what is stored leaves no room for their work.
  unsigned jobs_at_once() const;

  bool fits_now(uint64_t bytes) const { return held_bytes() + bytes <= limit_bytes(); }
  std::string describe_lack(uint64_t bytes) const;
  void check(uint64_t bytes) const;  // throws unless they fit once the running jobs have ended

  // Does both for a job. One that leaves its table fewer versions may pass the limit, if it runs alone.
  bool admits(const pb::JobSpec& spec, uint64_t bytes) const;

  void reserve(uint64_t job, uint64_t bytes) { reserved_bytes_[job] += bytes; }
  void release(uint64_t job) { reserved_bytes_.erase(job); }

 private:
  static constexpr uint64_t kShares = 4;

  uint64_t stored_bytes() const;

  const LeaderEnv& env_;
  const Records& records_;
  const World& world_;
  const FileIndex& files_;
  std::map<uint64_t, uint64_t> reserved_bytes_;  // by job, whose files it covers too
};

}  // namespace prefixsort
