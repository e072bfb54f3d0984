#pragma once

#include <condition_variable>
#include <list>

#include "node/owner/owning.h"

namespace prefixsort {

// Takes the first replies for all of a node's attempts, from whichever origins have them, on one thread a
// job. An attempt gets a worker only when they are all here. So the link waits for no merge, no worker and
// no other origin, and a late origin delays only merges. See journal/gathering-slices.md. Thread-safe.
class Gatherer {
 public:
  Gatherer(NodeContext& node, Workers& mergers) : node_(node), mergers_(mergers) {}

  // None of these blocks.
  void add(std::shared_ptr<RangeAttempt> attempt);
  void set_sources(uint64_t job, const pb::SetSources& sources);
  void forget(uint64_t job) { jobs_.forget(job); }
  void forget_all_but(std::span<const uint64_t> jobs) { jobs_.forget_all_but(jobs); }

 private:
  using Attempts = std::list<std::shared_ptr<RangeAttempt>>;
  struct Inbox {
    Attempts added;
    std::shared_ptr<const pb::SetSources> sources;  // the latest
    size_t merging = 0;                             // attempts that have left for a worker
    size_t merging_whole = 0;                       // of those, the ones that need little more from the link
    bool has_thread = false;
    bool has_news = false;
    std::condition_variable changed;
    RemoteSlices::Gathering gathering;
  };
  using Job = PerJob<Inbox>::Locked;

  static void wake(Job& job);
  void run(const std::shared_ptr<Job>& job);
  void begin(RangeAttempt& attempt, Job& job);
  bool gather(RangeAttempt& attempt, const pb::SetSources* latest);
  void hand_over(const std::shared_ptr<RangeAttempt>& attempt, const std::shared_ptr<Job>& job);
  bool has_disk_room(uint64_t kept_bytes) const;

  NodeContext& node_;
  Workers& mergers_;
  PerJob<Inbox> jobs_;
  // A job's thread may wait for its plan, so none waits for another's.
  Workers threads_{UINT16_MAX, kJobNiceness};
};

}  // namespace prefixsort
