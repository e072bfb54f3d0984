#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <set>

#include "base/workers.h"
#include "delta/kept_hashes.h"

namespace prefixsort {

// A node's kept hashes: one file a table, for the version that the node last gave keys to. They are written
// after the commit, on idle cores. Any failure costs only the file. Thread-safe.
class HashKeeper {
 public:
  // A job's last source on this node.
  struct Source {
    uint64_t table = 0;
    uint64_t earlier_job = 0;  // if set, the runs have only what differs from that job's keys
    Totals totals;             // of the keys to keep, but for the earlier ones if it `extends` those
    bool extends = false;
    SourceRuns runs;
  };
  struct Options {
    Path folder;
    SpillBudget& budget;  // pays for the writing
    std::function<File(const Path&)> create;
  };
  explicit HashKeeper(Options options);
  ~HashKeeper() { is_stopping_ = true; }

  // Null unless they are that job's. It waits a little for any that are being written.
  std::shared_ptr<const KeptHashes> find(uint64_t table, uint64_t job);
  void discard(uint64_t table);

  void hold(uint64_t job, Source source);
  // Writes the held source's hashes, if the job has committed. New ones take the splitters and secret of
  // its plan.
  void end_job(uint64_t job, bool committed, const Plan* plan);
  void forget_all_but(std::span<const uint64_t> jobs);
  // The jobs of whose versions the node stores nothing, in turn. It cannot tell when those are gone.
  std::optional<uint64_t> next_in_doubt(const std::function<bool(uint64_t job)>& stores_any);
  void drop_version(uint64_t job);

 private:
  Path path_of(uint64_t table) const;
  Path draft_path() const { return options_.folder / "draft"; }
  void write(const Source& source, pb::KeptHeader header);

  const Options options_;
  std::mutex mutex_;
  std::condition_variable written_;
  std::map<uint64_t, Source> held_;    // by job
  std::map<uint64_t, uint64_t> jobs_;  // by table
  uint64_t doubted_table_ = 0;
  std::multiset<uint64_t> writing_;  // tables
  std::atomic<bool> is_stopping_ = false;
  Workers writer_{1, 2 * kJobNiceness};
};

}  // namespace prefixsort
