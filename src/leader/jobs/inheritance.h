#pragma once

#include "delta/marks.h"
#include "leader/jobs/running_job.h"

namespace prefixsort {

// Has a job that starts check its input against its table's marks (delta/marks.h). Returns whether the
// record has changed.
bool choose_marks(const Records& records, pb::JobRecord& record, bool is_inherited);

// Works out what a job's version carries on from the one before: its marks, and some counts for the guards.
class Heir {
 public:
  explicit Heir(RunningJob& job) : job_(job) {}

  // Each throws if the job must not commit. The second is called once the report has the sources' matches.
  void check() const;
  void note_sources(const Ids& sources);

  // `matches` are those of all sources and ranges.
  void count(const pb::Matches& matches);
  // How many keys the version lacks because takedowns have left out more than before.
  uint64_t newly_taken_down() const { return newly_taken_down_; }
  // Completes the job's record and report, and the list of its files if it has one.
  void bequeath(pb::InputFiles* files);

 private:
  pb::MarkLog extend_marks(const pb::MarkLog& base);

  RunningJob& job_;
  std::optional<MarkSteps> clearing_;  // of all sources
  uint64_t taken_down_ = 0;
  uint64_t newly_taken_down_ = 0;
};

}  // namespace prefixsort
